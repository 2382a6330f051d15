package setup

import (
	"context"
	"path"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
)

func finderOf(paths ...string) pathFinder {
	return func(_ context.Context, dir, name string) (bool, error) {
		return slices.Contains(paths, path.Join(dir, name)), nil
	}
}

func TestComponentIsNamedByItsFolder(t *testing.T) {
	for _, c := range []struct {
		component, want string
		has             pathFinder
	}{
		{"updates/main", "main", finderOf("main")},
		{"updates/main", "main", finderOf("main", "updates/main", "updates/updates/main")},
		{"updates/main", "updates/main", finderOf("main", "updates/main")},
		{"security/main", "main", finderOf("main")},
	} {
		if got, err := (suiteLayout{has: c.has}).folderOf(t.Context(), c.component); got != c.want || err != nil {
			t.Errorf("%s: got %q, %v, want %q", c.component, got, err, c.want)
		}
	}
}

func TestArchitectureThatNoComponentHasIsLeftOut(t *testing.T) {
	layout := suiteLayout{has: finderOf("main/binary-amd64", "extra/binary-arm64")}
	got, err := layout.leftOut(t.Context(), []string{"main", "extra"}, []string{"amd64", "arm64", "i386"})
	if err != nil || !slices.Equal(got, []string{"i386"}) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestFlatSuiteWithoutReleaseNeedsUnsigned(t *testing.T) {
	var r Request
	for _, r.Unsigned = range []bool{false, true} {
		if err := checkWithoutRelease(t.Context(), finderOf("Packages.gz"), &r, flatSuite, fail.ErrNotFound); (err == nil) != r.Unsigned {
			t.Errorf("unsigned %v: %v", r.Unsigned, err)
		}
	}
}
