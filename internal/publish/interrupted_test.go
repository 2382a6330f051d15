package publish

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/slipway/internal/publish/workcopy"
)

func TestAnEditAfterAnInterruptedCheckoutDoesNotUndoARevert(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a", "added"} {
		idle, live := twoCopies(t)
		live.write(name, "bad")
		version := live.mustPublish()
		if err := idle.checkout(&flakyVersion{stopAfter: 1}); !errors.Is(err, errInterrupted) {
			t.Fatal(err)
		}
		live.mustRevert(version)
		idle.write(name, "bad, and edited")
		_, err := idle.publish(nil)
		idle.wantConflict(err)

		check(t, idle.checkout(steady(), name))
		idle.write(name, "edited afresh")
		idle.mustPublish()
	}
}

func TestAnotherCopysDamagedRecordStopsNoCheckout(t *testing.T) {
	t.Parallel()
	for _, files := range []string{"MANIFEST*", "*.sst"} {
		idle, live := twoCopies(t)
		idle.write("mine", "")
		live.write("a", "new")
		live.mustPublish()
		labels, err := fs.Glob(os.DirFS(idle.state), "copies/*/*/copy.json")
		check(t, err)
		damaged := 0
		for _, label := range labels {
			if text, _ := os.ReadFile(filepath.Join(idle.state, label)); !bytes.Contains(text, []byte(live.dir+`"`)) {
				continue
			}
			paths, _ := filepath.Glob(filepath.Join(idle.state, filepath.Dir(label), "record", files))
			for _, path := range paths {
				text, err := os.ReadFile(path)
				check(t, errors.Join(err, os.WriteFile(path, bytes.Repeat([]byte{0xff}, len(text)), 0o600)))
				damaged++
			}
		}
		if err := idle.checkout(steady()); err != nil || damaged == 0 {
			t.Errorf("with %d of %s damaged: %v", damaged, files, err)
		}
	}
}

func TestUndoingAnInterruptedCheckoutsStepIsAConflict(t *testing.T) {
	t.Parallel()
	for name, undo := range map[string]func(u *user){
		"added":     func(u *user) { check(u.t, os.Remove(u.at("added"))) },
		"a":         func(u *user) { u.write("a", "") },
		"b":         func(u *user) { u.write("b", "") },
		"c":         func(u *user) { check(u.t, os.RemoveAll(u.at("c"))) },
		"new":       func(u *user) { check(u.t, os.RemoveAll(u.at("new"))) },
		"new/dir/f": func(u *user) { check(u.t, os.Remove(u.at("new/dir/f"))) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u := interruptedCopy(t)
			undo(u)
			want := readTree(t, u.dir)
			_, err := u.publish(nil)
			u.wantConflict(err)
			u.wantConflict(u.checkout(steady()))
			if got := readTree(t, u.dir); !maps.Equal(got, want) {
				t.Fatalf("the checkout changed %q", differences(got, want))
			}

			check(t, u.checkout(steady(), name))
			if got := readTree(t, u.dir); !maps.Equal(got, u.head()) {
				t.Fatalf("the copy differs at %q", differences(got, u.head()))
			}
			undo(u)
			_, err = u.publish(nil, allowingUndo)
			check(t, err)
			if got := readTree(t, u.dir); !maps.Equal(got, u.head()) {
				t.Errorf("the head differs at %q", differences(got, u.head()))
			}
		})
	}
}

// interruptedCopy has had every step of a checkout but the last. It has replaced a, removed b, made c a folder and added the rest.
func interruptedCopy(t *testing.T) *user {
	u := newRig(t).user(t)
	u.mustTar("a=", "b=", "c=", "d=", "e=", "f=")
	check(t, u.checkout(steady()))
	_, err := u.tar(makeTar(t), overwriting, func(p *Publisher) { p.Delete = []string{"b", "c"} })
	check(t, err)
	u.mustTar("a=2", "added=", "c/inside=", "new/dir/f=", "unreached=")
	if err := u.checkout(&flakyVersion{stopAfter: 7}); !errors.Is(err, errInterrupted) {
		t.Fatal(err)
	}
	return u
}

