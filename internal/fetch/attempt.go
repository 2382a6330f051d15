package fetch

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/object"
)

var (
	errIdle     = errors.New("stopped sending")
	errOutrun   = errors.New("another source was faster")
	errCutShort = errors.New("ended its answer early")
)

// attempt is one request to one source.
type attempt struct {
	meter
	member  *member
	relayed int64 // the pool's count at its start
	sharing bool  // a backup, asked only for what it holds
	started time.Time
	cancel  context.CancelCauseFunc

	delivered  atomic.Int64 // objects that it was first to bring
	unanswered atomic.Int64
	whole      atomic.Uint64             // moved, at the end of its last object
	next       atomic.Pointer[object.ID] // the first that it still owes, or nil

	// Set by the request's goroutine, and read once it has ended.
	refused   map[object.ID]error
	err       error // the source's failure
	callerErr error // from the job's callback

	// Kept by the job's loop.
	seen      reading   // at the start of the window
	lastMoved time.Time // to within a window
	beaten    bool
	// toBeat is the pool's rate at the time that a rival was called in.
	toBeat float64
}

// start asks m for ids.
func (j *job) start(ctx context.Context, m *member, ids []object.ID, sharing bool) {
	ctx, cancel := context.WithCancelCause(ctx)
	now := time.Now()
	a := &attempt{meter: meter{pool: j.pool, relay: !m.lastResort}, member: m, sharing: sharing, relayed: j.pool.relayed.Load(), started: now, lastMoved: now, cancel: cancel, refused: map[object.ID]error{}}
	j.rescued = j.rescued || m.lastResort && j.wait > 0 && j.parched()
	a.unanswered.Store(int64(len(ids)))
	a.owe(ids)
	j.running = append(j.running, a)
	j.openWindow()
	go func() {
		a.err = a.request(a.attach(ctx, j.wait > 0), j, ids)
		if a.err != nil && ctx.Err() != nil && !errors.Is(a.err, fail.ErrCorrupt) {
			a.err = context.Cause(ctx)
		}
		cancel(nil)
		j.ended <- a
	}()
}

func (a *attempt) request(ctx context.Context, j *job, ids []object.ID) error {
	asked := make(map[object.ID]bool, len(ids))
	for _, id := range ids {
		asked[id] = true
	}
	wait, owed := j.wait, ids
	if a.sharing {
		wait = sharingWait
		defer j.pool.release(a)
	}
	err := a.member.Objects(ctx, ids, wait, func(r object.Record) error {
		if !asked[r.ID] {
			return fail.As(fail.ErrCorrupt, "sent object %s unasked", r.ID)
		}
		delete(asked, r.ID)
		a.unanswered.Add(-1)
		for len(owed) > 0 && !asked[owed[0]] {
			owed = owed[1:]
		}
		a.owe(owed)
		if !a.byByte.Load() {
			a.add(len(r.ID) + len(r.Data))
		}
		a.whole.Store(a.moved.Load())
		return a.hold(func() error { return a.receive(j, r) })
	})
	if err == nil && len(asked) > 0 {
		return errCutShort
	}
	return err
}

// owe notes what is on its way, since sources mostly answer in order.
func (a *attempt) owe(ids []object.ID) {
	if len(ids) == 0 {
		a.next.Store(nil)
	} else {
		a.next.Store(&ids[0])
	}
}

func (a *attempt) receive(j *job, r object.Record) error {
	if r.Codec == object.Missing {
		a.credit(-object.MaxHeaderSize)
		a.refused[r.ID] = errLacks
		// One that refuses without waiting as it was asked to is not asked again.
		if a.sharing || j.wait > 0 && !a.member.origin && time.Since(a.started) > j.wait/2 {
			a.refused[r.ID] = errNotYet
		}
		return nil
	}
	var plain []byte
	if r.Codec != object.Raw {
		buffer := object.BorrowBuffer()
		defer buffer.Return()
		plain = buffer[:]
	}
	o, err := r.VerifyInto(plain)
	if err != nil {
		a.refused[r.ID] = err
		return err
	}
	if j.claim(o.ID) {
		a.delivered.Add(1)
		a.callerErr = j.each(o)
	}
	return a.callerErr
}
