package publish

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// An asker joins the questions of all the batches that are ready before the ticket is.
// One call each would need as many new connections, which costs two round trips. The zero value is ready.
type asker struct {
	mu     sync.Mutex
	ids    []object.ID
	bytes  int
	closed bool

	answered chan struct{} // made by the first to join, which asks
	lacked   map[object.ID]bool
	err      error
	took     atomic.Int64
}

// join reports whether some objects are now part of the first question, and whether they are its first.
func (a *asker) join(ids []object.ID, bytes int) (joined, first bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed || len(a.ids)+len(ids) > control.MaxIDs {
		return false, false
	}
	if first = a.answered == nil; first {
		a.answered = make(chan struct{})
	}
	a.ids = append(a.ids, ids...)
	a.bytes += bytes
	return true, first
}

func (a *asker) close() (_ []object.ID, bytes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.closed = true
	return a.ids, a.bytes
}

// isFar reports whether the first answer took as long as a far leader's would.
func (a *asker) isFar() bool { return time.Duration(a.took.Load()) >= control.Far }

// missing returns those of some objects that the origin lacks, in their order.
func (u *uploader) missing(ids []object.ID, bytes int) ([]object.ID, error) {
	a := &u.asker
	joined, first := a.join(ids, bytes)
	if first {
		a.err = u.askFirstQuestion()
		close(a.answered)
	}
	if joined {
		<-a.answered
		return slices.DeleteFunc(slices.Clone(ids), func(id object.ID) bool { return !a.lacked[id] }), a.err
	}
	ticket, err := u.begin()
	if err != nil {
		return nil, err
	}
	return u.origin.Missing(u.ctx, ticket.ID, ids)
}

func (u *uploader) askFirstQuestion() error {
	a := &u.asker
	ticket, err := u.begin()
	ids, bytes := a.close()
	if err != nil {
		return err
	}
	if !u.bases.keeping { // the link is not known to be slow
		u.origin.ExpectUpload(ticket.ID, bytes)
	}
	began := time.Now()
	missing, err := u.origin.Missing(u.ctx, ticket.ID, ids)
	a.took.Store(int64(time.Since(began)))
	a.lacked = map[object.ID]bool{}
	for _, id := range missing {
		a.lacked[id] = true
	}
	return err
}