func TestRemovingAnEmptyFolderThatAnInterruptedCheckoutMadeIsAConflict(t *testing.T) {
	t.Parallel()
	idle, live := twoCopies(t)
	check(t, os.Mkdir(live.at("empty"), 0o777))
	live.write("unreached", "")
	live.mustPublish()
	if err := idle.checkout(&flakyVersion{stopAfter: 1}); !errors.Is(err, errInterrupted) {
		t.Fatal(err)
	}
	check(t, os.Remove(idle.at("empty")))
	_, err := idle.publish(nil)
	idle.wantConflict(err)
}

func TestRestoringAFolderThatAnInterruptedCheckoutRemovedIsAConflict(t *testing.T) {
	t.Parallel()
	for _, remade := range []string{"empty", "full", "full/inner", "replaced"} {
		idle, live := twoCopies(t)
		check(t, errors.Join(os.Mkdir(live.at("empty"), 0o777), os.Mkdir(live.at("replaced"), 0o777)))
		live.write("full/inner/f", "")
		live.mustPublish()
		check(t, idle.checkout(steady()))
		check(t, errors.Join(os.Remove(live.at("empty")), os.Remove(live.at("replaced")), os.RemoveAll(live.at("full"))))
		live.write("replaced", "")
		live.write("unreached", "")
		live.mustPublish()
		if err := idle.checkout(&flakyVersion{stopAfter: 1}); !errors.Is(err, errInterrupted) {
			t.Fatal(err)
		}
		check(t, errors.Join(os.RemoveAll(idle.at(remade)), os.MkdirAll(idle.at(remade), 0o777)))
		_, err := idle.publish(nil)
		idle.wantConflict(err)
		idle.wantConflict(idle.checkout(steady()))

		check(t, idle.checkout(steady(), ""))
		if got := readTree(t, idle.dir); !maps.Equal(got, idle.head()) {
			t.Errorf("with %s made again, the copy differs at %q", remade, differences(got, idle.head()))
		}
	}
}

// loseStepLog is a power cut that has kept the files, and lost what was written to the log.
func (u *user) stepLog() string {
	logs, err := filepath.Glob(filepath.Join(u.state, "copies/*/*/step-log"))
	check(u.t, err)
	return logs[0]
}

func (u *user) loseStepLog() { check(u.t, os.Truncate(u.stepLog(), 0)) }

func TestAFileThatIsDeletedAfterAPowerCutIsNotFetchedAgain(t *testing.T) {
	t.Parallel()
	idle, live := twoCopies(t)
	live.write("added", "new")
	live.write("unreached", "")
	live.mustPublish()
	var synced []byte
	if err := idle.checkout(&flakyVersion{stopAfter: 1, ready: func() { synced, _ = os.ReadFile(idle.stepLog()) }}); !errors.Is(err, errInterrupted) {
		t.Fatal(err)
	}
	check(t, errors.Join(os.WriteFile(idle.stepLog(), synced, 0o600), os.Remove(idle.at("added"))))
	idle.wantConflict(idle.checkout(steady()))
	check(t, idle.checkout(steady(), "added"))
}

func TestAnEmptyFolderThatIsDeletedAfterAPowerCutIsNotMadeAgain(t *testing.T) {
	t.Parallel()
	idle, live := twoCopies(t)
	check(t, os.Mkdir(live.at("empty"), 0o777))
	live.write("unreached", "")
	live.mustPublish()
	var synced []byte
	if err := idle.checkout(&flakyVersion{stopAfter: 1, ready: func() { synced, _ = os.ReadFile(idle.stepLog()) }}); !errors.Is(err, errInterrupted) {
		t.Fatal(err)
	}
	check(t, errors.Join(os.WriteFile(idle.stepLog(), synced, 0o600), os.Remove(idle.at("empty"))))
	idle.wantConflict(idle.checkout(steady()))
	check(t, idle.checkout(steady(), "empty"))
}

