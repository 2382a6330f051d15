package publish

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/publish/workcopy"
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

func TestASparedFileIsNotPublishedOnceItIsNoLongerIgnored(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	author, u := r.user(t), r.user(t)
	author.mustTar(".slipwayignore=*.deb", "a=", "b=", "c=", "contrib/bad.deb=")
	check(t, u.checkout(steady()))
	_, err := author.tar(makeTar(t), overwriting, func(p *Publisher) { p.Delete = []string{"contrib"} })
	check(t, errors.Join(err, u.checkout(steady())))
	u.write("a", "checked")
	if _, err := u.publish(nil, ignoring, checking(passes)); err != nil || readTree(t, u.dir)["contrib/bad.deb"] == "" {
		t.Fatalf("got %v, and the copy holds %q", err, readTree(t, u.dir))
	}
	author.mustTar(".slipwayignore=")
	check(t, u.checkout(steady()))
	if _, err := u.publish(nil, ignoring); err != nil || u.head()["contrib"] != "" {
		t.Errorf("got %v, and the head holds %q", err, u.head())
	}
	if err := u.checkout(steady()); err != nil || !maps.Equal(readTree(t, u.dir), u.head()) {
		t.Errorf("got %v, and the copy holds %q", err, readTree(t, u.dir))
	}
}

func TestACheckoutAdoptsACopyThatHasOnlyPublishedAList(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.write("withdrawn", "")
	u.write("new", "")
	_, err := u.publish([]string{"new"})
	check(t, err)
	if err := u.checkout(steady()); !errors.Is(err, fail.ErrConflict) {
		t.Errorf("got %v", err)
	}
}

func TestAMalformedIgnoreFileDoesNotBlockItsCorrection(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.mustTar(".slipwayignore=/db/\r\r\n", "a=")
	check(t, u.checkout(steady()))
	u.write("db/packages", "")
	u.mustTar(".slipwayignore=")
	if err := u.checkout(steady(), ""); err != nil || readTree(t, u.dir)["db/packages"] == "" {
		t.Errorf("got %v, and the copy holds %q", err, readTree(t, u.dir))
	}
}
