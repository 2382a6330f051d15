package publish

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// With a batch filling for each of 32 workers, these come to 128 MiB.
const (
	batchBytes   = 2 << 20
	batchObjects = 2048
	// batchesInFlight follows the round trip, not the cores: a routine publish waits for no slot.
	batchesInFlight = 32
	// An upload of up to unaskedBytes in all is sent without asking what the origin has, which saves a round trip.
	unaskedBytes = 32 << 10
)

// An uploader sends the objects that the origin lacks, each once. It tracks only the objects in
// flight. For all others it asks the origin, so its memory doesn't grow with the publish.
type uploader struct {
	ctx        context.Context
	hintCtx    context.Context // for leaf hints, which nothing waits for and so may outlast work
	work       *errgroup.Group
	origin     Receiver
	begin      func() (control.Ticket, error)
	sent       *atomic.Uint64
	dispatched atomic.Bool
	flushed    atomic.Bool
	asker      asker
	slots      chan struct{} // one for each batch in flight
	onSlow     func(control.Ticket)

	resender *resender
	bases    *baseCache
	opaque   *opaqueIndexes
	patching sync.Mutex // one patch is made at a time, which bounds the memory

	// Free lists, with room for all that the batchers and slots can hold.
	batches     chan *batch
	compressors chan *object.Compressor

	mu       sync.Mutex
	batchers []*batcher
	inFlight map[object.ID]struct{}
}

// newUploader returns an uploader whose work is done when work.Wait returns.
func (p *Publisher) newUploader(ctx, hintCtx context.Context, work *errgroup.Group, begin func() (control.Ticket, error)) *uploader {
	return &uploader{
		ctx: ctx, hintCtx: hintCtx, work: work, origin: p.Origin, begin: begin, sent: &p.Progress.sent, onSlow: p.hintAtStages, bases: p.bases, opaque: p.opaque, resender: &p.resender,
		slots:       make(chan struct{}, batchesInFlight),
		batches:     make(chan *batch, workcopy.Workers()+batchesInFlight),
		compressors: make(chan *object.Compressor, batchesInFlight),
		inFlight:    map[object.ID]struct{}{},
	}
}

// A batch is objects in memory of its own, and the leaves among them.
type batch struct {
	memory  []byte
	objects []object.Object
	leaves  []control.Leaf
	unasked bool
	kept    bool // by the resender
}

// reuse takes a spare, or else a zero value. A [sync.Pool] would make one for each
// core that asks, and a small publish would spend a third of its CPU on new pages.
func reuse[T any](spares chan *T) *T {
	select {
	case spare := <-spares:
		return spare
	default:
		return new(T)
	}
}

// A batcher is one goroutine's [manifest.Sink], which gathers objects into batches. With one
// for each goroutine, the files of a directory stay together in the origin's packs.
type batcher struct {
	*uploader
	open   *batch    // nil if it would be empty
	before object.ID // of the next leaf
}

func (u *uploader) newBatcher() manifest.Sink {
	u.mu.Lock()
	defer u.mu.Unlock()
	l := &batcher{uploader: u}
	u.batchers = append(u.batchers, l)
	return l
}

func (l *batcher) Put(o object.Object) error {
	if l.open != nil && (len(l.open.memory)+o.Size > batchBytes || len(l.open.objects) == batchObjects) {
		if err := l.dispatch(); err != nil {
			return err
		}
	}
	if l.open == nil {
		b := reuse(l.batches)
		if b.memory == nil {
			b.memory = make([]byte, 0, batchBytes)
		}
		l.open = &batch{memory: b.memory[:0], objects: b.objects[:0]}
	}
	b := l.open
	b.memory = append(b.memory, o.Plain...)
	o.Plain = b.memory[len(b.memory)-o.Size:]
	o.Data = o.Plain
	b.objects = append(b.objects, o)
	return nil
}

// Leaf notes a leaf of a large file's chunk list. The origin is told of it with the
// batch, so that it can check the file's hash while the rest is uploaded.
func (l *batcher) Leaf(id object.ID, firstOfFile bool) {
	leaf := control.Leaf{ID: id}
	if !firstOfFile {
		leaf.Before = l.before
	}
	l.open.leaves = append(l.open.leaves, leaf)
	l.before = leaf.Through()
}

