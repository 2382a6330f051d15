package cache

// What package serve and package bulletin take for a store.

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store"
)

// onDemand is a [serve.Fetcher].
type onDemand struct {
	content
	ahead *prefetcher
}

func (o onDemand) NoteRead(path string) { o.ahead.NoteRead(path) }

// content is a [serve.Store].
type content struct {
	*fetcher
	*versions
}

func (c content) Get(ctx context.Context, id object.ID) (object.Object, error) {
	return c.objects.Get(ctx, id)
}

func (c content) Record(id object.ID, buf []byte) (object.Record, error) {
	record, _, err := c.objects.read(id, buf)
	return record, err
}

func (c content) Locate(id object.ID, buf []byte) (object.Record, store.Extent, error) {
	return c.objects.read(id, buf)
}

func (c content) NewCursor(uint64) store.Cursor { return c }

func (c content) Nodes() manifest.Loader { return c.fetcher }

// A cache counts no references. All that it has came from a source that had the orders, or is in another
// file. So it gives by hash even an object that an order names, for as long as its sources do.

func (c content) Needed(id object.ID) bool    { return c.objects.has(id, false) }
func (content) Contained(object.ID) bool      { return true }
func (content) MayBeWithdrawn(object.ID) bool { return false }
func (content) HoldsAll(manifest.Ref) bool    { return true }

// A cache fetches what it lacks, and keeps no request waiting for it.
func (content) Notify(object.ID, chan<- object.ID) error    { return errors.ErrUnsupported }
func (content) StopNotifying([]object.ID, chan<- object.ID) {}

// Room is for plain copies, of which a cache makes none.
func (content) Room() int64 { return 0 }

func (c content) VersionsBefore(number uint64, limit int) []trust.SignedRoot {
	roots := slices.DeleteFunc(c.roots(), func(root trust.SignedRoot) bool { return root.Version >= number })
	return roots[:min(len(roots), limit)]
}

func (c content) VersionNumbers() (numbers []uint64) {
	for _, root := range slices.Backward(c.roots()) {
		numbers = append(numbers, root.Version)
	}
	return numbers
}

func (c content) Kept() store.Kept {
	numbers := c.VersionNumbers()
	if len(numbers) == 0 {
		return store.Kept{}
	}
	return store.Kept{Oldest: numbers[0], Count: len(numbers)}
}

func (c content) Stats() store.Stats {
	count, bytes := c.objects.usage()
	return store.Stats{Objects: int64(count), LiveBytes: bytes, DiskBytes: bytes}
}

// erasedKey names the digest of the orders for which the objects were last erased.
const erasedKey = "erased"

// documents is a [bulletin.Store]. It keeps each document in a file.
type documents struct {
	content
	dir string
	// serial is that of the orders which a source of objects must obey.
	serial *atomic.Uint64

	mu sync.Mutex
	// forgotten is the digest of the orders since which every object at hand has come.
	forgotten []byte
	withdrawn map[object.ID]bool // those orders' files
}

func (d *documents) path(key string) string { return filepath.Join(d.dir, url.PathEscape(key)) }

func (d *documents) Meta(key string) ([]byte, error) {
	value, err := os.ReadFile(d.path(key))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return value, err
}

func (d *documents) SetMeta(key string, value []byte) error {
	if value == nil {
		return os.RemoveAll(d.path(key))
	}
	return durable.WriteFile(d.path(key), value, 0o600)
}

func (d *documents) SetMetaLazily(key string, value []byte) error { return d.SetMeta(key, value) }

func (*documents) SyncMeta() error { return nil }

func (d *documents) Newest() (trust.SignedRoot, bool) {
	if s := d.newest(); s != nil {
		return s.Root(), true
	}
	return trust.SignedRoot{}, false
}

func (d *documents) Acquire(version uint64) (trust.SignedRoot, func(), error) {
	return d.AcquireWhole(version)
}

func (d *documents) Put(o object.Object) error {
	d.objects.put(o, d.objects.currentGeneration(), false)
	return nil
}

// Withhold forgets every object at each new order. An order names no chunks, and
// the sources have erased the list of them. Erase takes back what other files need.
func (d *documents) Withhold(t trust.Takedowns) {
	if len(t.Orders) > 0 { // a rotation alone raises the serial too
		d.serial.Store(t.Serial) // first, or an object could come in between from a source that lacks it
	}
	var files []byte
	withdrawn := map[object.ID]bool{}
	for _, order := range t.Orders {
		files = append(files, order.File[:]...)
		withdrawn[order.File] = true
	}
	digest := object.Sum(files)
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(t.Orders) > 0 && !bytes.Equal(d.forgotten, digest[:]) {
		d.objects.forget()
	}
	d.forgotten = digest[:] // also with no orders, since one that was dropped may be given again
	d.withdrawn = withdrawn
}

func (*documents) Withdraw([]trust.Order) error { return nil }

// Erase deletes what Withhold forgot, and then notes that it has.
func (d *documents) Erase(context.Context) error {
	newest, _ := d.Newest()
	d.mu.Lock()
	forgotten := d.forgotten
	others := salvage{newest.Tree, d.withdrawn, d.objects.currentGeneration()}
	d.mu.Unlock() // the next order must not wait for this one's erasure
	if err := d.objects.erase(others); err != nil {
		return err
	}
	if erased, _ := d.Meta(erasedKey); bytes.Equal(erased, forgotten) {
		return nil
	}
	return d.SetMeta(erasedKey, forgotten)
}
