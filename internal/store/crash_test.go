package store

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/testutil/testfs"
)

// promises is what a store has acknowledged so far, and what it was in the
// middle of.
type promises struct {
	kept    map[uint64]bool // true: committed; false: expired; absent: either, or not yet
	meta    string
	pinned  bool
	maybeIs string // a Meta value being written
}

// history is a short life with every kind of write in it: commits, a pin, an
// abandoned upload, expiry, collection, compaction, merges and a restart.
type history struct {
	trees map[uint64]*tree
	roots [lastVersion + 1]trust.SignedRoot
	mu    sync.Mutex
	promises
}

const lastVersion, pinnedTree, abandonedTree = 8, 50, 60

func newHistory(t fataler) *history {
	h := &history{trees: map[uint64]*tree{pinnedTree: release(t, pinnedTree), abandonedTree: release(t, abandonedTree)}}
	for n := range lastVersion {
		h.trees[uint64(n+1)] = release(t, n)
		h.roots[n+1] = rootOf(t, uint64(n+1), h.trees[uint64(n+1)].id)
	}
	return h
}

func (h *history) promise(change func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change()
}

func (h *history) snapshot() promises {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.clone()
}

func (p promises) clone() promises {
	p.kept = maps.Clone(p.kept)
	return p
}

// run gives each step to do, which must return only once the step has succeeded.
func (h *history) run(o setup, do func(step func() error)) {
	h.promise(func() { h.promises = promises{kept: map[uint64]bool{}} })
	var s *Store
	reopen := func() (err error) {
		s, err = openSized("/data/store", o.Options, o.minPack)
		return err
	}
	do(reopen)
	do(func() error {
		return errors.Join(putAll(s, h.trees[pinnedTree]), s.AddRefs(entryRef("log", h.trees[pinnedTree].id)))
	})
	h.promise(func() { h.pinned = true })
	do(func() error { return putAll(s, h.trees[abandonedTree]) })
	for version := uint64(1); version <= lastVersion; version++ {
		root := h.roots[version]
		do(func() error { return s.Lease("sync") })
		do(func() error { return putAll(s, h.trees[version]) })
		do(func() error { return s.Commit(root) })
		h.promise(func() { h.kept[version], h.maybeIs = true, fmt.Sprint(version) })
		do(func() error { return s.SetMeta("last", fmt.Append(nil, version)) })
		h.promise(func() { h.meta = h.maybeIs })
		do(func() error { return s.Release("sync") })
		if version > 2 {
			h.promise(func() { delete(h.kept, version-2) })
			do(func() error { return s.Expire(version - 2) })
			h.promise(func() { h.kept[version-2] = false })
			do(func() error { return s.Collect(ctx) })
		}
		if version == lastVersion-2 {
			do(s.Close)
			do(reopen)
		}
	}
	do(s.Close)
}

// holds checks a store that was opened on a crashed disk, and returns its log.
func (h *history) holds(t fataler, fs vfs.FS, p promises) string {
	t.Helper()
	var log strings.Builder
	o := roomy(fs)
	o.Logger = slog.New(slog.NewTextHandler(&log, nil))
	s := open(t, o)
	defer kill(s)
	for version, kept := range p.kept {
		if _, release, err := s.Acquire(version); kept {
			check(t, err)
			release()
		} else {
			wantErr(t, err, fail.ErrExpired)
		}
	}
	if meta, _ := s.Meta("last"); string(meta) != p.meta && string(meta) != p.maybeIs {
		t.Fatalf("Meta is %q, want %q", meta, p.meta)
	}
	var trees []*tree
	for _, v := range s.Versions() {
		trees = append(trees, h.trees[v.Version])
	}
	if len(s.Refs(refs.Entry)) > 0 || p.pinned {
		trees = append(trees, h.trees[pinnedTree])
	}
	if damaged, _ := s.Damaged(); len(damaged)+len(s.Incomplete()) > 0 {
		t.Fatalf("%d objects are damaged; incomplete versions: %v", len(damaged), s.Incomplete())
	}
	check(t, s.Release("sync"))
	check(t, s.Collect(ctx))
	wantOnly(t, s, trees...)
	return log.String()
}

// at prefixes a failure with the moment at which the fault came.
type at struct {
	fataler
	moment string
}

func (a at) Fatalf(format string, args ...any) {
	a.Helper()
	a.fataler.Fatalf("%s: %s", a.moment, fmt.Sprintf(format, args...))
}

