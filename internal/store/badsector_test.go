package store

import (
	"errors"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store/catalog"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/pack"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

// scratchedFS fails every read that touches a range of one file.
type scratchedFS struct {
	FS
	name     string
	from, to atomic.Int64
}

type scratchedFile struct {
	disk.Handle
	fs *scratchedFS
}

func (s *scratchedFS) Open(path string) (disk.Handle, error) {
	h, err := s.FS.Open(path)
	if err == nil && strings.HasSuffix(path, s.name) {
		h = scratchedFile{h, s}
	}
	return h, err
}

func (f scratchedFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset < f.fs.to.Load() && offset+int64(len(p)) > f.fs.from.Load() {
		return 0, &fs.PathError{Op: "read", Path: f.fs.name, Err: syscall.EIO}
	}
	return f.Handle.ReadAt(p, offset)
}

// scratched returns a closed store of one pack, with a bad sector inside its first file.
func scratched(t *testing.T, loseIndex bool) (setup, *scratchedFS, *tree) {
	options, tr := onePack(), build(t, files{"a": noise(1, 20_000), "b": noise(2, 3000), "c": noise(3, 3000)})
	s := open(t, options)
	publish(t, s, 1, tr)
	check(t, s.Close())
	if loseIndex {
		check(t, options.FS.Remove("/data/store/index/checkpoint"))
	}
	bad := &scratchedFS{FS: options.FS, name: pack.Name(1)}
	bad.from.Store(8192)
	bad.to.Store(8192 + 512)
	options.FS = bad
	return options, bad, tr
}

func TestABadSectorCostsOnlyItsObjectInARebuild(t *testing.T) {
	t.Parallel()
	options, _, tr := scratched(t, true)
	s := open(t, options)
	defer kill(s)
	wantNotOffered(t, s)
	if healed := heal(t, s, tr); healed != 1 {
		t.Fatalf("asked for %d objects, want 1", healed)
	}
	wantOnly(t, s, tr)
	if s.packs.get(1) != nil {
		t.Fatal("the pack was not retired")
	}
}

func TestABadSectorHoldsUpNoTakedown(t *testing.T) {
	t.Parallel()
	options, _, tr := scratched(t, false)
	s := open(t, options)
	defer kill(s)
	check(t, s.scrub(ctx, unthrottled))
	if healed := heal(t, s, tr); healed != 1 {
		t.Fatalf("asked for %d objects, want 1", healed)
	}
	check(t, errors.Join(s.Withdraw([]trust.Order{orderAgainst(t, noise(2, 3000))}), s.Erase(ctx)))
	if packsHold(t, s, noise(2, 3000)) {
		t.Fatal("a pack still holds withdrawn bytes")
	}
	wantSound(t, s)
}

func TestADiskThatFailsOnlyDuringARebuildLosesNothing(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		options, bad, tr := scratched(t, true)
		bad.from.Store(0)
		bad.to.Store(1 << 30)
		s := open(t, options)
		check(t, s.Collect(ctx))
		bad.to.Store(0)
		if restart {
			check(t, s.Close())
			s = open(t, options)
		} else {
			check(t, s.scrub(ctx, unthrottled))
		}
		check(t, s.Collect(ctx))
		wantOnly(t, s, tr)
		wantSound(t, s)
		kill(s)
	}
}

func TestAnIndexFolderThatGoesWhileInUseIsMadeAgain(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	s, kept := open(t, roomy(fs)), release(t, 9)
	publish(t, s, 1, release(t, 1))
	check(t, errors.Join(s.checkpoint(), fs.RemoveAll("/data/store/index")))
	publish(t, s, 2, kept)
	check(t, s.Expire(1))
	_ = s.Collect(ctx) // whose checkpoint finds out
	check(t, s.Collect(ctx))
	wantOnly(t, s, kept)
	check(t, s.Close())
}

func TestMaintenanceEndsOnceTheFolderHasGone(t *testing.T) {
	t.Parallel()
	testnet.Bubble(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s := open(t, roomy(fs))
		defer kill(s)
		check(t, s.Put(object.New([]byte("x"))))
		ended := make(chan error, 1)
		go func() { ended <- s.Maintain(t.Context()) }()
		synctest.Wait()
		check(t, fs.RemoveAll("/data/store"))
		select {
		case err := <-ended:
			wantErr(t, err, ErrDeleted)
		case <-time.After(time.Minute):
			t.Fatal("it goes on")
		}
	})
}

func TestAStoreOpensWithABadSectorInItsCatalog(t *testing.T) {
	t.Parallel()
	options, tr := onePack(), release(t, 1)
	s := open(t, options)
	publish(t, s, 1, tr)
	check(t, s.Close())
	bad := &scratchedFS{FS: options.FS, name: catalog.FileName}
	bad.to.Store(512)
	options.FS = bad
	for range 2 {
		s = open(t, options)
		check(t, s.Collect(ctx))
		wantOnly(t, s, tr)
		check(t, s.Close())
		bad.to.Store(0) // the disk recovers
	}
}
