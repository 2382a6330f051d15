package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
)

// recover brings the index from a checkpoint, or from nothing, up to date with
// the packs and the catalog. The caller holds the gate exclusively.
func (s *Store) recover(saved []byte) error {
	var state checkpointState
	if saved != nil {
		if err := json.Unmarshal(saved, &state); err != nil {
			return fmt.Errorf("read the checkpoint: %w", err)
		}
	}
	withdrawn, err := s.savedWithdrawals()
	if err != nil {
		return err
	}
	s.setRecovering(true)
	defer s.setRecovering(false)
	s.rebuilding.Store(true)
	s.checkpointing.Lock()
	err = s.restore(state, withdrawn)
	s.checkpointing.Unlock()
	if err != nil {
		return err
	}
	if err := s.reread(); err != nil {
		return err
	}
	var cut []*packFile
	for _, p := range s.packs.all() {
		size, err := p.file.Size()
		switch {
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return err
		case size > p.Size:
			if err := s.replay(p, size); err != nil {
				return fmt.Errorf("read %s: %w", pack.Name(p.Number), err)
			}
		case size < p.Size && p.Objects > 0:
			cut = append(cut, p)
		}
	}
	s.rebuilding.Store(false)
	if len(cut) > 0 {
		if _, err := s.inspect(context.Background(), cut...); err != nil {
			return err
		}
	}
	// The census comes first, since it shows whether release 0.4.0 has left any seal untrue.
	ctx := context.Background()
	if s.censusIfNeeded(ctx) != nil {
		s.distrustCounts()
	}
	// A store that cannot write must still serve. Maintain tries again.
	if err := errors.Join(s.recountIfNeeded(ctx), s.countHeld(ctx)); err != nil {
		s.log.Warn("store could not check its versions", "error", err)
	}
	_ = s.shredWithdrawn(ctx) // before the collector, which would leave the bytes in their packs
	return s.relistDamage()
}

func (s *Store) setRecovering(recovering bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recovering = recovering
}

// restore installs a checkpoint's state, and adds the packs begun and the withdrawals saved since.
func (s *Store) restore(state checkpointState, withdrawn withdrawals) error {
	names, err := s.packDir.FS.List(s.packDir.Path)
	if err != nil {
		return err
	}
	packs, counted, err := s.savedTables(state)
	if err != nil {
		return err
	}
	indexEmpty := len(packs) == 0
	s.mu.Lock()
	defer s.mu.Unlock()
	s.epoch.Store(max(s.epoch.Load(), state.Epoch))
	s.restarted = s.epoch.Load()
	s.counted = counted
	s.released = map[object.ID]bool{}
	for tree := range counted.all {
		if !s.refs.IsHeld(tree) {
			s.released[tree] = true
		}
	}
	s.garbage = nil
	s.defragmented.Store(state.Defragmented)
	s.miscounted = state.Miscounted
	s.undercounted = state.Miscounted
	s.spares = spares{lost: state.Lost.clone()}
	s.overcounted = map[object.ID]int{}
	for _, id := range slices.AppendSeq(state.Overcounted, maps.Keys(state.OldWithdrawals)) {
		s.overcounted[id]++
	}
	s.uncensused = setOf(state.Uncensused)
	s.unreadableNode = nil
	s.carriers = setOf(state.Carriers)
	indexLost := indexEmpty && len(names) > 0
	s.erasure = erasure{listMissed: state.ListMissed, cutShort: (state.CutShort || indexLost) && !s.wasErased(withdrawn)}
	for _, file := range state.Erasing {
		s.erasure.begin(file)
	}
	s.withdrawn.Store(&state.Withdrawals)
	s.setWithdrawals(withdrawn)
	if s.remnants.orders == nil {
		s.remnants.orders = withdrawn
	}
	if indexEmpty {
		s.miscounted = false
		s.undercounted = false
	}
	s.recheckHeld()
	s.damage.reset(state.Damaged, state.Scrubbed)

	for _, name := range names {
		if number, ok := pack.ParseName(name); ok && packs[number] == nil {
			packs[number] = &packFile{packState: packState{Number: number}}
		}
	}
	for number, p := range packs {
		p.file = s.packs.finished.Add(s.packDir.File(pack.Name(number), nil))
		p.synced = p.Size
		p.seen = s.epoch.Load()
		if old := s.packs.get(number); old != nil {
			p.syncFailed = old.syncFailed
		}
	}
	previous := s.packs.all()
	s.packs.drop(previous...)
	s.packs.add(slices.Collect(maps.Values(packs))...)
	s.packs.newNames = true
	for _, old := range previous {
		old.open = false
		err = errors.Join(err, old.file.Close())
	}
	return err
}