func TestPowerCutBeforeEveryWrite(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]func(vfs.FS) setup{"few checkpoints": roomy, "many checkpoints": tiny, "appends to the catalog": spacious} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fs, h, rng := newFaultFS(), newHistory(t), rand.New(rand.NewPCG(1, 1))
			crashes := 0
			fs.onWrites(func(op, name string) error {
				// A step that ends meanwhile only adds to the disk; one that begins
				// may take a promise back.
				h.mu.Lock()
				defer h.mu.Unlock()
				for _, survives := range []int{0, 50, 100} {
					clone := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survives, RNG: rng})
					crashes++
					// Checked at once, since all the clones together take gigabytes.
					t.Run(fmt.Sprintf("cut before %s %s, keeping %d%%", op, name, survives), func(t *testing.T) {
						if strings.Contains(h.holds(t, clone, h.promises), "rebuilding") {
							t.Fatal("the checkpoint did not survive")
						}
					})
				}
				return nil
			})
			h.run(options(fs), func(step func() error) { check(t, step()) })
			t.Logf("checked %d crashes", crashes)
		})
	}
}

// Each write in turn fails once. The step that it was part of may fail, but must
// work when tried again, and every acknowledgement must survive a power cut.
func TestFailureOfEveryWrite(t *testing.T) {
	t.Parallel()
	t.Run("small packs", func(t *testing.T) { failEveryWrite(t, roomy) })
	t.Run("appends to the catalog", func(t *testing.T) { failEveryWrite(t, spacious) })
}

func failEveryWrite(t *testing.T, options func(vfs.FS) setup) {
	t.Parallel()
	h := newHistory(t)
	for failing, failed := 0, true; failed; failing++ {
		fs, count, moment := newFaultFS(), 0, ""
		failed = false
		fs.onWrites(func(op, name string) error {
			if op == "write" && strings.HasSuffix(name, ".pack") && failing%4 != 0 {
				count++ // these are most of the writes, and all alike
				failed = failed || count-1 == failing
				return nil
			}
			if count++; count-1 != failing {
				return nil
			}
			failed, moment = true, fmt.Sprintf("write %d (%s %s) failed", failing, op, name)
			return []error{syscall.EIO, syscall.ENOSPC}[failing/4%2]
		})
		cuts := 0
		h.run(options(fs), func(step func() error) {
			if moment != "" && cuts < 3 {
				cuts++
				h.holds(at{t, moment}, fs.CrashClone(vfs.CrashCloneCfg{}), h.snapshot())
			}
			if err := step(); err != nil {
				if !errors.Is(err, syscall.EIO) && !errors.Is(err, syscall.ENOSPC) {
					t.Fatalf("%s: the error does not say so: %v", moment, err)
				}
				check(at{t, moment}, step())
			}
		})
		h.holds(at{t, moment}, fs.CrashClone(vfs.CrashCloneCfg{}), h.snapshot())
	}
}

func TestFailedSyncThatLosesAnObject(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	s, tr := open(t, setup{Options{FS: testfs.Wrap(fs)}, minPackSize}), release(t, 1)
	defer kill(s)
	check(t, putAll(s, tr))
	fs.onWrites(func(op, _ string) error {
		if op == "sync" {
			return syscall.EIO
		}
		return nil
	})
	wantErr(t, s.Commit(rootOf(t, 1, tr.id)), syscall.EIO)
	fs.setHook(nil)
	rewrite(t, fs, storeFiles(t, fs, "packs", ".pack")[0], func(b []byte) []byte { clear(b[:4096]); return b })

	if err := s.Commit(rootOf(t, 1, tr.id)); err == nil {
		t.Fatal("acknowledged a version whose objects were dropped")
	}
	publish(t, s, 1, tr)
	after := open(t, setup{Options{FS: testfs.Wrap(fs.CrashClone(vfs.CrashCloneCfg{}))}, minPackSize})
	defer kill(after)
	wantOnly(t, after, tr)
}

func TestSmallCommitSyncsTwice(t *testing.T) {
	t.Parallel()
	fs := newFaultFS()
	s := open(t, setup{Options{FS: testfs.Wrap(fs)}, minPackSize})
	defer kill(s)
	publish(t, s, 1, release(t, 1))
	var synced []string
	fs.onWrites(func(op, name string) error {
		if op == "sync" {
			synced = append(synced, fs.PathBase(name))
		}
		return nil
	})
	check(t, s.Lease("sync"))
	publish(t, s, 2, release(t, 2))
	check(t, s.Release("sync"))
	if got := strings.Join(synced, " "); got != "00000001.pack catalog.spare" { // the log keeps the name it was opened by
		t.Fatalf("synced %s", got)
	}
}
