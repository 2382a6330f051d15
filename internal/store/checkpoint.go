package store

import (
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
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

	Withdrawals takedown.Set `json:",omitempty"`
	Erasing     []object.ID  `json:",omitempty"` // the files whose dead copies have yet to be searched for
	Carriers    []object.ID  `json:",omitempty"`
	Overcounted []object.ID  `json:",omitempty"`
	Unrecounted []object.ID  `json:"Uncensused,omitempty"`
	StrayPieces []object.ID  `json:",omitempty"`
	ListMissed  bool         `json:",omitempty"`
	CutShort    bool         `json:",omitempty"`
	// Packs and Counted are saved as rows. Releases up to 0.5.0 have them here.
	Packs   []packState `json:",omitempty"`
	Counted []object.ID `json:",omitempty"`
	// MarksOrphans is false for release 0.4.0, any of whose dead frames may be orphans.
	MarksOrphans bool `json:"MarksScraps"`
	// OldWithdrawals are only read. Release 0.4.0 may have miscounted those objects.
	OldWithdrawals map[object.ID]struct{} `json:"Withdrawn,omitempty"`
}

// The checkpointer saves the entryTable, only after the packs and the catalog that it relies on. It
// deletes a pack only when no checkpoint on disk points into it.
type checkpointer struct {
	gate    *changeGate
	entries *entryTable
	reader  *objectReader
	space   *diskSpace
	writer  *packWriter
	minPack int64
	log     *slog.Logger
	packDir disk.Dir
	index   *index.Index

	tableLimit int // changed index entries that call for a checkpoint

	checkpointing sync.Mutex
	postponed     atomic.Bool  // no checkpoint is due until a recount has ended
	flushing      atomic.Bool  // a background checkpoint has been started
	savedReads    atomic.Int64 // replayReads at the last checkpoint
}

// checkpoint saves the index, and deletes the packs that it no longer points into.
func (cp *checkpointer) checkpoint() error {
	cp.checkpointing.Lock()
	defer cp.checkpointing.Unlock()
	return cp.checkpointLocked()
}

func (cp *checkpointer) checkpointLocked() error {
	if cp.index.Damaged() {
		return index.ErrDamaged
	}
	// After a failed sync, syncPacks moves objects out of the affected packs. That must come
	// first, so that the checkpoint has their new places.
	if cp.entries.anySyncFailed() {
		if err := cp.writer.syncPacks(); err != nil {
			return err
		}
	}
	snap := cp.freeze()
	err := cp.save(snap)
	cp.entries.mu.Lock()
	defer cp.entries.mu.Unlock()
	if err != nil {
		snap.undo()
		return wrapStep("checkpoint", err)
	}
	snap.saved()
	cp.flushing.Store(false)
	return nil
}

func (t *entryTable) anySyncFailed() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.packs.unsynced, func(p *packFile) bool { return p.syncFailed })
}

// A snapshot is what one checkpoint saves.
type snapshot struct {
	state checkpointState
	rows  index.Rows
	dead  []*packFile
	// changed counts its index entries.
	changed int
	// unsynced are the packs that its entries point into, and that are not yet durable.
	unsynced []*packFile
	// One of these follows, under mu.
	saved, undo func()
}

func (cp *checkpointer) freeze() snapshot {
	cp.entries.mu.Lock()
	defer cp.entries.mu.Unlock()
	snap := snapshot{rows: index.Rows{}, changed: cp.index.Pending()}
	cp.index.Freeze()
	snap.state = checkpointState{
		Epoch:        cp.entries.epoch.Load(),
		Damaged:      cp.entries.damage.flagged,
		Scrubbed:     cp.entries.damage.scrubbed,
		Defragmented: cp.entries.defragmented.Load(),
		Miscounted:   cp.entries.miscounted,
		Lost:         cp.entries.spares.lost.clone(),

		Withdrawals:  cp.entries.withdrawals(),
		Overcounted:  slices.Collect(maps.Keys(cp.entries.overcounted)),
		Unrecounted:  slices.Collect(maps.Keys(cp.entries.unrecounted)),
		MarksOrphans: true,
		Carriers:     slices.Collect(maps.Keys(cp.entries.aboveWithheld)),
		Erasing:      slices.Collect(maps.Keys(cp.entries.erasure.files)),
		StrayPieces:  slices.Collect(maps.Keys(cp.entries.strayPieces)),
		ListMissed:   cp.entries.erasure.listMissed,
		CutShort:     cp.entries.erasure.cutShort,
	}
	for _, p := range cp.entries.packs.all() {
		if cp.entries.isDead(p) && !cp.gate.rebuilding.Load() {
			snap.dead = append(snap.dead, p)
		}
	}
	snap.unsynced = slices.DeleteFunc(slices.Clone(cp.entries.packs.unsynced), func(p *packFile) bool { return p.Objects == 0 })
	snap.saved = cp.entries.packs.freeze(snap.rows)
	undoCounted := cp.entries.counted.freeze(snap.rows)
	unindexed := cp.entries.packs.unindexed.Swap(0)
	cp.savedReads.Store(cp.replayReads())
	cp.entries.damage.scrubUnsaved = 0
	snap.undo = func() {
		cp.index.Unfreeze()
		cp.entries.packs.unindexed.Add(unindexed)
		undoCounted()
	}
	return snap
}

// isDead reports whether a pack may be deleted. The caller holds mu.
func (t *entryTable) isDead(p *packFile) bool {
	return !p.open.Load() && p.Objects == 0 && !t.keptForRereading(p)
}

