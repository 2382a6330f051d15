package store

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
)

const (
	// A [Writer] writes once it has gathered writeSize bytes, or an object has
	// waited for writeDelay. Relays pass on only what has been written.
	writeSize  = 64 << 10
	writeDelay = 5 * time.Millisecond
)

// Put stores an object, or heals a damaged copy of it. The object is readable
// at once and durable after Sync. Until a sealed tree is committed or pinned
// with it, only a lease keeps it.
func (s *Store) Put(o object.Object) error {
	w := Writer{store: s}
	return cmp.Or(w.add(o), w.Flush())
}

// Mend is Put for an object that [Store.Damaged] lists. It may use the room that [Options.KeepFree] leaves to others,
// since it takes only what its lost copy had.
func (s *Store) Mend(o object.Object) error {
	w := Writer{store: s, mends: true}
	return cmp.Or(w.add(o), w.Flush())
}

// Writer puts a stream of objects with one write for many small ones. An object
// counts as put only once Flush has succeeded, though it is readable within
// moments. After a failure every call fails. It is safe for concurrent use.
//
// In a bulk load a stream's content stays together on the disk, so files should come whole and in order.
type Writer struct {
	store *Store
	mends bool // see [Store.Mend]

	mu sync.Mutex
	// A batch is nil while it has nothing to write. Only a bulk load has its nodes apart.
	content, nodes *batch
	lane           *lane // of the content in a bulk load, until Flush
	timer          *time.Timer
	err            error
}

// batch is the frames of one write.
type batch struct {
	pack.Frames
	objects []batchEntry
}

// batchEntry is an object in a batch, with what the index last said of it.
type batchEntry struct {
	index.Found
	frameLength, plainSize uint32
}

var batchPool = sync.Pool{New: func() any { return new(batch) }}

func (p *batch) add(r object.Record, crc uint32, found index.Found) {
	p.objects = append(p.objects, batchEntry{found, p.Add(r, crc), uint32(r.Size)})
}

func (p *batch) size() int {
	if p == nil {
		return 0
	}
	return len(p.Bytes)
}

func (p *batch) recycle() {
	p.Reset()
	p.objects = p.objects[:0]
	batchPool.Put(p)
}

// NewWriter returns a Writer, which must be flushed.
func (s *Store) NewWriter() *Writer { return &Writer{store: s} }

// Put copies an object for the next write.
func (w *Writer) Put(o object.Object) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = w.add(o)
	}
	switch gathered := w.content.size() + w.nodes.size(); {
	case w.err != nil, gathered == 0:
	case gathered >= writeSize:
		w.write()
	case w.timer == nil:
		w.timer = time.AfterFunc(writeDelay, func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.timer = nil
			w.write()
		})
	}
	return w.err
}

// Flush writes what has been gathered.
func (w *Writer) Flush() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer != nil {
		w.timer.Stop()
		w.timer = nil
	}
	w.write()
	if w.lane != nil {
		w.store.lanes.leave(w.lane)
		w.lane = nil
	}
	return w.err
}

func (w *Writer) add(o object.Object) error {
	found, err := w.store.lookupAndProtect(o.ID)
	if err != nil {
		return err
	}
	if readable(found.Entry) {
		return nil
	}
	if o.CRC == 0 { // as when this process has made or compressed it
		plain := object.BorrowBuffer()
		defer plain.Return()
		if o, err = o.VerifyToStore(plain[:]); err != nil {
			return err
		}
	}
	pending := &w.content
	if w.store.lanes.inBulk() && manifest.LooksLikeNode(o.Plain) {
		pending = &w.nodes
	}
	if *pending == nil {
		*pending = batchPool.Get().(*batch)
	}
	(*pending).add(o.Record, o.CRC, found)
	return nil
}

func (w *Writer) write() {
	lanes := &w.store.lanes
	if w.content != nil && w.lane == nil && lanes.inBulk() {
		w.lane = lanes.join()
	}
	w.writeTo(cmp.Or(w.lane, &lanes.small), w.content)
	w.writeTo(&lanes.nodes, w.nodes)
	w.content = nil
	w.nodes = nil
}

func (w *Writer) writeTo(l *lane, objects *batch) {
	if objects != nil {
		w.err = cmp.Or(w.err, w.store.writeBatch(l, objects, w.mends))
		objects.recycle()
	}
}

// writeBatch writes a batch of objects that were absent or damaged.
func (s *Store) writeBatch(l *lane, objects *batch, mends bool) error {
	if err := s.beginChange(); err != nil {
		return err
	}
	defer s.endChange()
	// A batch that only repairs damaged objects is let in even when the store is full.
	if slices.ContainsFunc(objects.objects, func(o batchEntry) bool { return !o.Exists() }) {
		size := int64(len(objects.Bytes))
		defer s.unwritten.Add(-size)
		if err := s.admit(s.unwritten.Add(size), mends); err != nil {
			return err
		}
	}
	s.lanes.unsynced.Add(int64(len(objects.Bytes)))
	l.Lock()
	defer l.Unlock()
	err := s.append(l, objects, func(old index.Item, stored index.Entry) {
		if !readable(old.Entry) {
			s.pointAt(old, stored)
		}
	})
	s.full.Store(s.noteRefusal(err))
	return err
}

// noteRefusal reports whether err is for want of room, and if so keeps it.
func (s *Store) noteRefusal(err error) bool {
	if !errors.Is(err, ErrFull) {
		return false
	}
	s.refusal.Store(new(err))
	return true
}

// WhyFull says why the last new object found no room, or returns nil if it did.
func (s *Store) WhyFull() error {
	if !s.full.Load() {
		return nil
	}
	return *s.refusal.Load()
}

// admit decides whether that many bytes of new objects may be written.
func (s *Store) admit(size int64, mends bool) error {
	err := s.checkpointIfDue()
	used := s.diskBytes() + s.unfinishedRuns() + s.catalog.Footprint() + max(s.reserve.Size(), s.reserveStep())
	if limit := units.Bytes(s.diskLimit.Load()); err == nil && limit > 0 && used+size > int64(limit) {
		err = fail.As(ErrFull, "the store has reached its disk limit of %v", limit)
	}
	if err == nil && !mends {
		err = s.checkKeepsFree(size)
	}
	if err == nil {
		err = wrapStep("reserve room for clean-up", s.fillReserve())
	}
	if s.noteRefusal(err) && !s.full.Swap(true) {
		s.wakeMaintenance()
	}
	return err
}
