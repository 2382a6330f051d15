package store

import (
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/index"
)

// replayLimit is how many bytes may be put between checkpoints, and so about how
// many a restart may have to read.
const replayLimit = 128 << 20

// replayReadLimit does the same for random reads. They take a spinning disk two seconds.
const replayReadLimit = 300

// checkpointState is all that the store derives from its packs and catalog,
// apart from the index's entries and rows, at the instant when those were frozen.
type checkpointState struct {
	Epoch        uint32
	Damaged      int
	Scrubbed     uint32
	Defragmented uint64
	Miscounted   bool `json:"Forgetting"`
	Lost         lostNodes

	Withdrawals withdrawals `json:",omitempty"`
	Erasing     []object.ID `json:",omitempty"` // the files whose dead copies have yet to be searched for
	Carriers    []object.ID `json:",omitempty"`
	Overcounted []object.ID `json:",omitempty"`
	Uncensused  []object.ID `json:",omitempty"`
	ListMissed  bool        `json:",omitempty"`
	CutShort    bool        `json:",omitempty"`
	// Packs and Counted are saved as rows. Releases up to 0.5.0 have them here.
	Packs   []packState `json:",omitempty"`
	Counted []object.ID `json:",omitempty"`
	// MarksScraps is false for release 0.4.0, any of whose dead frames may be scraps.
	MarksScraps bool
	// OldWithdrawals are only read. Release 0.4.0 may have miscounted those objects.
	OldWithdrawals map[object.ID]struct{} `json:"Withdrawn,omitempty"`
}

// checkpoint saves the index, and deletes the packs that it no longer points into.
func (s *Store) checkpoint() error {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	return s.checkpointLocked()
}

func (s *Store) checkpointLocked() error {
	if s.index.Damaged() {
		return index.ErrDamaged
	}
	// After a failed sync, syncPacks moves objects out of the affected packs. That must come
	// first, so that the checkpoint has their new places.
	if s.anySyncFailed() {
		if err := s.syncPacks(); err != nil {
			return err
		}
	}
	snap := s.freeze()
	err := s.save(snap)
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		snap.undo()
		return wrapStep("checkpoint", err)
	}
	snap.saved()
	s.flushing.Store(false)
	return nil
}

func (s *Store) anySyncFailed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.packs.unsynced, func(p *packFile) bool { return p.syncFailed })
}

// A snapshot is what one checkpoint saves.
type snapshot struct {
	state checkpointState
	rows  index.Rows
	dead  []*packFile
	// unsynced are the packs that its entries point into, and that are not yet durable.
	unsynced []*packFile
	// One of these follows, under mu.
	saved, undo func()
}

func (s *Store) freeze() snapshot {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.index.Freeze()
	snap := snapshot{rows: index.Rows{}}
	snap.state = checkpointState{
		Epoch:        s.epoch.Load(),
		Damaged:      s.damage.flagged,
		Scrubbed:     s.damage.scrubbed,
		Defragmented: s.defragmented.Load(),
		Miscounted:   s.miscounted,
		Lost:         s.spares.lost.clone(),

		Withdrawals: s.withdrawals(),
		Overcounted: slices.Collect(maps.Keys(s.overcounted)),
		Uncensused:  slices.Collect(maps.Keys(s.uncensused)),
		MarksScraps: true,
		Carriers:    slices.Collect(maps.Keys(s.carriers)),
		Erasing:     slices.Collect(maps.Keys(s.erasure.files)),
		ListMissed:  s.erasure.listMissed,
		CutShort:    s.erasure.cutShort,
	}
	for _, p := range s.packs.all() {
		if s.isDead(p) && !s.rebuilding.Load() {
			snap.dead = append(snap.dead, p)
		}
	}
	snap.unsynced = slices.DeleteFunc(slices.Clone(s.packs.unsynced), func(p *packFile) bool { return p.Objects == 0 })
	snap.saved = s.packs.freeze(snap.rows)
	undoCounted := s.counted.freeze(snap.rows)
	unindexed := s.packs.unindexed.Swap(0)
	s.savedReads.Store(s.replayReads())
	snap.undo = func() {
		s.index.Unfreeze()
		s.packs.unindexed.Add(unindexed)
		undoCounted()
	}
	return snap
}

