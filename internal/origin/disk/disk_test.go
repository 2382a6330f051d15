package disk

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/testutil/testfs"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

// In a cluster, others would wait for the store's locks and so stop the clock.
// Here the probe is the store's only user.
func TestASlowDiskIsNotTakenForAStalledOne(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		var perWrite atomic.Int64
		s, err := store.Open(t.TempDir(), store.Options{FS: testfs.Wrap(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
				time.Sleep(time.Duration(perWrite.Load()))
			}
			return nil
		})))})
		check(t, err)
		check(t, s.Collect(t.Context()))
		defer s.Close()

		health := New(store.OS, t.TempDir())
		ctx, stop := context.WithCancel(t.Context())
		var watching sync.WaitGroup
		defer watching.Wait()
		defer perWrite.Store(0)
		defer stop()
		watching.Go(func() { health.Watch(ctx, s) })
		stallsAt := func(write time.Duration) bool {
			perWrite.Store(int64(write))
			for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				if health.Stalled() {
					return true
				}
			}
			return false
		}
		if stallsAt(100*time.Millisecond) || !stallsAt(3*time.Second) {
			t.Error("want a disk to count as stalled at 3 s a write, and not at 100 ms")
		}
	})
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
