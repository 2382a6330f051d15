package publish

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
)

func checking(command Command) option { return func(p *Publisher) { p.Check = command } }

func passes(context.Context, string) error { return nil }

func TestACheckRunsInTheDirectoryThatWasRead(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.write("one/f", "1")
	u.write("two/f", "2")
	current := filepath.Join(u.dir, "current")
	check(t, os.Symlink("one", current))
	var saw []byte
	_, err := u.run([]option{checking(func(_ context.Context, dir string) (err error) {
		check(t, errors.Join(os.Remove(current), os.Symlink("two", current)))
		saw, err = os.ReadFile(filepath.Join(dir, "f"))
		return err
	})}, func(p *Publisher) error { return p.Tree(t.Context(), current, nil) })
	if err != nil || u.head()["f"] != file(string(saw)) {
		t.Errorf("the check saw %q; got %v, and the head holds %q", saw, err, u.head())
	}
}

func TestOnlyWhatPassedACheckIsPublished(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	u, other := r.user(t), r.user(t)
	other.mustTar("index=a", "a=", "b=", "c=")
	check(t, u.checkout(steady()))
	deleting := func(path string) func() {
		return func() {
			_, err := other.tar(makeTar(t), overwriting, func(p *Publisher) { p.Delete = []string{path} })
			check(t, err)
		}
	}
	u.write("index", "a b c new")
	u.write("new", "")
	if _, err := u.publish([]string{"index"}, checking(passes)); err == nil {
		t.Error("an unlisted file passed the check")
	}
	if _, err := u.publish(nil, checking(passes), preceded(deleting("b"))); !errors.Is(err, fail.ErrConflict) {
		t.Errorf("with a deletion after the check: %v", err)
	}
	if _, err := u.publish(nil, checking(passes)); !errors.Is(err, fail.ErrConflict) {
		t.Errorf("with a deletion before the check: %v", err)
	}
	check(t, u.checkout(steady()))
	if _, err := u.publish([]string{"index", "new"}, checking(passes)); err != nil || !maps.Equal(u.head(), readTree(t, u.dir)) {
		t.Errorf("got %v, and the head holds %q", err, u.head())
	}
}

func TestRevertingToAVersionMissesNoPublish(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	u, other := r.user(t), r.user(t)
	other.mustTar("index=1")
	other.mustTar("index=2")
	_, err := u.run([]option{preceded(func() { other.mustTar("late=") })}, func(p *Publisher) error {
		return p.Revert(t.Context(), Reversal{Version: 1, Since: true})
	})
	if !errors.Is(err, fail.ErrConflict) {
		t.Errorf("got %v, and the head holds %q", err, u.head())
	}
}

func TestAnOverwriteKeepsExcludedPathsThatAFolderHasGained(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	u, other := r.user(t), r.user(t)
	other.mustTar(".slipwayignore=*.asc", "a=", "b=", "old/index=")
	check(t, errors.Join(u.checkout(steady()), os.RemoveAll(filepath.Join(u.dir, "old"))))
	other.mustTar("old/index.asc=")
	if _, err := u.publish(nil, overwriting, ignoring); !errors.Is(err, fail.ErrConflict) || u.head()["old/index.asc"] == "" {
		t.Errorf("got %v, and the head holds %q", err, u.head())
	}
}

// pruned is an origin at which version 1 has expired, while readers still find it on a mirror.
type pruned struct{ Origin }

func (o pruned) Publish(ctx context.Context, request control.Request, all changes) (control.Outcome, error) {
	switch {
	case request.Restores == 1:
		return control.Outcome{}, fail.ErrExpired
	case request.DryRun:
		return o.Origin.Publish(ctx, request, all)
	}
	return control.Outcome{}, control.ErrIncomplete
}

func TestARevertToWhatOnlyAMirrorHasIsExpired(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.mustTar("d/f=1")
	u.mustTar("d/f=2")
	u.prefix = new("d")
	for _, r := range []Reversal{{Version: 1, Since: true}, {Version: 2}} {
		_, err := u.run([]option{func(p *Publisher) { p.Origin = pruned{p.Origin} }}, func(p *Publisher) error { return p.Revert(t.Context(), r) })
		if !errors.Is(err, fail.ErrExpired) {
			t.Errorf("%+v: got %v", r, err)
		}
	}
}