// isDead reports whether a pack may be deleted. The caller holds mu.
func (s *Store) isDead(p *packFile) bool { return !p.open && p.Objects == 0 && !s.keptForRereading(p) }

func (s *Store) save(snap snapshot) error {
	if err := s.syncAll(); err != nil {
		return err
	}
	s.mu.Lock()
	failed := slices.ContainsFunc(snap.unsynced, func(p *packFile) bool { return p.syncFailed })
	s.mu.Unlock()
	if failed {
		return errors.New("a pack failed to sync")
	}
	dead := snap.dead
	data, err := json.Marshal(snap.state)
	if err != nil {
		return err
	}
	err = s.withReserve(func() error { return s.index.Save(data, snap.rows) })
	if disk.IsFull(err) && len(dead) > 0 {
		// The disk is full, and the only space to be had is in the dead packs. The old
		// checkpoint may point into them, so delete that first. A crash before the new one is
		// saved costs a rebuild of the index.
		if err := s.index.Forget(); err != nil {
			return err
		}
		if err := s.remove(dead); err != nil {
			return err
		}
		return s.index.Save(data, snap.rows)
	}
	if err != nil {
		return err
	}
	return s.remove(dead)
}

func (s *Store) remove(dead []*packFile) error {
	if len(dead) == 0 {
		return nil
	}
	var err error
	for _, p := range dead {
		err = errors.Join(err, p.file.Remove())
	}
	if err = errors.Join(err, s.packDir.Sync()); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.packs.drop(dead...)
	return nil
}

// checkpointIfDue bounds the index's table and the work of a restart. Callers that change
// entries call it holding no lock but the gate. It starts a checkpoint when one
// is due, and waits for it only when they are far ahead of the disk.
func (s *Store) checkpointIfDue() error {
	if !s.checkpointOverdue(1) {
		return nil
	}
	if s.checkpointOverdue(2) {
		s.checkpointing.Lock()
		defer s.checkpointing.Unlock()
		if s.checkpointOverdue(2) {
			defer s.background.Go(s.mergeIndex)
			return s.checkpointLocked()
		}
	}
	s.checkpointSoon()
	return nil
}

// checkpointSoon starts a checkpoint in the background if one is due.
func (s *Store) checkpointSoon() { s.startCheckpoint(func() bool { return s.checkpointOverdue(1) }) }

// checkpointIfReplayIsSlow follows a commit, whose seals a restart would have to make again.
func (s *Store) checkpointIfReplayIsSlow() {
	s.startCheckpoint(func() bool { return s.replayReads()-s.savedReads.Load() >= replayReadLimit })
}

// replayReads counts the random reads that writers would have made with nothing in the system's cache.
func (s *Store) replayReads() int64 { return s.index.Reads() + s.baseReads.Load() }

func (s *Store) startCheckpoint(due func() bool) {
	if due() && !s.closed.Load() && s.flushing.CompareAndSwap(false, true) {
		s.background.Go(func() {
			s.checkpointing.Lock()
			var err error
			if due() {
				err = s.checkpointLocked()
			} else {
				s.flushing.Store(false)
			}
			s.checkpointing.Unlock()
			if err != nil {
				// flushing stays set: callers meet the error themselves, further on.
				s.log.Warn("store checkpoint failed", "error", err)
				return
			}
			s.mergeIndex()
		})
	}
}

// checkpointOverdue reports whether the changes since the last checkpoint have reached that
// many times the amount that calls for one.
func (s *Store) checkpointOverdue(times int) bool {
	if s.postponed.Load() {
		return false
	}
	return s.index.Pending() >= times*s.tableLimit || s.packs.unindexed.Load() >= int64(times)*replayLimit
}

// mergeIndex is never urgent, so large merges wait for room.
func (s *Store) mergeIndex() {
	if err := s.index.Merge(s.room()); err != nil && !disk.IsFull(err) {
		s.log.Warn("store index merge failed", "error", err)
	}
}
