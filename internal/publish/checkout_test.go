package publish

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/workcopy"
)

func (u *user) copyOptions() workcopy.Options {
	return workcopy.Options{Repo: u.repo, StateDir: u.state, Tree: u.dir}
}

func TestAResumedDiscardSparesWhatItsFirstRunDid(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	author, u := r.user(t), r.user(t)
	author.mustTar("a=1")
	check(t, u.checkout(steady()))
	u.write(".slipwayignore", "/db/")
	u.write("db/packages", "the only copy")
	author.mustTar("a=2")
	if err := u.checkout(&flakyVersion{}, "", ".slipwayignore"); !errors.Is(err, errInterrupted) {
		t.Fatal(err)
	}
	check(t, u.checkout(steady(), "", ".slipwayignore"))
	if got := readTree(t, u.dir); got["db/packages"] == "" || got["a"] != file("2") || got[".slipwayignore"] != "" {
		t.Errorf("the copy holds %q", got)
	}
}

// unlistable is a version whose listings can't be read.
type unlistable struct{ workcopy.Version }

func (unlistable) DiffTrees(context.Context, object.ID, object.ID) changes {
	return func(yield func(manifest.Change, error) bool) { yield(manifest.Change{}, errInterrupted) }
}

func TestAWipedCopyKeepsItsPrefixThroughAnInterruptedCheckout(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.mustTar("index=root", "testing/index=testing")
	u.prefix = new("testing")
	check(t, errors.Join(u.checkout(steady()), os.Remove(filepath.Join(u.dir, "index"))))
	u.prefix = nil

	head, err := u.reader.PinOrigin(t.Context())
	check(t, err)
	defer head.Close()
	wc, err := workcopy.Open(t.Context(), u.copyOptions())
	check(t, err)
	err = wc.Checkout(t.Context(), unlistable{head}, nil, new(workcopy.Tally))
	wc.Close()
	if !errors.Is(err, errInterrupted) {
		t.Fatal(err)
	}
	check(t, u.checkout(steady()))
	if got := readTree(t, u.dir); got["index"] != file("testing") {
		t.Errorf("the copy holds %q", got)
	}
}

func TestAPublishOverABaseWaitsItsTurnAndFinishesACheckout(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	base := u.mustTar("a=1", "b=1")
	if err := u.checkout(&flakyVersion{stopAfter: 1}); !errors.Is(err, errInterrupted) {
		t.Fatal(err)
	}
	u.write(".slipway-partial-x", "left by kill -9")
	overlay := func(patience time.Duration) error {
		_, err := u.run(nil, func(p *Publisher) error {
			p.Request.Base, p.Patience = base, patience
			return p.Overlay(t.Context(), u.dir, nil)
		})
		return err
	}
	wc, err := workcopy.Open(t.Context(), u.copyOptions())
	check(t, err)
	err = overlay(time.Millisecond)
	wc.Close()
	if err == nil {
		t.Error("it published a copy that was in use")
	}
	if err := overlay(time.Minute); err != nil || len(u.head()) != 2 {
		t.Errorf("got %v, and the head holds %q", err, u.head())
	}
}
