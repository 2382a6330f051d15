package session

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/hedge"
)

// A new TCP connection carries firstFlight bytes in its first round trip, and
// twice as many in each after. So small transfers are spread over several
// connections, whose flights add up.
const (
	firstFlight = 14 << 10
	maxConns    = 8
	// pathBytes is about what a lookup brings for a path in a large tree.
	pathBytes = 6 << 10
	// manyPaths take so many flights on one connection that more are worth a round trip to open.
	manyPaths = 64
)

// connsFor says over how many connections to ask for some bytes, when so many are open.
func connsFor(bytes, open int) int {
	return max(1, min((bytes+firstFlight-1)/firstFlight, open))
}

// lookupCall is a lookup under way at one server. What it brings is checked against
// its hash and put in memory, where only a verified root can lead to it.
type lookupCall struct {
	server  *wire.Client
	into    *memory
	conns   int
	cancel  context.CancelFunc
	started time.Time

	moved atomic.Int64
	done  chan struct{}
	err   error // set once done
}

// startLookup starts a lookup. Each connection gets neighbouring paths, which share nodes.
func (r *Reader) startLookup(ctx context.Context, c *wire.Client, into *memory, l wire.Lookup, conns int) *lookupCall {
	ctx, cancel := context.WithCancel(ctx)
	paths := slices.Compact(slices.SortedFunc(slices.Values(l.Paths), manifest.ComparePaths))
	q := &lookupCall{server: c, into: into, conns: min(conns, len(paths)), cancel: cancel, started: time.Now(), done: make(chan struct{})}
	var group errgroup.Group
	for i := range q.conns {
		part := l
		part.Progress = q
		part.Paths = paths[i*len(paths)/q.conns : (i+1)*len(paths)/q.conns]
		for _, path := range part.Paths {
			part.Have = append(part.Have, r.cachedList(path)...)
		}
		part.Have = append(part.Have, into.trace(ctx, l.Tree, part.Paths).passed...)
		group.Go(func() error { return c.Lookup(ctx, part, q.receive) })
	}
	go func() {
		defer close(q.done)
		defer cancel()
		q.err = group.Wait()
	}()
	return q
}

// startEarlyLookup looks paths up in a version whose root hasn't come yet, or with
// version 0 in the newest, at the server that will be asked for it first. The
// connections open beside that request's, so they cost no round trip.
func (r *Reader) startEarlyLookup(ctx context.Context, c *wire.Client, version uint64, paths []string) *lookupCall {
	into := r.shared
	if into == nil {
		into = newMemory()
	}
	paths = paths[:min(len(paths), maxExpected)]
	return r.startLookup(ctx, c, into, wire.Lookup{Version: version, Depth: wire.Content, Paths: paths}, connsFor(len(paths)*pathBytes, maxConns))
}

// cancelIf ends an early lookup whose session failed to open.
func (q *lookupCall) cancelIf(failed *error) {
	if *failed != nil {
		q.cancel()
	}
}

// Write counts a reply's bytes.
func (q *lookupCall) Write(p []byte) (int, error) {
	q.moved.Add(int64(len(p)))
	return len(p), nil
}

func (q *lookupCall) receive(record object.Record) error {
	o, err := record.Verify()
	if err == nil {
		q.into.recent.add(o)
	}
	return err
}

// await returns how the lookup ended. It gives up with errSilent on a server
// that brings less than a flight in a spell of patience, or goes on for long.
// What came by then is kept.
func (q *lookupCall) await(ctx context.Context, patience time.Duration) error {
	defer q.cancel()
	spell := time.NewTicker(patience)
	defer spell.Stop()
	for overdue := time.After(hedge.Timeout); ; {
		select {
		case <-q.done:
			return q.err
		case <-ctx.Done():
			return ctx.Err()
		case <-overdue:
			return hedge.ErrSilent
		case <-spell.C:
			if q.moved.Swap(0) < firstFlight {
				return hedge.ErrSilent
			}
		}
	}
}
