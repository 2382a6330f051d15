package patch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/delta"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

const (
	// slowRate is the bytes a second below which a mirror asks about slow patches.
	slowRate = 25e6 / 8
	// watchFor is how long a sync is watched to learn that. A fast link is mostly done by then.
	watchFor = 1500 * time.Millisecond
	// slowShare is about what a slow patch takes of the bytes that it replaces.
	slowShare = 10
	// idleBytes is more than a link carries in watchFor while it only waits.
	idleBytes = 2 << 10
)

// considerSlow watches a sync until ctx ends, and reports whether it has begun an attempt with slow patches.
// It goes by what arrives now, and not by an earlier measurement, so that a fast link never waits for one.
func (f *Follower) considerSlow(ctx context.Context, have, target uint64) bool {
	previous, after := f.lastSlow, have
	if previous != nil && previous.through >= target {
		return false
	}
	if previous != nil && previous.through > have && !previous.failed.Load() {
		after = previous.through
	} else {
		previous = nil
	}
	if have == 0 || target <= after || target-after > wire.MaxSlowPatches {
		return false
	}
	link := delta.Receiver{Rate: slowRate, Workers: min(delta.ApplyWorkers(), int(f.SlowMemory/delta.UsualSlowMemory))}
	for link.Rate >= slowRate {
		received, ok := f.watchLink(ctx)
		if !ok {
			return false
		}
		if received > idleBytes {
			link.Rate = max(float64(received)/watchFor.Seconds(), float64(f.pool.Rate()))
		}
	}
	chain, err := f.slow.await(ctx, errand{after, target, false})
	if err != nil {
		f.log.Debug("no slow patches", "version", target, "error", err)
		return false
	}
	var files []object.ID
	for _, p := range chain {
		files = append(files, p.Files...)
	}
	making, sooner := forecastSlow(link, chain)
	if !sooner || f.holdsAll(files) || !f.hasRoomFor(chain) {
		return false
	}
	a := newAttempt(after, target, link)
	a.replaces = func(file object.ID) bool { return slices.Contains(files, file) }
	f.lastSlow = a
	patience := min(link.TimeFor(replacedBy(chain))/2, 5*making+10*time.Second)
	f.start(a, func(ctx context.Context) error { return f.trySlow(ctx, a, previous, patience) })
	return true
}

// watchLink returns the bytes that arrive in watchFor, unless ctx ends.
func (f *Follower) watchLink(ctx context.Context) (received uint64, ok bool) {
	before := f.pool.Received()
	ok = delay.For(ctx, watchFor)
	return f.pool.Received() - before, ok
}

// forecastSlow returns how long the origin will take over a chain, and whether that is sooner than whole objects.
func forecastSlow(link delta.Receiver, chain bulletin.PatchNotes) (making time.Duration, sooner bool) {
	var rest time.Duration
	for _, p := range chain {
		toMake, toApply := p.Forecast()
		size := p.Size
		if p.Pending {
			size = p.Replaces / slowShare
		}
		making += toMake
		rest += link.TimeFor(size) + toApply/time.Duration(max(min(link.Workers, len(p.Files)), 1))
	}
	return making, making+rest < link.TimeFor(replacedBy(chain))
}

// trySlow has an attempt's slow patches made, and applies them. Waiting costs nothing while the
// link has other work, so patience counts only the time that it is idle.
func (f *Follower) trySlow(ctx context.Context, a, previous *attempt, patience time.Duration) error {
	waiting, stop := context.WithCancelCause(ctx)
	f.running.Go(func() {
		for idle := time.Duration(0); idle < patience; {
			received, ok := f.watchLink(waiting)
			if !ok {
				return
			}
			if received <= idleBytes {
				idle += watchFor
			}
		}
		stop(fmt.Errorf("the link has waited %v for it", patience.Round(time.Second)))
	})
	chain, err := f.slow.await(waiting, errand{a.after, a.through, true})
	stop(err)
	if err != nil {
		return context.Cause(waiting)
	}
	if previous != nil { // it is rebuilding this one's bases
		<-previous.over
	}
	for _, p := range chain {
		if p.Tree.IsZero() {
			continue
		}
		if _, err := f.apply(ctx, p.Patch); err != nil {
			return err
		}
	}
	return nil
}

// runSlow runs a mirror's errand. It begins with the source that gave the last notes, which had them
// before this mirror did, so that no ring of mirrors waits for each other.
func (f *Follower) runSlow(ctx context.Context, e errand) error {
	err := errors.New("there is no source")
	for _, source := range f.sourcesToAsk(f.slowSource.Load()) {
		var chain bulletin.PatchNotes
		if chain, err = f.askForSlow(ctx, source, e); err != nil {
			continue
		}
		f.slowSource.Store(source)
		if !e.forPatches {
			return nil
		}
		return f.withLease(func() error { return f.fetchSlow(ctx, chain) })
	}
	return err
}

// askForSlow learns an errand's notes from one source, which holds the patches if it is for those.
func (f *Follower) askForSlow(ctx context.Context, source *wire.Client, e errand) (chain bulletin.PatchNotes, _ error) {
	query := wire.PatchQuery{After: e.after, Through: e.through}
	if e.forPatches {
		query.Wait = wire.MaxWait
	}
	reply, err := source.SlowPatches(ctx, query)
	for err == nil && len(reply.Notes) == 0 && e.forPatches && delay.For(ctx, hedgeAfter) {
		reply, err = source.SlowPatches(ctx, query)
	}
	if err != nil {
		return nil, err
	}
	for i, note := range reply.Notes {
		p, err := f.slow.learn(note)
		if err != nil {
			return nil, err
		}
		if p.Version != e.after+1+uint64(i) || p.Pending && e.forPatches {
			break
		}
		chain = append(chain, p)
	}
	if uint64(len(chain)) != e.through-e.after {
		return nil, fmt.Errorf("%s left out a slow patch", source)
	}
	return chain, nil
}

func (f *Follower) fetchSlow(ctx context.Context, chain bulletin.PatchNotes) error {
	for _, p := range chain {
		if f.slow.isSettled(p) {
			continue
		}
		if err := transfer.Sync(ctx, f.store, f.pool, p.Tree, transfer.SyncOptions{}); err != nil {
			return err
		}
		if err := f.keep(p); err != nil {
			return err
		}
	}
	return nil
}
