package store

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testfs"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

func TestWriterSharesWritesAndTheyReplay(t *testing.T) {
	t.Parallel()
	testnet.Bubble(t, func(t *testing.T) {
		fs := newFaultFS()
		s, tr := open(t, setup{Options{FS: testfs.Wrap(fs)}, minPackSize}), release(t, 1)
		var writes, bytes int
		fs.onWrites(func(op, name string) error {
			if op == "write" && strings.HasSuffix(name, ".pack") {
				writes++
			}
			return nil
		})
		w := s.NewWriter()
		for _, o := range tr.objects {
			check(t, errors.Join(w.Put(o), w.Put(o)))
			bytes += 2 * len(o.Append(nil))
		}
		check(t, errors.Join(w.Flush(), s.Commit(rootOf(t, 1, tr.id))))
		if most := 2 + bytes/writeSize; writes > most { // one is the header
			t.Fatalf("%d objects took %d writes, want at most %d", len(tr.objects), writes, most)
		}
		wantOnly(t, s, tr)
		kill(s)
		s = open(t, setup{Options{FS: testfs.Wrap(fs)}, minPackSize})
		defer kill(s)
		wantOnly(t, s, tr)
	})
}

func TestWriterWritesByItselfAndKeepsTheFailure(t *testing.T) {
	t.Parallel()
	testnet.Bubble(t, func(t *testing.T) {
		fs := newFaultFS()
		s, first, second := open(t, roomy(fs)), object.New([]byte("first")), object.New([]byte("second"))
		defer kill(s)
		w := s.NewWriter()
		check(t, errors.Join(w.Put(first), s.Await(ctx, first.ID)))

		fs.onWrites(func(string, string) error { return syscall.EIO })
		check(t, w.Put(second))
		time.Sleep(2 * writeDelay)
		fs.setHook(nil)
		wantErr(t, w.Put(first), syscall.EIO)
		wantErr(t, w.Flush(), syscall.EIO)
		if held, err := s.Has(second.ID); held || err != nil {
			t.Fatalf("an object whose write failed is held: %t, %v", held, err)
		}
	})
}

// Writers share objects and spread over the lanes, beside expiry and compaction,
// while every so many writes or syncs of a pack fail.
func TestBulkWritersKeepEveryCommitThroughFailuresAndPowerCuts(t *testing.T) {
	t.Parallel()
	const writers, rounds = 8, 5
	fs := newFaultFS()
	s := open(t, tiny(fs))
	defer kill(s)
	var operations atomic.Int64
	fs.setHook(func(op, name string) error {
		if op == "read" || !strings.HasSuffix(name, ".pack") {
			return nil
		}
		if runtime.Gosched(); operations.Add(1)%41 == 0 { // so that lanes are found taken
			return syscall.EIO
		}
		return nil
	})
	commit := func(lease string, version uint64, tr *tree) error {
		err := s.Lease(lease)
		for some := range slices.Chunk(tr.objects, 4) {
			s.lanes.unsynced.Store(2 * bulkBytes)
			w := s.NewWriter()
			for _, o := range some {
				err = errors.Join(err, w.Put(o))
			}
			err = errors.Join(err, w.Flush())
		}
		return errors.Join(err, s.Commit(rootOf(t, version, tr.id)), s.Release(lease))
	}
	trees, cuts := make([]*tree, writers*rounds), make([]vfs.FS, writers*rounds)
	for n := range trees {
		trees[n] = release(t, n)
	}
	var running sync.WaitGroup
	for writer := range writers {
		running.Go(func() {
			for n := writer; n < len(trees); n += writers {
				for try := 0; ; try++ {
					if err := commit(fmt.Sprint(writer), uint64(n+1), trees[n]); err == nil {
						break
					} else if try == 200 {
						t.Errorf("version %d: %v", n+1, err)
						return
					}
				}
				cuts[n] = fs.CrashClone(vfs.CrashCloneCfg{})
				if n+writers < len(trees) {
					_, _ = s.Expire(uint64(n+1)), s.Collect(ctx) // the last collection makes up for a failure
				}
			}
		})
	}
	if running.Wait(); t.Failed() {
		return
	}
	for n, cut := range cuts {
		after := open(t, roomy(cut))
		wantReadable(at{t, fmt.Sprint("a cut after version ", n+1)}, after, trees[n])
		if incomplete := after.Incomplete(); len(incomplete) > 0 {
			t.Fatalf("a cut after version %d left %v incomplete", n+1, incomplete)
		}
		kill(after)
	}
	fs.setHook(nil)
	check(t, errors.Join(s.Sync(), s.Collect(ctx)))
	wantOnly(t, s, trees[len(trees)-writers:]...)
}
