package replication

import (
	"context"
	"errors"
	"io"
	"iter"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/lease"
	"github.com/harborline/slipway/internal/origin/priority"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
)

// An Inbox stores what a leader pushes.
type Inbox struct {
	Store    *store.Store
	Leases   *lease.Table
	Priority *priority.Gate // paused by the requests for what is pushed, since only they tell a version's from a stage's

	calls    atomic.Int64  // open now
	received atomic.Uint64 // bytes of objects
}

// Receive answers a [PushCall].
func (in *Inbox) Receive(_ context.Context, _ control.Caller, records iter.Seq2[object.Record, error]) error {
	in.calls.Add(1)
	defer in.calls.Add(-1)
	next, stop := iter.Pull2(records)
	defer stop()
	for {
		if err := in.receiveBatch(next); err != nil {
			return err
		}
	}
}

// ReceiveBulk takes a blob of a [BulkCall].
func (in *Inbox) ReceiveBulk(_ context.Context, _ control.Caller, _ string, records iter.Seq2[object.Record, error]) error {
	next, stop := iter.Pull2(records)
	defer stop()
	if err := in.receiveBatch(next); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// receiveBatch passes over a failure to store, which the fetch will meet again.
func (in *Inbox) receiveBatch(next func() (object.Record, error, bool)) error {
	release := in.Leases.UseOnce()
	life := time.Duration(0)
	defer func() { time.AfterFunc(life, release) }()
	w := in.Store.NewWriter()
	defer func() { _ = w.Flush() }()
	for {
		record, err, more := next()
		switch {
		case !more:
			return io.EOF
		case err != nil:
			return err
		case record.Codec == object.Missing:
			return nil
		}
		verified, err := record.VerifyToStore(nil)
		if err != nil {
			return err
		}
		_ = w.Put(verified)
		in.received.Add(uint64(len(record.Data)))
		life = batchLife
	}
}

// Received returns the bytes of all the objects so far.
func (in *Inbox) Received() uint64 { return in.received.Load() }

// Await gives pushed objects time to arrive, up to a limit. It gives up if none at all comes for a quarter of that.
func (in *Inbox) Await(ctx context.Context, limit time.Duration, ids ...object.ID) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for len(ids) > 0 && in.calls.Load() > 0 && ctx.Err() == nil {
		before := in.received.Load()
		gap, cancel := context.WithTimeout(ctx, limit/4)
		err := in.Store.Await(gap, ids[0])
		cancel()
		if err == nil {
			ids = ids[1:]
		} else if in.received.Load() == before {
			return
		}
	}
}

// AwaitTree is Await for a tree's top, and then briefly for the rest, which lanes may bring in any order.
func (in *Inbox) AwaitTree(ctx context.Context, limit time.Duration, tree object.ID) {
	in.Await(ctx, limit, tree)
	if in.calls.Load() == 0 || !in.Store.Holds(tree) {
		return
	}
	briefly, cancel := context.WithTimeout(ctx, limit/4)
	defer cancel()
	var awaited object.ID
	for briefly.Err() == nil {
		missing, lacks := errors.AsType[*store.MissingError](in.Store.Seal(ctx, tree))
		if !lacks || missing.IDs[0] == awaited {
			return
		}
		awaited = missing.IDs[0]
		_ = in.Store.Await(briefly, awaited) // the next look tells
	}
}
