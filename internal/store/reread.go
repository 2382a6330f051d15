package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
)

// Recheck finds out what the held trees still lack, after objects that [Store.Damaged]
// listed have been put. Maintain does the same.
func (rv *recoverer) Recheck(ctx context.Context) error {
	if err := errors.Join(rv.rebuildIfDamaged(), rv.counter.recount(ctx)); err != nil {
		return err
	}
	return rv.compactor.asCollector(func() error { return errors.Join(rv.counter.countHeld(ctx), rv.entries.relistDamage()) })
}

// Bad sectors are slow to fail. So [Store.Reread] stops once its failed reads have taken rereadBudget,
// and rests for rereadRest times as long as it took, up to maxRereadRest.
const (
	rereadBudget  = time.Second
	rereadRest    = 10
	maxRereadRest = 20 * time.Second
)

// Reread looks again on the disk for objects that [Store.Damaged] listed, in case it failed only for a
// while. It does nothing if it has been busy lately.
func (rv *recoverer) Reread(ctx context.Context, ids []object.ID) error {
	if !rv.rereading.TryLock() {
		return nil
	}
	defer rv.rereading.Unlock()
	began := time.Now()
	if began.Before(rv.nextReread) {
		return nil
	}
	defer func() { rv.nextReread = time.Now().Add(min(rereadRest*time.Since(began), maxRereadRest)) }()
	var wasted time.Duration
	for _, i := range rand.Perm(len(ids)) { // so that a bad sector hides no other object for good
		if ctx.Err() != nil {
			return ctx.Err()
		}
		asked := time.Now()
		if _, err := rv.reader.Get(ctx, ids[i]); err != nil { // it clears the flag of one that is sound
			wasted += time.Since(asked)
		}
		if wasted >= rereadBudget {
			break
		}
	}
	return rv.compactor.asCollector(rv.reread)
}

// reread indexes what has become readable in packs whose replay met bad sectors.
// The disk may have failed only for a moment, and they may have the only copy.
func (rv *recoverer) reread() error {
	rv.checkpoints.checkpointing.Lock() // so that none is deleted meanwhile
	defer rv.checkpoints.checkpointing.Unlock()
	for _, p := range rv.entries.packs.all() {
		rv.entries.mu.Lock()
		state := p.packState
		rv.entries.mu.Unlock()
		if !state.Unread {
			continue
		}
		var wanted map[object.ID]bool // nil for all
		if state.Withdrawn {          // the index also lacks what has been purged
			wanted = rv.lackedBlobs()
		}
		_, err := rv.reader.scan(p, func(item pack.Item) error {
			rv.entries.mu.Lock()
			defer rv.entries.mu.Unlock()
			found, err := rv.index.Get(item.ID)
			if err != nil {
				return err
			}
			if !found.Exists() && rv.entries.keptForRereading(p) && (wanted == nil || wanted[item.ID]) {
				rv.entries.pointAt(found.Item, index.Entry{Place: item.Place, Length: item.Length, Size: uint32(item.Size)})
				p.drained = false
			}
			return nil
		})
		if rv.index.Damaged() {
			return err
		}
		rv.entries.mu.Lock()
		p.Unread = p.Unread && err != nil
		rv.entries.mu.Unlock()
	}
	return nil
}

// lackedBlobs returns all that the held trees lack, or nil if a node that can't be read may hide more.
func (rv *recoverer) lackedBlobs() map[object.ID]bool {
	lacked := map[object.ID]bool{}
	unseen, err := rv.reader.walk(context.Background(), asNodes(rv.entries.uncounted()), func(c child) bool {
		if !c.Exists() {
			lacked[c.ID] = true
		}
		return !c.Sealed
	})
	if err != nil || len(unseen) > 0 {
		return nil
	}
	return lacked
}

// keptForRereading reports whether a pack's unread frames may be what a held tree lacks.
// The caller holds mu.
func (t *entryTable) keptForRereading(p *packFile) bool {
	return p.Unread && len(t.uncountedLocked()) > 0
}
