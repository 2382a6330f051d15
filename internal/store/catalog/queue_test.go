package catalog

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/testutil/testfs"
)

// setTogether makes eight changes that all wait for one write, on a disk that fails so many of the next syncs.
// Each that succeeds, and no other, must be there at the next start.
func setTogether(t *testing.T, failures int64) (syncs int64, _ error) {
	var counted atomic.Int64
	counted.Store(failures)
	dir := disk.Dir{Path: "/", FS: testfs.Wrap(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && counted.Add(1) <= failures {
			return syscall.EIO
		}
		return nil
	})))}
	c, _, err := Open(dir, 1<<20)
	if err = errors.Join(err, c.Set("first", []byte("x"))); err != nil {
		t.Fatal(err)
	}
	counted.Store(0)
	outcomes := make([]error, 8)
	var setting sync.WaitGroup
	c.writing.Lock()
	for i := range outcomes {
		setting.Go(func() { outcomes[i] = c.Set(fmt.Sprint(i), []byte("x")) })
	}
	for queued := 0; queued < len(outcomes); runtime.Gosched() {
		c.waiting.mu.Lock()
		queued = len(c.waiting.changes)
		c.waiting.mu.Unlock()
	}
	c.writing.Unlock()
	setting.Wait()
	syncs = counted.Load()
	again, _, err := Open(dir, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	for i, outcome := range outcomes {
		if key := fmt.Sprint(i); (c.Get(key) != nil) != (outcome == nil) || (again.Get(key) != nil) != (outcome == nil) {
			t.Errorf("change %d ended with %v, and reads as %q and then %q", i, outcome, c.Get(key), again.Get(key))
		}
	}
	return syncs, errors.Join(outcomes...)
}

func TestChangesThatWaitTogetherShareOneSync(t *testing.T) {
	if syncs, err := setTogether(t, 0); syncs != 1 || err != nil {
		t.Errorf("%d syncs, and %v", syncs, err)
	}
}

func TestEachChangeOfAFailedGroupIsTriedAlone(t *testing.T) {
	if _, err := setTogether(t, 1); err != nil {
		t.Error(err)
	}
	if _, err := setTogether(t, 3); !errors.Is(err, syscall.EIO) {
		t.Errorf("got %v", err)
	}
}
