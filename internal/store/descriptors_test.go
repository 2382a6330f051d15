package store

import (
	"bytes"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/disk"
)

// packCounter counts the packs that are open.
type packCounter struct {
	vfs.FS
	open *atomic.Int64
}

type countedFile struct {
	vfs.File
	open *atomic.Int64
}

func (c packCounter) count(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.Contains(name, "/packs/") {
		return f, err
	}
	c.open.Add(1)
	return countedFile{f, c.open}, nil
}

func (c packCounter) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := c.FS.Open(name, options...)
	return c.count(name, f, err)
}

func (c packCounter) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := c.FS.Create(name, category)
	return c.count(name, f, err)
}

func (f countedFile) Close() error {
	f.open.Add(-1)
	return f.File.Close()
}

func TestAStoreOfManyPacksKeepsFewOpen(t *testing.T) {
	const objects, size = 600, 64 << 10
	fs := packCounter{vfs.NewMem(), new(atomic.Int64)}
	s := open(t, roomy(fs))
	check(t, s.Lease("test"))
	for n := range objects {
		check(t, s.Put(object.New(noise(n, size))))
		check(t, s.Sync())
	}
	for range 2 { // as written, and as found at a start
		var readers sync.WaitGroup
		for reader := range 4 {
			readers.Go(func() {
				for n := range objects {
					want := noise((n*7+reader*100)%objects, size)
					if got, err := s.Get(ctx, object.Sum(want)); err != nil || !bytes.Equal(got.Plain, want) {
						t.Errorf("object %d: %v", n, err)
					}
				}
			})
		}
		readers.Wait()
		if packs, open := len(s.packs.all()), fs.open.Load(); packs < disk.MaxPooled*3/2 || open < 1 || open > disk.MaxPooled+1 {
			t.Errorf("%d of %d packs are open", open, packs)
		}
		check(t, s.Close())
		if open := fs.open.Load(); open != 0 {
			t.Errorf("%d packs were left open", open)
		}
		s = open(t, roomy(fs))
	}
	check(t, s.Close())
}
