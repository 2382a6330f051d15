package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/overlap"
	"github.com/harborline/slipway/internal/store/pack"
	"github.com/harborline/slipway/internal/store/refs"
)

// errUnreadable is the kind of damage that may pass.
var errUnreadable = fail.As(fail.ErrCorrupt, "the disk can't be read")

// The objectReader reads the packs. It returns no frame that fails its checksum.
type objectReader struct {
	gate    *changeGate
	entries *entryTable
	index   *index.Index
	refs    *refs.List

	nodes     *manifest.Cache
	budget    int                            // of memory
	overlap   atomic.Pointer[overlap.Finder] // changes under [entryTable.mu]
	baseReads atomic.Int64                   // that a disk would have had to make
	warmer    indexWarmer
}

// Get returns an object, checked against its hash. It fails with
// [fail.ErrNotFound], or with [fail.ErrCorrupt] after noting the damage.
func (rd *objectReader) Get(ctx context.Context, id object.ID) (o object.Object, err error) {
	_, _, err = rd.read(id, nil, func(r object.Record) (err error) {
		o, err = r.Verify()
		return err
	})
	if err != nil {
		return object.Object{}, err
	}
	rd.visitIfExpected(ctx, o)
	return o, nil
}

// Record returns an object as it is stored, checked only against its CRC, for a
// receiver that will verify it. The data is in buf's memory if buf has room.
func (rd *objectReader) Record(id object.ID, buf []byte) (object.Record, error) {
	r, _, err := rd.read(id, buf, nil)
	return r, err
}

// read returns an object's record, which must pass verify unless that is nil. It takes no
// lock, so it starts again if compaction moves the object meanwhile. A frame that fails
// where the index still points to it is damage: see damage.go.
func (rd *objectReader) read(id object.ID, buf []byte, verify func(object.Record) error) (object.Record, index.Item, error) {
	for {
		found, err := rd.index.Locate(id)
		if err != nil {
			rd.gate.wakeMaintenance()
			return object.Record{}, index.Item{}, errors.Join(err, rd.gate.usable())
		}
		if !found.Exists() {
			if err := rd.absent(id); err != nil {
				return object.Record{}, index.Item{}, err
			}
			continue
		}
		r, err := rd.readFrame(found, buf)
		if err == nil && verify != nil {
			err = verify(r)
		}
		if err == nil {
			if found.Damaged && verify != nil {
				rd.entries.setDamaged(found, false) // the disk has recovered
			}
			return r, found, nil
		}
		if err := rd.gate.usable(); err != nil {
			return object.Record{}, index.Item{}, err
		}
		if disk.IsBusy(err) {
			return object.Record{}, index.Item{}, fail.As(fail.ErrUnavailable, "read object %s: %w", id, err)
		}
		current := rd.entries.setDamaged(found, true)
		if current {
			kind := fail.ErrCorrupt
			if errors.Is(err, syscall.EIO) {
				kind = errUnreadable
			}
			return object.Record{}, index.Item{}, fail.As(kind, "object %s is damaged in %s: %v", id, pack.Name(found.Pack), err)
		}
	}
}

func (rd *objectReader) readFrame(item index.Item, buf []byte) (object.Record, error) {
	p := rd.entries.packs.get(item.Pack)
	if p == nil {
		return object.Record{}, fs.ErrClosed
	}
	rd.warmer.note(int(item.Length))
	buf = slices.Grow(buf[:0], int(item.Length))[:item.Length]
	if _, err := p.file.ReadAt(buf, int64(item.Offset)); err != nil {
		return object.Record{}, err
	}
	r, _, err := pack.Parse(buf, item.Place)
	if err != nil {
		return r, err
	}
	if r.ID != item.ID {
		return r, fmt.Errorf("found %s in its place", r.ID)
	}
	if p.distrusted.Load() {
		_, err = r.Verify()
	}
	return r, err
}

// absent explains a miss in the index. It returns nil if the object has since
// appeared, as it does when a rebuild ends.
func (rd *objectReader) absent(id object.ID) error {
	if err := rd.gate.usable(); err != nil {
		return err
	}
	now, err := rd.index.Locate(id)
	if err != nil {
		return err
	}
	if now.Exists() {
		return nil
	}
	rd.entries.mu.Lock()
	defer rd.entries.mu.Unlock()
	if _, wanted := rd.entries.damage.wanted[id]; wanted {
		return fail.As(fail.ErrCorrupt, "object %s has been lost from this store", id)
	}
	return fail.As(fail.ErrNotFound, "object %s is not in this store", id)
}

// scan calls each for the good frames that the index has taken account of.
func (rd *objectReader) scan(p *packFile, each func(pack.Item) error) (intact bool, err error) {
	rd.entries.mu.Lock()
	size := p.Size
	rd.entries.mu.Unlock()
	rd.warmer.note(int(size))
	if intact, err = pack.Scan(p.file, p.Number, 0, size, each); err != nil {
		err = fmt.Errorf("%s: %w", pack.Name(p.Number), err)
	}
	return intact, err
}
