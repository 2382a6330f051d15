package mirror

import (
	"context"
	"errors"
	"math"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// A full mirror frees room in one order: patches, stages, an unfinished tag, and whatever the
// target doesn't need. The target itself gives way only to a repair. No retained version is ever freed.

// freeSpares lets go of all that neither a version nor the target needs.
func (m *Mirror) freeSpares(ctx context.Context) {
	err := m.patches.SweepBelow(math.MaxUint64)
	if m.stager.holdsAny() {
		m.stager.evict(ctx)
	}
	if m.config.Once { // a running tagKeeper sees the shortage for itself
		err = errors.Join(err, findLease(m.store, tagLeasePrefix).release())
	}
	if err != nil {
		m.health.report(cleanUp, err)
	}
}

// makeRoom lets the collector have whatever the lease holds that the target doesn't need.
func (f *follower) makeRoom(ctx context.Context) error {
	if err := f.lease.endKeepAll(); err != nil {
		return err
	}
	// A scan would stop at the first node that doesn't fit, which for a new target is the top one.
	return f.lease.renew(func() error { return f.walk(ctx, f.job.target.Tree, f.protect) })
}

// protect puts an object under the open leases, and reports whether those beneath it need the same.
func (m *Mirror) protect(ref manifest.Ref) bool {
	whole, _ := m.store.Whole(ref.ID) // which protects it even if a checkpoint then fails
	return !whole
}

// protectHeld puts what the store has of some trees under the open leases. It needs no source.
func (m *Mirror) protectHeld(ctx context.Context, trees []object.ID) error {
	for _, tree := range trees {
		if err := m.walkWith(ctx, fetchNothing, tree, m.protect); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func fetchNothing(context.Context, []object.ID, func(object.Object) error) error { return nil }

// A repairSource is the mirror's pool, and calls for room when a repair finds none.
type repairSource struct{ *Mirror }

func (r repairSource) Stream(ctx context.Context, b fetch.Batch, each func(object.Object) error) error {
	err := r.sources.pool.Stream(ctx, b, each)
	if errors.Is(err, store.ErrFull) {
		r.freeSpares(ctx)
		select {
		case r.repairStarved <- struct{}{}:
		default:
		}
	}
	return err
}

// yieldToRepair repairs the store, and gives up what has been fetched of the target if that takes the room.
func (m *Mirror) yieldToRepair(ctx context.Context) {
	if err := transfer.RepairAll(ctx, m.store, m.sources.pool, m.log); !errors.Is(err, store.ErrFull) {
		return
	}
	m.log.Warn("giving up what has been fetched of the next version, to make room for a repair")
	m.health.report(cleanUp, errors.Join(m.lease.abandon(), m.store.Collect(ctx)))
	_ = transfer.RepairAll(ctx, m.store, m.sources.pool, m.log) // before the target takes the room again; what is left stays listed
}
