package transfer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/testutil/testnet"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// outageFS fails every read of a pack while down is set, after a wait.
type outageFS struct {
	store.FS
	down *atomic.Bool
	wait time.Duration
}

type outageFile struct {
	disk.Handle
	fs outageFS
}

func (fs outageFS) Open(path string) (disk.Handle, error) {
	h, err := fs.FS.Open(path)
	if err == nil && strings.HasSuffix(path, ".pack") {
		h = outageFile{h, fs}
	}
	return h, err
}

func (f outageFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.fs.down.Load() {
		time.Sleep(f.fs.wait)
		return 0, syscall.EIO
	}
	return f.Handle.ReadAt(p, offset)
}

func TestADiskThatRecoversNeedsNoPeer(t *testing.T) {
	for name, loseIndex := range map[string]bool{"a read failed": false, "a rebuild of the index failed": true} {
		t.Run(name, func(t *testing.T) {
			testnet.Bubble(t, func(t *testing.T) {
				l, dir, content := newLibrary(t), t.TempDir(), noise(1, 3000)
				s := openStore(t, dir)
				check(t, Sync(t.Context(), s, l.pool(), l.publish(1, map[string][]byte{"file": content}), SyncOptions{}))
				check(t, errors.Join(s.AddRefs(refs.Ref{Kind: refs.Entry, Name: "tree", Tree: l.head}), s.Close()))
				if loseIndex {
					check(t, os.RemoveAll(filepath.Join(dir, "index")))
				}

				fs := outageFS{FS: store.OS, down: new(atomic.Bool)}
				fs.down.Store(true)
				s, err := store.Open(dir, store.Options{FS: fs})
				check(t, err)
				defer s.Close()
				if _, err := s.Get(t.Context(), object.Sum(content)); err == nil {
					t.Fatal("the outage spared the file")
				}
				defer repairAlone(t, s)()
				time.Sleep(time.Minute)
				fs.down.Store(false)
				time.Sleep(2 * lastRepairRetry)
				if held, _ := s.Has(object.Sum(content)); !held || s.Stats().Damaged > 0 {
					t.Errorf("it has the file: %t; damaged objects: %d", held, s.Stats().Damaged)
				}
			})
		})
	}
}

func TestSlowReadErrorsStallNothingLongAfterTheyEnd(t *testing.T) {
	for _, wait := range []time.Duration{time.Second, 30 * time.Second} {
		t.Run(wait.String(), func(t *testing.T) {
			testnet.Bubble(t, func(t *testing.T) {
				l, tree := newLibrary(t), map[string][]byte{}
				for i := range 40 {
					tree[fmt.Sprint(i)] = noise(byte(i), 100)
				}
				fs := outageFS{FS: store.OS, down: new(atomic.Bool), wait: wait}
				dir := t.TempDir()
				s := openStore(t, dir)
				check(t, Sync(t.Context(), s, l.pool(), l.publish(1, tree), SyncOptions{}))
				check(t, errors.Join(s.AddRefs(refs.Ref{Kind: refs.Entry, Name: "tree", Tree: l.head}), s.Close()))
				s, err := store.Open(dir, store.Options{FS: fs})
				check(t, err)
				defer s.Close()
				fs.down.Store(true)
				for _, content := range tree {
					if _, err := s.Get(t.Context(), object.Sum(content)); err == nil {
						t.Fatal("the outage spared a file")
					}
				}

				defer repairAlone(t, s)()
				time.Sleep(35 * time.Second)
				fs.down.Store(false)
				time.Sleep(wait + 3*lastRepairRetry)
				if damaged := s.Stats().Damaged; damaged > 0 {
					t.Errorf("%d objects are still taken for damaged", damaged)
				}
			})
		})
	}
}

// repairAlone runs the repairs of a server that has no peer.
func repairAlone(t *testing.T, s *store.Store) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { Repair(ctx, s, fetch.NewPool(fetch.PoolOptions{}), slog.New(slog.DiscardHandler)) })
	return func() {
		cancel()
		running.Wait()
	}
}