// savedTables returns the packs and the counted trees that a checkpoint has.
func (s *Store) savedTables(state checkpointState) (map[uint32]*packFile, countedTrees, error) {
	packs, counted := map[uint32]*packFile{}, newCountedTrees()
	for _, p := range state.Packs {
		p.Scraps = p.Scraps || (!state.MarksScraps && p.waste() > 0)
		p.Unsorted = true
		packs[p.Number] = &packFile{packState: p}
	}
	for _, tree := range state.Counted {
		counted.add(tree)
	}
	var malformed error
	err := s.index.EachRow(func(key, value []byte) {
		if len(key) == 1+len(object.ID{}) && key[0] == treeRow {
			counted.all[object.ID(key[1:])] = struct{}{}
			return
		}
		p, err := decodePackState(value)
		malformed = cmp.Or(malformed, err)
		packs[p.Number] = &packFile{packState: p, saved: p}
	})
	return packs, counted, cmp.Or(err, wrapStep("read the checkpoint", malformed))
}

func setOf(ids []object.ID) map[object.ID]bool {
	set := map[object.ID]bool{}
	for _, id := range ids {
		set[id] = true
	}
	return set
}

// replay indexes the frames that follow the checkpoint in a pack. Of two copies
// of an object the later wins, since it was written to heal or move the other.
func (s *Store) replay(p *packFile, size int64) error {
	p.file.DropCache(p.Size)
	// Since the checkpoint, a lost node may have been repaired with its subtree, and lost again.
	s.mu.Lock()
	p.Quarantined = p.Quarantined || len(s.spares.lost.Covered) > 0
	s.mu.Unlock()
	var stuck error
	intact, err := pack.Scan(p.file, p.Number, p.Size, size, func(item pack.Item) error {
		found, err := s.index.Get(item.ID)
		if err != nil {
			return err
		}
		s.mu.Lock()
		s.packs.grow(p, int64(item.Offset)+int64(item.Length))
		s.pointAt(found.Item, index.Entry{Place: item.Place, Length: item.Length, Size: uint32(item.Size)})
		s.mu.Unlock()
		// With no room for checkpoints, go on in memory.
		if stuck == nil {
			stuck = s.checkpointIfDue()
		}
		return nil
	})
	unread := errors.Is(err, pack.ErrUnreadable)
	if unread {
		s.log.Warn("found damage in the store", "pack", pack.Name(p.Number), "error", err)
	} else if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.packs.grow(p, size)
	p.Flawed = p.Flawed || !intact
	p.Unread = p.Unread || unread
	return nil
}

// reread indexes what has become readable in packs whose replay met bad sectors.
// The disk may have failed only for a moment, and they may have the only copy.
func (s *Store) reread() error {
	s.checkpointing.Lock() // so that none is deleted meanwhile
	defer s.checkpointing.Unlock()
	for _, p := range s.packs.all() {
		s.mu.Lock()
		state := p.packState
		s.mu.Unlock()
		if !state.Unread {
			continue
		}
		var wanted map[object.ID]bool // nil for all
		if state.Withdrawn {          // the index also lacks what has been shredded
			wanted = s.lackedBlobs()
		}
		_, err := s.scan(p, func(item pack.Item) error {
			s.mu.Lock()
			defer s.mu.Unlock()
			found, err := s.index.Get(item.ID)
			if err == nil && !found.Exists() && s.keptForRereading(p) && (wanted == nil || wanted[item.ID]) {
				s.pointAt(found.Item, index.Entry{Place: item.Place, Length: item.Length, Size: uint32(item.Size)})
				p.drained = false
			}
			return err
		})
		if s.index.Damaged() {
			return err
		}
		s.mu.Lock()
		p.Unread = p.Unread && err != nil
		s.mu.Unlock()
	}
	return nil
}

// lackedBlobs returns all that the held trees lack, or nil if a node that can't be read may hide more.
func (s *Store) lackedBlobs() map[object.ID]bool {
	lacked := map[object.ID]bool{}
	unseen, err := s.walk(context.Background(), asNodes(s.uncounted()), func(c child) bool {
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
func (s *Store) keptForRereading(p *packFile) bool {
	return p.Unread && len(s.uncountedLocked()) > 0
}

// rebuild throws the index away and makes a new one. The caller holds the gate exclusively.
func (s *Store) rebuild() error {
	s.log.Warn("the store's index is damaged; rebuilding it from the packs")
	s.background.Wait()
	s.rebuilding.Store(true)
	if err := s.index.Reset(); err != nil {
		return fmt.Errorf("discard the index: %w", err)
	}
	return s.recover(nil)
}