func TestACheckoutResumesAfterAPowerCutBeforeAnEmptyFolderHadItsName(t *testing.T) {
	t.Parallel()
	idle, live := twoCopies(t)
	check(t, os.Mkdir(live.at("empty"), 0o777))
	live.write("unreached", "")
	live.mustPublish()
	var synced []byte
	var temps []string
	ready := func() {
		synced, _ = os.ReadFile(idle.stepLog())
		temps, _ = filepath.Glob(idle.at(".slipway-partial-*"))
	}
	if err := idle.checkout(&flakyVersion{stopAfter: 1, ready: ready}); !errors.Is(err, errInterrupted) || len(temps) != 1 {
		t.Fatal(err, temps)
	}
	check(t, errors.Join(os.WriteFile(idle.stepLog(), synced, 0o600), os.Rename(idle.at("empty"), temps[0])))
	check(t, idle.checkout(steady()))
	if _, err := os.Stat(temps[0]); err == nil {
		t.Error("the temporary folder is left")
	}
	check(t, os.Remove(idle.at("empty")))
}

func TestNothingIsPublishedUntilACheckoutThatLostPowerIsFinished(t *testing.T) {
	t.Parallel()
	u := interruptedCopy(t)
	u.loseStepLog()
	check(t, os.Remove(u.at("added")))
	u.wantRefusedPublish()
	u.wantRefusedPublish()
	if err := u.checkout(&flakyVersion{stopAfter: 0}); !errors.Is(err, errInterrupted) {
		t.Fatal(err)
	}
	u.wantRefusedPublish()

	check(t, errors.Join(u.checkout(steady()), os.Remove(u.at("added"))))
	u.mustPublish()
	if u.head()["added"] != "" {
		t.Error("the deletion is dropped")
	}
}

func TestAFileThatIsPutBackAfterAPowerCutIsNotTakenAwayAgain(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a", "b"} {
		u := interruptedCopy(t)
		u.loseStepLog()
		u.write(name, "")
		u.wantConflict(u.checkout(steady()))
		check(t, u.checkout(steady(), name))
	}
}

// linkedCopy has had a checkout cut off after the first of two steps, whose files were one inode.
func linkedCopy(t *testing.T, first func(live *user)) (idle *user) {
	idle, live := twoCopies(t)
	live.write("x", "old")
	live.write("y", "old")
	live.mustPublish()
	check(t, idle.checkout(steady()))
	check(t, errors.Join(os.Remove(idle.at("y")), os.Link(idle.at("x"), idle.at("y"))))
	idle.mustPublish()
	live.write("w", "")
	first(live)
	live.write("y", "new")
	live.mustPublish()
	return idle
}

func TestAHardLinkThatAKilledCheckoutHadNotReachedIsNoLocalEdit(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		first     func(*user)
		downloads int
	}{
		"replaced": {func(u *user) { u.write("x", "new") }, 2},
		"removed":  {func(u *user) { check(u.t, os.Remove(u.at("x"))) }, 1},
	} {
		for _, putBack := range []bool{false, true} {
			u := linkedCopy(t, c.first)
			if err := u.checkout(&flakyVersion{stopAfter: c.downloads}); !errors.Is(err, errInterrupted) {
				t.Fatal(err)
			}
			u.loseStepLog()
			if putBack {
				u.write("y", "old")
				u.wantConflict(u.checkout(steady()))
				continue
			}
			check(t, u.checkout(steady()))
			if got := readTree(t, u.dir); !maps.Equal(got, u.head()) {
				t.Errorf("with the other link %s, the copy differs at %q", name, differences(got, u.head()))
			}
		}
	}
}

// cancelling is a context that ends a checkout once that has saved its plan, before any removal.
type cancelling struct {
	context.Context
	state string
}

func (c cancelling) Err() error {
	if saved, _ := filepath.Glob(filepath.Join(c.state, "copies/*/*/pending.json")); len(saved) > 0 {
		return errInterrupted
	}
	return nil
}

func TestAnInterruptedAdoptionStillNamesWhatTheVersionLacks(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.mustTar("a=")
	u.write("a", "")
	u.write("withdrawn", "")
	head, err := u.reader.PinOrigin(t.Context())
	check(t, err)
	defer head.Close()
	wc, err := workcopy.Open(t.Context(), u.copyOptions())
	check(t, err)
	err = wc.Checkout(cancelling{t.Context(), u.state}, head, []string{""}, new(workcopy.Tally))
	wc.Close()
	if !errors.Is(err, errInterrupted) {
		t.Fatal(err)
	}
	u.wantConflict(u.checkout(steady()))
}
