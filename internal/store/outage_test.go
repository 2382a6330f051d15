package store

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store/pack"
	"github.com/harborline/slipway/internal/testutil/testfs"
)

// While a chunk list can't be read, nothing shows that its file has a part that an order names.
func TestAnErasureWaitsForANodeThatTheDiskMayGiveBack(t *testing.T) {
	t.Parallel()
	for name, loseIndex := range map[string]bool{"in a partial recount": false, "in a rebuild": true} {
		t.Run(name, func(t *testing.T) {
			options, large, other := roomy(vfs.NewMem()), noise(7, 300_000), noise(1, 3000)
			kept := build(t, files{"large": large})
			s := open(t, options)
			publish(t, s, 1, kept)
			publish(t, s, 2, build(t, files{"other": other}))
			list, err := s.index.Get(kept.nodes()[0])
			check(t, errors.Join(err, s.Close()))
			if loseIndex {
				check(t, options.FS.Remove("/data/store/index/checkpoint"))
			}

			bad := &scratchedFS{FS: options.FS, name: pack.Name(list.Pack)}
			bad.from.Store(int64(list.Offset + list.Length/2))
			bad.to.Store(bad.from.Load() + 1)
			options.FS = bad
			s = open(t, options)
			defer kill(s)
			check(t, s.Withdraw([]trust.Order{orderAgainst(t, kept.objects[0].Plain), orderAgainst(t, other)}))
			if err := s.Erase(ctx); err == nil {
				t.Error("the erasure is said to be complete")
			}

			bad.to.Store(0)
			ids, _ := s.Damaged()
			check(t, errors.Join(s.Reread(ctx, ids), s.Recheck(ctx), s.Erase(ctx)))
			wantReadable(t, s, kept)
			if packsHold(t, s, other) {
				t.Fatal("a pack still holds withdrawn bytes")
			}
		})
	}
}

func TestACompactionThatMetAnOutageIsTriedAgain(t *testing.T) {
	t.Parallel()
	const erasureReads = 40 // more than it takes
	file, kept := noise(1, 3000), noise(2, 3000)
	for outage := range int64(erasureReads) {
		fs, options := plainFS(), onePack()
		options.FS = testfs.Wrap(fs)
		s := open(t, options)
		publish(t, s, 1, build(t, files{"file": file, "kept": kept}))
		var reads atomic.Int64
		fs.setHook(func(op, name string) error {
			if op == "read" && strings.HasSuffix(name, ".pack") && reads.Add(1) > outage && reads.Load() <= outage+2 {
				return syscall.EIO
			}
			return nil
		})
		check(t, s.Withdraw([]trust.Order{orderAgainst(t, file)}))
		_ = s.Erase(ctx)
		fs.setHook(nil)
		ids, _ := s.Damaged()
		check(t, errors.Join(s.Reread(ctx, ids), s.Erase(ctx)))
		if packsHold(t, s, file) || !packsHold(t, s, kept) {
			t.Fatalf("an outage after %d reads spoilt the erasure", outage)
		}
		kill(s)
	}
}

// failSyncAndDropPages runs a step whose syncs of packs fail, and then zeroes the newest pack.
func failSyncAndDropPages(t *testing.T, fs *faultFS, step func() error) {
	fs.onWrites(func(op, name string) error {
		if op == "sync" && strings.HasSuffix(name, ".pack") {
			return syscall.EIO
		}
		return nil
	})
	wantErr(t, step(), syscall.EIO)
	fs.setHook(nil)
	rewrite(t, fs, slices.Max(storeFiles(t, fs, "packs", ".pack")), func(b []byte) []byte { return make([]byte, len(b)) })
}

func TestWhatAFailedSyncLostHoldsUpNoOtherTree(t *testing.T) {
	t.Parallel()
	fs, first, refused, next := newFaultFS(), release(t, 1), release(t, 20), release(t, 40)
	s := open(t, spacious(fs))
	publish(t, s, 1, first)
	check(t, s.Close())
	s = open(t, spacious(fs))
	defer kill(s)
	check(t, errors.Join(s.Lease("the refused upload"), putAll(s, refused)))
	failSyncAndDropPages(t, fs, func() error { return s.Commit(rootOf(t, 2, refused.id)) })

	_ = s.Sync() // which finds the loss
	check(t, s.Collect(ctx))
	publish(t, s, 2, next)
	after := open(t, spacious(fs.CrashClone(vfs.CrashCloneCfg{})))
	defer kill(after)
	wantReadable(t, after, first)
	wantReadable(t, after, next)
}

func TestAFailedSyncOfACompactionLosesNothing(t *testing.T) {
	t.Parallel()
	fs, kept := newFaultFS(), release(t, 20)
	s := open(t, spacious(fs))
	publish(t, s, 1, release(t, 1))
	publish(t, s, 2, kept)
	check(t, s.Expire(1))
	failSyncAndDropPages(t, fs, func() error { return s.Collect(ctx) })
	for range 3 {
		_ = errors.Join(s.Sync(), s.Collect(ctx)) // they fail while the index has only the lost copies
	}
	_ = s.Close()
	s = open(t, spacious(fs))
	defer kill(s)
	check(t, s.Collect(ctx))
	wantOnly(t, s, kept)
}

// The version lacks a file for a bad sector, so the store looks through that pack for whatever isn't in the index.
func TestARereadBringsNoPurgedChunkBack(t *testing.T) {
	t.Parallel()
	options, large := onePack(), noise(7, 300_000)
	tr := build(t, files{"a": noise(1, 20_000), "large": large})
	order := orderAgainst(t, large)
	s := openWithNodesApart(t, options, tr)
	check(t, errors.Join(s.Close(), options.FS.Remove("/data/store/index/checkpoint")))
	bad := &scratchedFS{FS: options.FS, name: pack.Name(1)}
	bad.from.Store(8192)
	bad.to.Store(8192 + 512)
	options.FS = bad
	s = open(t, options)
	defer kill(s)

	check(t, s.Withdraw([]trust.Order{order}))
	if err := s.Erase(ctx); err == nil {
		t.Fatal("the erasure is said to be complete")
	}
	bad.to.Store(0)
	ids, _ := s.Damaged()
	check(t, errors.Join(s.Reread(ctx, ids), s.Recheck(ctx), s.Erase(ctx)))
	if packsHold(t, s, large[:64]) {
		t.Error("a pack still holds withdrawn bytes")
	}
	wantSound(t, s)
}
