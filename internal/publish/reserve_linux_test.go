package publish

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testcluster"
	"github.com/harborline/slipway/internal/testutil/testhost"
)

// followed does something as soon as the origin has answered a publish.
type followed struct {
	Origin
	then func()
}

func (o followed) Publish(ctx context.Context, request control.Request, all changes) (control.Outcome, error) {
	defer o.then()
	return o.Origin.Publish(ctx, request, all)
}

// userWithSmallState returns a user whose state folder is a file system of 1 MiB.
func userWithSmallState(t *testing.T) *user {
	u := &user{rig: newRig(t), t: t, state: t.TempDir()}
	if err := unix.Mount("tmpfs", u.state, "tmpfs", 0, "size=1m"); err != nil {
		testhost.Lacks(t, "can't mount a small file system: ", err)
	}
	t.Cleanup(func() { check(t, unix.Unmount(u.state, unix.MNT_DETACH)) })
	var err error
	u.reader, err = session.Open(session.Options{Repo: u.repo, StateDir: u.state, Timeout: testcluster.Timeout})
	check(t, err)
	t.Cleanup(func() { _ = u.reader.Close() })
	return u
}

func (u *user) fillState() {
	if err := os.WriteFile(filepath.Join(u.state, "filler"), make([]byte, 2<<20), 0o600); !errors.Is(err, unix.ENOSPC) {
		u.t.Errorf("filling the folder gave %v", err)
	}
}

func TestAStateFolderThatFillsAfterTheSaveFailsNoPublish(t *testing.T) {
	t.Parallel()
	u := userWithSmallState(t)
	got, err := u.tar(makeTar(t, "f=1"), func(p *Publisher) { p.Origin = followed{p.Origin, u.fillState} })
	floor, floorErr := u.reader.Floor()
	if err != nil || floorErr != nil || got.Version != 1 || floor.Version != 1 {
		t.Errorf("got version %d, %v; the floor is %d, %v", got.Version, err, floor.Version, floorErr)
	}
}

// Room that is freed on the way could go to any other program that is waiting for some.
func TestAFullStateFoldersReserveIsNeverGivenUp(t *testing.T) {
	t.Parallel()
	u := userWithSmallState(t)
	_, err := u.tar(makeTar(t, "f=1"), func(p *Publisher) {
		p.Origin = followed{p.Origin, func() {
			reserve, err := os.Open(filepath.Join(u.state, "reserve")) // so deleting it gains nothing
			check(t, err)
			t.Cleanup(func() { _ = reserve.Close() })
			u.fillState()
		}}
	})
	if floor, floorErr := u.reader.Floor(); err != nil || floorErr != nil || floor.Version != 1 {
		t.Errorf("got %v; the floor is %d, %v", err, floor.Version, floorErr)
	}
}

func TestKnownAStateFolderWithNoRoomForAReserveFailsNoPublish(t *testing.T) {
	t.Parallel()
	u := userWithSmallState(t)
	check(t, os.MkdirAll(filepath.Join(u.state, "reserve", "taken"), 0o700)) // so none can be made, as on a disk that is nearly full
	_, err := u.tar(makeTar(t, "f=1"), func(p *Publisher) { p.Origin = followed{p.Origin, u.fillState} })
	if err != nil && !errors.Is(err, fail.ErrUnknownOutcome) {
		t.Fatal(err)
	}
	testbug.Known(t, "109-full-state-folder-exits-8", err)
}
