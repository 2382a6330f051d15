package store

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/object"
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
	return cmp.Or(w.gather(o), w.Flush())
}

// Writer puts a stream of objects with one write for many small ones. An object
// counts as put only once Flush has succeeded, though it is readable within
// moments. After a failure every call fails. It is safe for concurrent use.
type Writer struct {
	store *Store

	mu     sync.Mutex
	parcel *parcel // nil while there is nothing to write
	timer  *time.Timer
	err    error
}

// parcel is the frames of one write.
type parcel struct {
	pack.Frames
	objects []parcelled
}

// parcelled is an object in a parcel, with what the index last said of it.
type parcelled struct {
	index.Found
	frameLength, plainSize uint32
}

var parcels = sync.Pool{New: func() any { return new(parcel) }}

func (p *parcel) add(r object.Record, found index.Found) {
	p.objects = append(p.objects, parcelled{found, p.Add(r), uint32(r.Size)})
}

func (p *parcel) recycle() {
	p.Reset()
	p.objects = p.objects[:0]
	parcels.Put(p)
}

// NewWriter returns a Writer, which must be flushed.
func (s *Store) NewWriter() *Writer { return &Writer{store: s} }

// Put copies an object for the next write.
func (w *Writer) Put(o object.Object) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = w.gather(o)
	}
	switch {
	case w.err != nil || w.parcel == nil:
	case len(w.parcel.Bytes) >= writeSize:
		w.write()
	case w.timer == nil:
		w.timer = time.AfterFunc(writeDelay, func() { _ = w.Flush() }) // the error stays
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
	if w.parcel != nil {
		w.write()
	}
	return w.err
}

func (w *Writer) gather(o object.Object) error {
	found, err := w.store.rely(o.ID)
	if err != nil || readable(found.Entry) {
		return err
	}
	if w.parcel == nil {
		w.parcel = parcels.Get().(*parcel)
	}
	w.parcel.add(o.Record, found)
	return nil
}

func (w *Writer) write() {
	w.err = cmp.Or(w.err, w.store.take(w.parcel))
	w.parcel.recycle()
	w.parcel = nil
}

// take writes a parcel of objects that were absent or damaged.
func (s *Store) take(objects *parcel) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	// Healing goes on whatever else is stuck.
	if slices.ContainsFunc(objects.objects, func(o parcelled) bool { return !o.Exists() }) {
		if err := s.admit(len(objects.Bytes)); err != nil {
			return err
		}
	}
	s.unsyncedIntake.Add(int64(len(objects.Bytes)))
	l := s.lockIntake()
	defer l.Unlock()
	err := s.append(l, objects, func(old index.Item, stored index.Entry) {
		if !readable(old.Entry) {
			s.adopt(old, stored)
		}
	})
	s.starved.Store(errors.Is(err, ErrFull))
	return err
}
