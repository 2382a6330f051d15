package pathlist

import (
	"errors"
	"strings"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
)

func TestALineThatWouldMissWhatItNamesIsRefused(t *testing.T) {
	for _, line := range []string{"  secret", "\tsecret", "\u00a0secret", "secret\t", "secret # why", "secret\t#why", "- secret", "-/ secret", "+ public", "exclude secret", "H secret", ": .rsync-filter", `"my secret"`} {
		if _, err := new(Rules).With("", strings.NewReader("a\n"+line+"\n")); !errors.Is(err, fail.ErrUsage) || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%q: %v", line, err)
		}
		if _, err := LenientRules().With("", strings.NewReader(line)); err != nil {
			t.Errorf("%q stops a checkout: %v", line, err)
		}
	}
}

func TestAnEscapedLookalikeIsAName(t *testing.T) {
	for line, name := range map[string]string{`\ a`: " a", `a \#1`: "a #1", `a#1`: "a#1", `-\ a`: "- a", "-a": "-a", `\"a"`: `"a"`, "  # why\na": "a"} {
		if rules, err := new(Rules).With("", strings.NewReader(line)); err != nil || !rules.Excludes("", name, false) {
			t.Errorf("%q doesn't exclude %q: %v", line, name, err)
		}
	}
}
