package publish

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
)

func TestAListsMisspeltDeletionIsRefused(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	base := u.mustTar("a=", "b=", "index=1", "pool/café=")
	check(t, errors.Join(u.checkout(steady()), os.Remove(u.at("pool/café"))))
	u.write("index", "2")
	for _, misspelt := range []string{`"pool/caf\303\251"`, "pool/café ", filepath.Base(u.dir) + "/pool/café"} {
		list := []string{"index", misspelt}
		_, copyErr := u.publish(list)
		_, baseErr := u.run(nil, func(p *Publisher) error {
			p.Request.Base = base
			return p.Overlay(t.Context(), u.dir, listOf(list))
		})
		if !errors.Is(copyErr, fail.ErrUsage) || !errors.Is(baseErr, fail.ErrUsage) {
			t.Errorf("%q gave %v, and with a base %v", misspelt, copyErr, baseErr)
		}
	}
	for range 2 {
		if _, err := u.publish([]string{"index", "pool/café"}); err != nil || u.head()["pool/café"] != "" {
			t.Errorf("got %v, and the head holds %q", err, u.head())
		}
	}
}
