package store

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
)

const (
	// Dead bytes may reach this share of the live ones before packs are rewritten,
	// or the smaller share when the store is full.
	deadShare         = 0.10
	deadShareWhenFull = 0.01
	// maxSmallPacks bounds the short packs that restarts leave behind.
	maxSmallPacks = 32
)

// compact copies the live objects out of the emptiest packs, and deletes those packs.
func (s *Store) compact(ctx context.Context) error {
	full := s.full.Load()
	var states []packState
	s.mu.Lock()
	for _, p := range s.packs.all() {
		if !p.drained || p.Objects == 0 {
			states = append(states, p.packState)
		}
	}
	s.mu.Unlock()
	var moved int64
	for _, victim := range chooseVictims(states, full, s.minPack/2) {
		// Give space back before taking more: the reserve is one pack's worth.
		if victim.Live > 0 && (full || moved+victim.Live > s.packSize() || victim.Live > s.roomUnderLimit()) {
			if err := errors.Join(s.removeDead(), s.makeRoomUnderLimit(victim.Live)); err != nil {
				return err
			}
			moved = 0
		}
		p := s.packs.get(victim.Number)
		if p == nil {
			continue
		}
		_, err := s.evacuate(ctx, p)
		if errors.Is(err, ErrFull) && s.removeDead() == nil {
			_, err = s.evacuate(ctx, p)
		}
		if err != nil {
			return errors.Join(wrapStep("compact", err), s.removeDead())
		}
		moved += victim.Live
	}
	return s.removeDead()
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

// evacuate closes a pack and copies its live objects to another. Those that it
// cannot read are left, and noted as damaged.
func (s *Store) evacuate(ctx context.Context, p *packFile) (left int64, err error) {
	objects := func() int64 {
		s.mu.Lock()
		defer s.mu.Unlock()
		p.open = false
		return p.Objects
	}
	if objects() == 0 {
		return 0, nil
	}
	var failed error
	_, readErr := s.scan(p, func(item pack.Item) error {
		failed = cmp.Or(ctx.Err(), s.move(item))
		return failed
	})
	if failed != nil || objects() == 0 {
		return objects(), failed
	}
	if disk.IsBusy(readErr) {
		return objects(), readErr
	}
	sound, err := s.inspect(ctx, p)
	s.mu.Lock()
	defer s.mu.Unlock()
	p.drained = err == nil && sound == 0 // the disk may have failed only during the scan
	return p.Objects, err
}

// move copies a frame to a pack of moved nodes or of moved content, if the index still points to that frame.
func (s *Store) move(item pack.Item) error {
	found, err := s.index.Get(item.ID)
	if err != nil || found.Place != item.Place || found.Damaged {
		return err
	}
	l := &s.lanes.movedContent
	if found.Sealed {
		l = &s.lanes.movedNodes
	}
	defer s.checkpointSoon()
	return s.withReserve(func() error {
		frame := batchPool.Get().(*batch)
		defer frame.recycle()
		frame.add(item.Record, found)
		l.Lock()
		defer l.Unlock()
		return s.append(l, frame, func(old index.Item, stored index.Entry) {
			if moved := old.Entry; old.Place == item.Place {
				moved.Place = stored.Place
				s.set(old, moved)
				to := s.packs.get(moved.Pack)
				to.Suspect = to.Suspect || (old.Refs == 0 && s.packs.get(old.Pack).Suspect)
			}
		})
	})
}

// removeDead deletes the empty packs, which takes a checkpoint.
func (s *Store) removeDead() error {
	s.mu.Lock()
	some := slices.ContainsFunc(s.packs.all(), s.isDead)
	s.mu.Unlock()
	if !some {
		return nil
	}
	return s.checkpoint()
}
