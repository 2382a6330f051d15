package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/store/index"
)

const (
	// Dead bytes may reach this share of the live ones before packs are rewritten,
	// or the smaller share when the store is full.
	deadShare         = 0.10
	deadShareWhenFull = 0.01
	// maxSmallPacks bounds the short packs that restarts leave behind.
	maxSmallPacks = 32
)

// The compactor keeps dead bytes within a share of the live ones.
type compactor struct {
	gate        *changeGate
	entries     *entryTable
	space       *diskSpace
	writer      *packWriter
	checkpoints *checkpointer
	minPack     int64

	collecting sync.Mutex // held by whoever frees or moves objects
}

// compact copies the live objects out of the emptiest packs, and deletes those packs.
func (cm *compactor) compact(ctx context.Context) error {
	full := cm.space.full.Load()
	var states []packState
	cm.entries.mu.Lock()
	for _, p := range cm.entries.packs.all() {
		if !p.drained || p.Objects == 0 {
			states = append(states, p.packState)
		}
	}
	cm.entries.mu.Unlock()
	var moved int64
	for _, victim := range chooseVictims(states, full, cm.minPack/2) {
		// Give space back before taking more: the reserve is one pack's worth.
		if victim.Live > 0 && (full || moved+victim.Live > cm.space.packSize() || victim.Live > cm.space.roomUnderLimit()) {
			if err := errors.Join(cm.checkpoints.removeDead(), cm.space.makeRoomUnderLimit(victim.Live)); err != nil {
				return err
			}
			moved = 0
		}
		p := cm.entries.packs.get(victim.Number)
		if p == nil {
			continue
		}
		_, err := cm.writer.evacuate(ctx, p)
		if errors.Is(err, ErrFull) && cm.checkpoints.removeDead() == nil {
			_, err = cm.writer.evacuate(ctx, p)
		}
		if err != nil {
			return errors.Join(wrapStep("compact", err), cm.checkpoints.removeDead())
		}
		moved += victim.Live
	}
	return cm.checkpoints.removeDead()
}

// chooseVictims returns the packs to rewrite, cheapest first: the dead and the
// flawed, enough of the emptiest to bring dead bytes within a share of the live
// ones, and the small ones if they are many.
func chooseVictims(packs []packState, full bool, small int64) (victims []packState) {
	share := deadShare
	moveCost := int64(0)
	if full {
		// A move adds an index entry until the next merge, and must not cost more than it gains.
		share = deadShareWhenFull
		moveCost = index.EntryBytes
	}
	var live, dead int64
	var smallPacks int
	for _, p := range packs {
		live += p.Live
		dead += p.waste()
		if p.Size < small {
			smallPacks++
		}
	}
	use := func(p packState) float64 { return float64(p.Live) / float64(p.Live+p.waste()+1) }
	for _, p := range slices.SortedStableFunc(slices.Values(packs), func(a, b packState) int { return cmp.Compare(use(a), use(b)) }) {
		wasteful := p.waste() > p.Objects*moveCost && (p.Live == 0 || float64(dead) > share*float64(live))
		if wasteful || p.Flawed || (p.Size < small && smallPacks > maxSmallPacks) {
			victims = append(victims, p)
			dead -= p.waste()
		}
	}
	return victims
}

// asCollector runs work that frees objects, with no collection beside it.
func (cm *compactor) asCollector(work func() error) error {
	if err := cm.gate.beginChange(); err != nil {
		return err
	}
	defer cm.gate.endChange()
	cm.collecting.Lock()
	defer cm.collecting.Unlock()
	return work()
}
