package publish

import (
	"context"
	"errors"
	"os"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
)

// otherCopy returns a second working copy with the user's state folder.
func (u *user) otherCopy() *user {
	other := *u
	other.dir = u.t.TempDir()
	return &other
}

// twoCopies returns two checkouts of one version, with one state folder.
func twoCopies(t *testing.T) (idle, live *user) {
	idle = newRig(t).user(t)
	live = idle.otherCopy()
	idle.mustTar("a=", "b=", "c=")
	check(t, errors.Join(idle.checkout(steady()), live.checkout(steady())))
	return idle, live
}

func (u *user) mustPublish(options ...option) uint64 {
	u.t.Helper()
	outcome, err := u.publish(nil, append(options, ignoring)...)
	check(u.t, err)
	return outcome.Version
}

func (u *user) mustRevert(version uint64) {
	u.t.Helper()
	_, err := u.revert(version)
	check(u.t, err)
}

func (u *user) refillFrom(source *user) {
	check(u.t, errors.Join(os.RemoveAll(u.dir), os.CopyFS(u.dir, os.DirFS(source.dir))))
}

func (u *user) wantConflict(err error) {
	u.t.Helper()
	if !errors.Is(err, fail.ErrConflict) {
		u.t.Errorf("got %v, want a conflict; the copy holds %q", err, readTree(u.t, u.dir))
	}
}

func (u *user) wantRefusedPublish() {
	u.t.Helper()
	_, err := u.publish(nil)
	u.wantConflict(err)
}

func TestACheckoutDoesNotWaitForAnotherCopysCheck(t *testing.T) {
	t.Parallel()
	idle, live := twoCopies(t)
	idle.write("mine", "")
	live.write("first", "")
	live.mustPublish()
	live.write("second", "")
	live.mustPublish(checking(func(context.Context, string) error { return idle.checkout(steady()) }))
}

func TestACheckoutKeepsTheDeletionOfAFileThatAnotherCopyNeverHad(t *testing.T) {
	t.Parallel()
	idle, live := twoCopies(t)
	idle.mustTar("d=")
	check(t, live.checkout(steady()))
	idle.write("new", "")
	idle.mustPublish()
	live.write("theirs", "")
	live.mustPublish()
	check(t, errors.Join(os.Remove(idle.at("new")), idle.checkout(steady())))
	if got := readTree(t, idle.dir); got["new"] != "" || got["theirs"] == "" {
		t.Errorf("the copy holds %q", got)
	}
}

func TestARefillDoesNotRepeatARevertedDeletion(t *testing.T) {
	t.Parallel()
	for name, remove := range map[string]func(live *user) uint64{
		"that the source published": func(live *user) uint64 {
			check(live.t, os.Remove(live.at("a")))
			return live.mustPublish()
		},
		"that the source checked out": func(live *user) uint64 {
			outcome, err := live.tar(makeTar(live.t), overwriting, func(p *Publisher) { p.Delete = []string{"a"} })
			check(live.t, errors.Join(err, live.checkout(steady())))
			return outcome.Version
		},
	} {
		t.Run(name, func(t *testing.T) {
			idle, live := twoCopies(t)
			live.mustRevert(remove(live))
			idle.refillFrom(live)
			idle.wantConflict(idle.checkout(steady()))
		})
	}
}

func TestARefillDoesNotDeleteWhatItsSourceNeverHad(t *testing.T) {
	t.Parallel()
	idle := newRig(t).user(t)
	live := idle.otherCopy() // which is never checked out
	idle.write("a", "")
	idle.mustPublish()
	live.write("b", "")
	live.mustPublish()
	idle.refillFrom(live)
	idle.wantConflict(idle.checkout(steady()))
}

func TestARefusedPublishDoesNotHideARefill(t *testing.T) {
	t.Parallel()
	idle, live := twoCopies(t)
	live.write("bad", "")
	live.mustRevert(live.mustPublish())
	idle.mustTar("a=theirs")
	idle.refillFrom(live)
	idle.write("a", "mine")
	_, err := idle.publish(nil)
	idle.wantConflict(err)
	idle.wantConflict(idle.checkout(steady(), "a"))
}

func TestARefillFromAnOlderCopyDeletesNoFile(t *testing.T) {
	t.Parallel()
	idle, live := twoCopies(t)
	live.write("new", "")
	live.mustPublish()
	live.refillFrom(idle)
	live.wantConflict(live.checkout(steady()))
	live.wantRefusedPublish()

	if err := live.checkout(&flakyVersion{stopAfter: 0}, ""); !errors.Is(err, errInterrupted) {
		t.Fatal(err)
	}
	live.wantRefusedPublish()
	check(t, live.checkout(steady(), ""))
	live.mustPublish()
	if live.head()["new"] == "" {
		t.Error("the file that the source lacked is deleted")
	}
}

func TestARefillFromAnotherAccountsCopyDoesNotUndoARevert(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	idle, live := r.user(t), r.user(t)
	live.mustTar("a=", "b=", "c=")
	check(t, errors.Join(idle.checkout(steady()), live.checkout(steady())))
	live.write("bad", "withdrawn")
	live.mustRevert(live.mustPublish())
	idle.refillFrom(live)
	idle.wantConflict(idle.checkout(steady()))
	idle.wantRefusedPublish()
}

func TestABackupFromTheMiddleOfACheckoutIsARefill(t *testing.T) {
	t.Parallel()
	u, backup := twoCopies(t)
	u.mustTar("new=")
	check(t, u.checkout(&flakyVersion{stopAfter: -1, midway: func() { backup.refillFrom(u) }}))
	u.refillFrom(backup)
	u.wantRefusedPublish()
}

func TestFinishingAnInterruptedCheckoutDoesNotHideARefill(t *testing.T) {
	t.Parallel()
	idle, live := twoCopies(t)
	idle.mustTar("a=2", "b=2")
	if err := idle.checkout(&flakyVersion{stopAfter: 1}); !errors.Is(err, errInterrupted) {
		t.Fatal(err)
	}
	check(t, live.checkout(steady()))
	live.write("bad", "")
	live.mustRevert(live.mustPublish())
	idle.refillFrom(live)
	idle.wantConflict(idle.checkout(steady()))
	idle.wantConflict(idle.checkout(steady()))
}

func TestARefillDoesNotRepeatTheRevertedDeletionOfItsOwnFile(t *testing.T) {
	t.Parallel()
	idle, live := twoCopies(t)
	idle.write("own", "")
	idle.mustPublish()
	check(t, errors.Join(live.checkout(steady()), os.Remove(live.at("own"))))
	deletion := live.mustPublish()
	check(t, live.checkout(steady()))
	idle.refillFrom(live)
	live.mustRevert(deletion)
	idle.wantConflict(idle.checkout(steady()))
}