// flush merges what is left in the batchers, which must be idle, and starts sending it. It
// drops their leaf hints, since the request itself is about to follow.
func (u *uploader) flush() error {
	u.flushed.Store(true)
	var last *batcher
	for _, l := range u.batchers {
		switch {
		case l.open == nil:
		case last == nil:
			last = l
			l.open.leaves = nil
		default:
			for _, o := range l.open.objects {
				if err := last.Put(o); err != nil {
					return err
				}
			}
		}
	}
	if last == nil {
		return nil
	}
	last.open.unasked = !u.dispatched.Load() && len(last.open.memory) <= unaskedBytes
	return last.dispatch()
}

// dispatch sends the open batch in the background, once there is a slot for it.
func (l *batcher) dispatch() error {
	if err := send(l.ctx, l.slots, struct{}{}); err != nil {
		return err
	}
	b := l.open
	l.open = nil
	l.dispatched.Store(true)
	l.work.Go(func() error {
		defer func() { <-l.slots }()
		ticket, err := l.send(b)
		if err != nil {
			return err
		}
		// From afar, a late hint would take the one open connection just as the request needs it.
		if leaves := b.leaves; len(leaves) > 0 && (!l.flushed.Load() || !l.asker.isFar()) {
			go func() { _ = l.origin.HintLeaves(l.hintCtx, ticket.ID, leaves) }() // failing does no harm
		}
		if !b.kept {
			l.batches <- b
		}
		return nil
	})
	return nil
}

// send asks the origin which of a batch's objects it lacks, and uploads those.
func (u *uploader) send(b *batch) (control.Ticket, error) {
	batch, ids := u.dropDuplicates(b.objects)
	defer u.release(ids)
	if len(ids) == 0 {
		return u.begin()
	}
	call, missing := u.origin.Upload, ids
	if !b.unasked {
		var err error
		if missing, err = u.missing(ids, len(b.memory)); err != nil {
			return control.Ticket{}, err
		}
		call = u.origin.UploadInAnyOrder
	}
	ticket, err := u.begin()
	if err != nil || len(missing) == 0 {
		return ticket, err
	}
	records := u.compress(batch, missing)
	b.kept = u.resender.keep(records)
	return ticket, u.uploadBy(call, ticket.ID, records)
}

// upload sends records in their order.
func (u *uploader) upload(request string, records []object.Record) error {
	return u.uploadBy(u.origin.Upload, request, records)
}

func (u *uploader) uploadBy(call func(context.Context, string, []object.Record) error, request string, records []object.Record) error {
	size := object.DataSize(records)
	ended := u.bases.timeUpload()
	err := call(u.ctx, request, records)
	ended(size)
	if sent := u.sent.Add(uint64(size)); sent >= slowPublishBytes && sent-uint64(size) < slowPublishBytes {
		ticket, _ := u.begin() // the request came from it
		u.onSlow(ticket)
	}
	u.opaque.count(records)
	return err
}

// compress returns the wanted objects, which are in the batch's order. It
// writes over their plain bytes.
func (u *uploader) compress(batch []object.Object, wanted []object.ID) (records []object.Record) {
	c := reuse(u.compressors)
	defer func() { u.compressors <- c }()
	records = make([]object.Record, 0, len(wanted))
	for _, o := range batch {
		if len(records) < len(wanted) && o.ID == wanted[len(records)] {
			record := c.Compress(o).Record
			record.Data = o.Plain[:copy(o.Plain, record.Data)]
			records = append(records, record)
		}
	}
	return records
}

// dropDuplicates drops the objects that some batch, this one included, is already sending.
func (u *uploader) dropDuplicates(batch []object.Object) ([]object.Object, []object.ID) {
	ids := make([]object.ID, 0, len(batch))
	u.mu.Lock()
	defer u.mu.Unlock()
	batch = slices.DeleteFunc(batch, func(o object.Object) bool {
		_, taken := u.inFlight[o.ID]
		if !taken {
			u.inFlight[o.ID] = struct{}{}
			ids = append(ids, o.ID)
		}
		return taken
	})
	return batch, ids
}

func (u *uploader) release(ids []object.ID) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, id := range ids {
		delete(u.inFlight, id)
	}
}