func (cp *checkpointer) save(snap snapshot) error {
	if err := cp.writer.syncAll(); err != nil {
		return err
	}
	cp.entries.mu.Lock()
	failed := slices.ContainsFunc(snap.unsynced, func(p *packFile) bool { return p.syncFailed })
	cp.entries.mu.Unlock()
	if failed {
		return errors.New("a pack failed to sync")
	}
	dead := snap.dead
	data, err := json.Marshal(snap.state)
	if err != nil {
		return err
	}
	runSize := int64(snap.changed) * index.EntryBytes
	if err := cp.space.makeRoomUnderLimit(runSize); err != nil {
		return err
	}
	cp.space.unsavedRun.Store(runSize)
	defer cp.space.unsavedRun.Store(0)
	err = cp.space.withReserve(func() error { return cp.index.Save(data, snap.rows) })
	if disk.IsFull(err) && len(dead) > 0 {
		// The disk is full, and the only space to be had is in the dead packs. The old
		// checkpoint may point into them, so delete that first. A crash before the new one is
		// saved costs a rebuild of the index.
		if err := cp.index.Forget(); err != nil {
			return err
		}
		if err := cp.remove(dead); err != nil {
			return err
		}
		return cp.index.Save(data, snap.rows)
	}
	if err != nil {
		return err
	}
	return cp.remove(dead)
}

func (cp *checkpointer) remove(dead []*packFile) error {
	if len(dead) == 0 {
		return nil
	}
	var err error
	for _, p := range dead {
		err = errors.Join(err, p.file.Remove())
	}
	if err = errors.Join(err, cp.packDir.Sync()); err != nil {
		return err
	}
	cp.entries.mu.Lock()
	defer cp.entries.mu.Unlock()
	cp.entries.packs.drop(dead...)
	return nil
}

// checkpointIfDue bounds the index's table and the work of a restart. Callers that change
// entries call it holding no lock but the gate. It starts a checkpoint when one
// is due, and waits for it only when they are far ahead of the disk.
func (cp *checkpointer) checkpointIfDue() error {
	if !cp.checkpointOverdue(1) {
		return nil
	}
	if cp.checkpointOverdue(2) {
		cp.checkpointing.Lock()
		defer cp.checkpointing.Unlock()
		if cp.checkpointOverdue(2) {
			defer cp.gate.background.Go(cp.mergeIndex)
			return cp.checkpointLocked()
		}
	}
	cp.checkpointSoon()
	return nil
}

// checkpointSoon starts a checkpoint in the background if one is due.
func (cp *checkpointer) checkpointSoon() {
	cp.startCheckpoint(func() bool { return cp.checkpointOverdue(1) })
}

// checkpointIfReplayIsSlow follows a commit, whose seals a restart would have to make again.
func (cp *checkpointer) checkpointIfReplayIsSlow() {
	cp.startCheckpoint(func() bool { return cp.replayReads()-cp.savedReads.Load() >= replayReadLimit })
}

// replayReads counts the random reads that writers would have made with nothing in the system's cache.
func (cp *checkpointer) replayReads() int64 { return cp.index.Reads() + cp.reader.baseReads.Load() }

func (cp *checkpointer) startCheckpoint(due func() bool) {
	if due() && !cp.gate.closed.Load() && cp.flushing.CompareAndSwap(false, true) {
		cp.gate.background.Go(func() {
			cp.checkpointing.Lock()
			var err error
			if due() {
				err = cp.checkpointLocked()
			} else {
				cp.flushing.Store(false)
			}
			cp.checkpointing.Unlock()
			if err != nil {
				// flushing stays set: callers meet the error themselves, further on.
				cp.log.Warn("store checkpoint failed", "error", err)
				return
			}
			cp.mergeIndex()
		})
	}
}

// checkpointOverdue reports whether the changes since the last checkpoint have reached that
// many times the amount that calls for one.
func (cp *checkpointer) checkpointOverdue(times int) bool {
	if cp.postponed.Load() {
		return false
	}
	return cp.index.Pending() >= times*cp.tableLimit || cp.entries.packs.unindexed.Load() >= int64(times)*replayLimit
}

// mergeIndex is never urgent, so large merges wait for room.
func (cp *checkpointer) mergeIndex() {
	if err := cp.index.Merge(cp.space.room()); err != nil && !disk.IsFull(err) {
		cp.log.Warn("store index merge failed", "error", err)
	}
}

// removeDead deletes the empty packs, which takes a checkpoint.
func (cp *checkpointer) removeDead() error {
	cp.entries.mu.Lock()
	some := slices.ContainsFunc(cp.entries.packs.all(), cp.entries.isDead)
	cp.entries.mu.Unlock()
	if !some {
		return nil
	}
	return cp.checkpoint()
}

// shrinkIndex is for a full store, where ordinary merges find no room and each
// object freed or moved would make the index larger.
func (cp *checkpointer) shrinkIndex() error {
	// After a crash the open leases protect all the garbage that follows the
	// checkpoint. A full store cannot afford that either.
	if cp.index.Pending() > 0 {
		if err := cp.checkpoint(); err != nil {
			return err
		}
	}
	if cp.index.Size() <= cp.space.leanIndexSize()+cp.minPack/16 {
		return nil
	}
	if err := cp.space.makeRoomUnderLimit(cp.space.leanIndexSize()); err != nil {
		return err
	}
	return wrapStep("shrink the index", cp.space.withReserve(cp.index.MergeAll))
}
