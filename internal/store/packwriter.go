package store

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/catalog"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
)

// The packWriter appends to packs and syncs them. An entry points to a frame only once that is
// written, and no sync succeeds while one points into a pack whose sync has failed.
type packWriter struct {
	gate    *changeGate
	entries *entryTable
	reader  *objectReader
	space   *diskSpace
	packDir disk.Dir
	index   *index.Index
	catalog *catalog.Catalog

	entriesChanged func() // is called during long jobs, and may start a checkpoint

	syncing sync.Mutex
	lanes   lanes
}

// append writes a batch through a locked lane. Then, holding mu, it calls onFrame for each
// frame, with the object's present index entry and the entry for the new frame. If onFrame
// doesn't point the index at the new frame, that is dead space.
func (pw *packWriter) append(l *lane, frames *batch, onFrame func(old index.Item, stored index.Entry)) error {
	for {
		if l.pack == nil || !l.pack.open.Load() {
			if err := pw.startPack(l); err != nil {
				return wrapStep("start a pack", err)
			}
		}
		p := l.pack
		place := pack.Place{Pack: p.Number, Offset: uint32(p.Size)} // only this lane changes Size
		frames.Bind(place)
		pw.reader.warmer.note(len(frames.Bytes))
		err := p.file.Append(frames.Bytes, p.Size, pw.lanes.writebackSize())
		pw.entries.mu.Lock()
		p.attempted = max(p.attempted, p.Size+int64(len(frames.Bytes)))
		if p.open.Load() {
			defer pw.entries.mu.Unlock()
			if err != nil {
				return wrapStep("write a pack", err)
			}
			pw.entries.packs.grow(p, p.Size+int64(len(frames.Bytes)))
			if p.Size >= pw.space.packSize() {
				p.open.Store(false)
				l.pack = nil
			}
			for _, o := range frames.objects {
				old, err := pw.index.Refresh(o.Found)
				if err != nil {
					return err
				}
				onFrame(old.Item, index.Entry{Place: place, Length: o.frameLength, Size: o.plainSize})
				place.Offset += o.frameLength
			}
			return nil
		}
		pw.entries.mu.Unlock()
		frames.Bind(place) // the pack was closed under the lane: start another
		l.pack = nil
	}
}

func (pw *packWriter) startPack(l *lane) error {
	pw.entries.mu.Lock()
	pw.entries.packs.last++
	number := pw.entries.packs.last
	pw.entries.mu.Unlock()
	created, err := pw.packDir.Create(pack.Name(number))
	if err != nil {
		return err
	}
	p := &packFile{packState: packState{Number: number}, file: pw.packDir.File(pack.Name(number), created)}
	p.open.Store(true)
	if _, err := p.file.WriteAt([]byte(pack.Header), 0); err != nil {
		return errors.Join(err, p.file.Remove())
	}
	pw.entries.mu.Lock()
	defer pw.entries.mu.Unlock()
	pw.entries.packs.add(p)
	pw.entries.packs.grow(p, int64(len(pack.Header)))
	pw.entries.packs.newNames = true
	l.pack = p
	return nil
}

// evacuate closes a pack and copies its live objects to another. Those that it
// cannot read are left, and noted as damaged.
func (pw *packWriter) evacuate(ctx context.Context, p *packFile) (left int64, err error) {
	objects := func() int64 {
		pw.entries.mu.Lock()
		defer pw.entries.mu.Unlock()
		p.open.Store(false)
		return p.Objects
	}
	if objects() == 0 {
		return 0, nil
	}
	var failed error
	_, readErr := pw.reader.scan(p, func(item pack.Item) error {
		failed = cmp.Or(ctx.Err(), pw.move(item))
		return failed
	})
	if failed != nil || objects() == 0 {
		return objects(), failed
	}
	if disk.IsBusy(readErr) {
		return objects(), readErr
	}
	sound, err := pw.inspect(ctx, p)
	pw.entries.mu.Lock()
	defer pw.entries.mu.Unlock()
	p.drained = err == nil && sound == 0 // the disk may have failed only during the scan
	return p.Objects, err
}

// move copies a frame to a pack of moved nodes or of moved content, if the index still points to that frame.
func (pw *packWriter) move(item pack.Item) error {
	found, err := pw.index.Get(item.ID)
	if err != nil {
		return err
	}
	if found.Place != item.Place || found.Damaged {
		return nil
	}
	l := &pw.lanes.movedContent
	if found.Sealed {
		l = &pw.lanes.movedNodes
	}
	defer pw.entriesChanged()
	return pw.space.withReserve(func() error {
		frame := batchPool.Get().(*batch)
		defer frame.recycle()
		frame.add(item.Record, item.CRC, found)
		l.Lock()
		defer l.Unlock()
		return pw.append(l, frame, func(old index.Item, stored index.Entry) {
			if moved := old.Entry; old.Place == item.Place {
				moved.Place = stored.Place
				pw.entries.set(old, moved)
				to := pw.entries.packs.get(moved.Pack)
				to.Suspect = to.Suspect || (old.Refs == 0 && pw.entries.packs.get(old.Pack).Suspect)
			}
		})
	})
}

// inspect finds out which objects in unsound packs are damaged. Their frames no
// longer say, so it takes a pass through the index. It returns how many are sound.
func (pw *packWriter) inspect(ctx context.Context, packs ...*packFile) (sound int, _ error) {
	suspect := map[uint32]bool{}
	for _, p := range packs {
		suspect[p.Number] = true
	}
	lost := pw.entries.lostFrames(packs)
	buf := make([]byte, object.MaxSize+object.MaxHeaderSize)
	err := pw.index.Each(func(item index.Item) error {
		if !suspect[item.Pack] {
			return nil
		}
		r, err := pw.reader.readFrame(item, buf)
		if disk.IsBusy(err) {
			return err
		}
		if err == nil {
			_, err = r.Verify()
		}
		if damaged := err != nil; damaged != item.Damaged {
			pw.entries.setDamaged(item, damaged)
			pw.entriesChanged()
		}
		if err == nil {
			sound++
		} else if lost(item.Entry) {
			pw.entries.noteLostFrames()
		}
		return ctx.Err()
	})
	return sound, err
}