func TestAnAmendedRevertPublishesWhatItsCommandLeft(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.mustTar("keep=")
	u.mustTar("testing/first=")
	u.mustTar("testing/second=")
	var left tree
	remake := func(_ context.Context, dir string) error {
		err := os.MkdirAll(filepath.Join(dir, "testing/empty"), 0o755)
		left = readTree(t, dir)
		return err
	}
	_, err := u.run([]option{overwriting}, func(p *Publisher) error { return p.Revert(t.Context(), Reversal{Version: 2, Amend: remake}) })
	if err != nil || !maps.Equal(u.head(), left) {
		t.Errorf("got %v; the command left %q, and the head holds %q", err, left, u.head())
	}
}

func TestAnIgnoredFolderDoesNotKeepTheFileThatItReplaced(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.write(".slipwayignore", "/incoming/")
	u.write("incoming", "")
	_, err := u.publish(nil, ignoring)
	check(t, errors.Join(err, os.Remove(filepath.Join(u.dir, "incoming"))))
	u.write("incoming/private", "")
	if _, err := u.publish(nil, ignoring); err != nil || len(u.head()) != 1 {
		t.Errorf("got %v, and the head holds %q", err, u.head())
	}
}

// hounded lets another publish land before each of a publisher's requests.
type hounded struct {
	Origin
	overtake func()
}

func (o hounded) Publish(ctx context.Context, request control.Request, all changes) (control.Outcome, error) {
	o.overtake()
	return o.Origin.Publish(ctx, request, all)
}

func TestACheckedPublishLandsBesideABusyExcludedFolder(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	u, other := r.user(t), r.user(t)
	u.write(".slipwayignore", "/contrib/bob/")
	n := 0
	busy := func() {
		n++
		other.mustTar(fmt.Sprint("contrib/bob/", n, "="))
	}
	if _, err := u.publish(nil, ignoring, checking(passes), func(p *Publisher) { p.Origin = hounded{p.Origin, busy} }); err != nil {
		t.Error(err)
	}
}

func TestAFoldersOwnIgnoreFileStillGuardsItsPathsOnceItIsGone(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	base := u.mustTar("a=", "b=", "c=", "d=", "e=", "pool/.slipwayignore=/archive/", "pool/archive/only-copy=")
	check(t, errors.Join(u.checkout(steady()), os.RemoveAll(filepath.Join(u.dir, "pool"))))
	if _, err := u.publish(nil, ignoring); !errors.Is(err, fail.ErrConflict) {
		t.Errorf("a working copy got %v", err)
	}
	if _, err := u.tar(makeTar(t, "a="), syncing(t, base)); !errors.Is(err, fail.ErrConflict) {
		t.Errorf("a sync got %v", err)
	}
	_, err := u.tar(makeTar(t), overwriting, func(p *Publisher) { p.Delete = []string{"pool/archive"} })
	check(t, err)
	if _, err := u.publish(nil, ignoring); err != nil || u.head()["pool"] != "" {
		t.Errorf("got %v, and the head holds %q", err, u.head())
	}
}

// outdated is a leader of a release before 0.7.0. If it took over late, the ticket is still another's.
type outdated struct {
	Origin
	late bool
}

func (o outdated) BeginWith(ctx context.Context, opening control.Opening) (control.Ticket, error) {
	ticket, err := o.Origin.BeginWith(ctx, opening)
	ticket.KeepsEmbargo = o.late
	return ticket, err
}

func (outdated) Publish(context.Context, control.Request, changes) (control.Outcome, error) {
	return control.Outcome{}, control.ErrNoSuchCall
}

func TestALeaderThatCannotJudgeIsRefused(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.write("f", "content")
	for _, late := range []bool{false, true} {
		var m meter
		_, err := u.publish(nil, m.option, func(p *Publisher) { p.Origin = outdated{p.Origin, late} })
		if !errors.Is(err, control.ErrOlderLeader) || (m.uploaded > 0) != late {
			t.Errorf("late %v: got %v after %d uploads", late, err, m.uploaded)
		}
	}
}
