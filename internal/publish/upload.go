package publish

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/workcopy"
)

// A batch goes once it is this large. With one filling and one in flight for
// each of 32 workers, and their compressed copies, that is about 200 MB.
const (
	batchBytes   = 2 << 20
	batchObjects = 2048
)

// An uploader sends the objects that the origin lacks, each once. It remembers
// only those in flight: for the rest, the origin's answer is the memory.
type uploader struct {
	ctx    context.Context
	work   *errgroup.Group
	origin Origin
	begin  func() (control.Ticket, error)
	sent   *atomic.Uint64
	slots  chan struct{} // one for each batch in flight

	mu       sync.Mutex
	lanes    []*lane
	inFlight map[object.ID]struct{}
}

// newUploader returns an uploader whose work is done when work.Wait returns.
func newUploader(ctx context.Context, work *errgroup.Group, origin Origin, begin func() (control.Ticket, error), sent *atomic.Uint64) *uploader {
	return &uploader{
		ctx: ctx, work: work, origin: origin, begin: begin, sent: sent,
		slots:    make(chan struct{}, workcopy.Workers()),
		inFlight: map[object.ID]struct{}{},
	}
}

// A lane is one goroutine's open batch. Keeping lanes apart keeps the files of
// a directory together in the origin's packs.
type lane struct {
	*uploader
	objects []object.Object
	bytes   int
}

func (u *uploader) newLane() putFunc {
	u.mu.Lock()
	defer u.mu.Unlock()
	l := &lane{uploader: u}
	u.lanes = append(u.lanes, l)
	return l.put
}

func (l *lane) put(o object.Object) error {
	l.objects, l.bytes = append(l.objects, o), l.bytes+o.Size
	if l.bytes < batchBytes && len(l.objects) < batchObjects {
		return nil
	}
	return l.dispatch()
}

// flush starts what is left in the lanes, which must be idle, in few batches.
func (u *uploader) flush() error {
	last := &lane{uploader: u}
	for _, l := range u.lanes {
		for _, o := range l.objects {
			if err := last.put(o); err != nil {
				return err
			}
		}
		l.objects = nil
	}
	return last.dispatch()
}

func (l *lane) dispatch() error {
	batch := l.objects
	l.objects, l.bytes = nil, 0
	select {
	case l.slots <- struct{}{}:
	case <-l.ctx.Done():
		return context.Cause(l.ctx)
	}
	l.work.Go(func() error {
		defer func() { <-l.slots }()
		return l.send(batch)
	})
	return nil
}

func (u *uploader) send(batch []object.Object) error {
	batch, ids := u.claim(batch)
	defer u.release(ids)
	ticket, err := u.begin()
	if err != nil || len(ids) == 0 {
		return err
	}
	missing, err := u.origin.Missing(u.ctx, ticket.ID, ids)
	if err != nil || len(missing) == 0 {
		return err
	}
	records, size := make([]object.Record, 0, len(missing)), 0
	for _, o := range batch { // which is in the same order
		if len(records) < len(missing) && o.ID == missing[len(records)] {
			o = o.Compress()
			records, size = append(records, o.Record), size+len(o.Data)
		}
	}
	err = u.origin.Upload(u.ctx, ticket.ID, records)
	u.sent.Add(uint64(size))
	return err
}

// claim drops the objects that some batch, this one included, is already sending.
func (u *uploader) claim(batch []object.Object) ([]object.Object, []object.ID) {
	ids := make([]object.ID, 0, len(batch))
	u.mu.Lock()
	defer u.mu.Unlock()
	batch = slices.DeleteFunc(batch, func(o object.Object) bool {
		_, taken := u.inFlight[o.ID]
		if !taken {
			u.inFlight[o.ID], ids = struct{}{}, append(ids, o.ID)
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
