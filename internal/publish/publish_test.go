package publish

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

func randomText(seed byte, size int64) string {
	data, _ := io.ReadAll(io.LimitReader(rand.NewChaCha8([32]byte{seed}), size))
	return string(data)
}

func TestARetryAppliesOnceThoughUndoneSince(t *testing.T) {
	t.Parallel()
	for name, send := range map[string]func(*user, ...option) (control.Outcome, error){
		"tree": func(u *user, o ...option) (control.Outcome, error) { return u.publish(nil, o...) },
		"tar":  func(u *user, o ...option) (control.Outcome, error) { return u.tar(makeTar(u.t, "new=1"), o...) },
	} {
		t.Run(name, func(t *testing.T) {
			u := newRig(t).user(t)
			u.write("new", "1")
			if _, err := send(u, failing(loseReply)); !errors.Is(err, fail.ErrUnknownOutcome) {
				t.Fatal(err)
			}
			_, err := u.revert(1)
			check(t, err)
			got, err := send(u, func(p *Publisher) { p.Origin = failedUploads{p.Origin} })
			if err != nil { // a working copy has nothing left to upload
				got, err = send(u)
			}
			// A tar may be meant anew, so it must not succeed either.
			answered := err == nil && got.Version == 1
			if name == "tar" {
				answered = err != nil && strings.Contains(err.Error(), "as version 1")
			}
			if !answered || len(u.head()) != 0 {
				t.Fatalf("the retry gave version %d, %v, and left %q", got.Version, err, u.head())
			}
		})
	}
}

func TestAReportedTarIsNotTakenForARetry(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	archive := makeTar(t, "new=1")
	_, _ = u.tar(archive, failing(loseRequest))
	for _, want := range []uint64{1, 3} {
		if got, err := u.tar(archive, failing(loseUploads), allowingUndo); err != nil || got.Version != want {
			t.Fatalf("got version %d, %v, want %d", got.Version, err, want)
		}
		_, err := u.revert(want)
		check(t, err)
	}
}

type failedUploads struct{ Origin }

func (failedUploads) Missing(context.Context, string, []object.ID) ([]object.ID, error) {
	return nil, fail.ErrUnavailable
}

type forgetful struct{ Origin }

func (forgetful) Settle(context.Context, string) (control.Outcome, bool, error) {
	return control.Outcome{}, false, control.ErrForgotten
}

func TestAForgottenRequestIsNeverAppliedTwice(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.write("f", "old")
	_, err := u.publish(nil)
	check(t, err)
	u.write("f", "new")
	_, _ = u.publish(nil, failing(loseReply))
	_, err = u.revert(2)
	check(t, err)
	if _, err := u.publish(nil, func(p *Publisher) { p.Origin = forgetful{p.Origin} }); !errors.Is(err, fail.ErrConflict) {
		t.Fatalf("got %v, want a conflict", err)
	}
	check(t, u.checkout(steady(), "f"))
	if got := readTree(t, u.dir)["f"]; got != file("old") {
		t.Errorf("the checkout left %s", got)
	}
}

func TestWorkFollowsTheChange(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	index := randomText(0, 6<<20)
	u.write("index", index)
	for i := range 600 {
		u.write(fmt.Sprint("copies/", i), "the same")
	}
	u.write("big/one", randomText(1, 3<<20))
	u.write("big/two", randomText(1, 3<<20))
	measure := func() *meter {
		m := new(meter)
		_, err := u.publish(nil, m.option, func(p *Publisher) { p.Request.AllowMassDelete = true })
		check(t, err)
		return m
	}
	if m := measure(); m.bytes > 9<<20+10_000 {
		t.Errorf("uploaded %d bytes for 9 MiB of distinct ones", m.bytes)
	}
	if m := measure(); m.offered != 0 {
		t.Errorf("read %d objects of an unchanged tree", m.offered)
	}
	check(t, os.Rename(filepath.Join(u.dir, "big"), filepath.Join(u.dir, "renamed")))
	if m := measure(); m.uploaded != 0 {
		t.Errorf("uploaded %d objects for a rename", m.uploaded)
	}
	u.write("index", index[:1<<20]+"a new line"+index[1<<20:])
	if m := measure(); m.uploaded > 6 {
		t.Errorf("uploaded %d objects for one edit", m.uploaded)
	}
	if !maps.Equal(u.head(), readTree(t, u.dir)) {
		t.Error("the head differs from the tree")
	}
}

func TestRunsOnOneWorkingCopyTakeTurns(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	for round := range uint64(3) {
		u.write("f", fmt.Sprint(round))
		var runs sync.WaitGroup
		for range 4 {
			runs.Go(func() {
				if got, err := u.publish(nil); err != nil || got.Version != round+1 {
					t.Errorf("got version %d, %v, want %d", got.Version, err, round+1)
				}
			})
		}
		runs.Wait()
	}
}

func TestAnAcknowledgementRaisesTheFloor(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	_, err := u.tar(makeTar(t, "f=1"))
	check(t, err)
	if floor, err := u.reader.Floor(); err != nil || floor.Version != 1 {
		t.Errorf("the floor is %d, %v", floor.Version, err)
	}
}

func TestAnInterruptedCheckoutResumesToANewerVersion(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	author, reader := r.user(t), r.user(t)
	for _, name := range []string{"a", "b", "c", "d", "e"} {
		author.write(name, "first")
	}
	_, err := author.publish(nil)
	check(t, err)
	if err := reader.checkout(&flakyVersion{stopAfter: 4}); !errors.Is(err, errInterrupted) {
		t.Fatal(err)
	}
	reader.write(".slipway-partial-x", "left by kill -9")
	torn := filepath.Join(reader.dir, "d") // as a power cut leaves a file
	info, err := os.Stat(torn)
	check(t, errors.Join(err, os.Truncate(torn, 0), os.Chtimes(torn, info.ModTime(), info.ModTime())))

	author.write("a", "second")
	check(t, os.Remove(filepath.Join(author.dir, "b")))
	_, err = author.publish(nil)
	check(t, err)
	resumed := steady()
	check(t, reader.checkout(resumed))
	if got := readTree(t, reader.dir); !maps.Equal(got, author.head()) || resumed.downloaded != 3 {
		t.Errorf("downloaded %d files, want a, d and e; the copy holds %q", resumed.downloaded, got)
	}
	if got, err := reader.publish(nil); err != nil || got.Made {
		t.Errorf("the resumed copy published %+v, %v", got, err)
	}
}

func TestAnEditMadeDuringACheckoutIsKept(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	author, reader := r.user(t), r.user(t)
	author.write("f", "first")
	_, err := author.publish(nil)
	check(t, errors.Join(err, reader.checkout(steady())))
	author.write("f", "second")
	_, err = author.publish(nil)
	check(t, err)
	for _, v := range []*flakyVersion{{stopAfter: -1, midway: func() { reader.write("f", "local") }}, steady()} {
		if err := reader.checkout(v); !errors.Is(err, fail.ErrConflict) || readTree(t, reader.dir)["f"] != file("local") {
			t.Fatalf("got %v, and the copy holds %q", err, readTree(t, reader.dir))
		}
	}
}
