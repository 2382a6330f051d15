package mount

import (
	"context"
	"os"
	"testing"

	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/testutil/testhost"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func TestStoppingAMountLeavesItsSuccessor(t *testing.T) {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		testhost.Lacks(t, err)
	}
	device.Close()
	repo := testrepo.New(t)
	repo.Publish(testrepo.Files{"a": "1"})
	dir := t.TempDir()
	start := func() (stop func()) {
		ready, ended := make(chan struct{}), make(chan error)
		ctx, cancel := context.WithCancel(context.Background())
		o := Options{Session: session.Options{Repo: repo.Config, StateDir: t.TempDir()}, Ready: func() { close(ready) }, readsItself: true}
		go func() { ended <- Run(ctx, dir, o) }()
		select {
		case <-ready:
		case err := <-ended:
			t.Fatal(err)
		}
		return func() {
			if cancel(); <-ended != nil {
				t.Error("a mount failed to stop")
			}
		}
	}

	// A reader keeps the first alive once it is detached.
	stopFirst := start()
	defer must(os.Open(dir + "/v")).Close()
	if err := detach(dir); err != nil {
		t.Fatal(err)
	}
	stopSecond := start()
	stopFirst()
	if got, err := os.ReadFile(newest(dir) + "/a"); string(got) != "1" {
		t.Errorf("read %q, %v", got, err)
	}
	if stopSecond(); len(must(os.ReadDir(dir))) != 0 {
		t.Error("the second is still mounted")
	}
}
