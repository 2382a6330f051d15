package control

import (
	"errors"
	"net/url"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
)

func FuzzParseStageRevision(f *testing.F) {
	for _, text := range []string{"f43", "batch-17@400", "a@", "@1", "a@0", "a@1@2", "../a", "a\n"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		at, err := ParseStageRevision(text)
		if errors.Is(err, fail.ErrUsage) {
			return
		}
		again, err := ParseStageRevision(at.String())
		if err != nil || again != at || url.PathEscape(at.Name) != at.Name || strings.Contains(text, "@") != (at.Revision > 0) {
			t.Errorf("%q gave %+v, and then %+v: %v", text, at, again, err)
		}
	})
}
