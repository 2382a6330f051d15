package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
	"github.com/harborline/slipway/internal/store/refs"
)

// The recoverer makes the entryTable agree with the packs and the catalog, at a start or after damage.
type recoverer struct {
	gate        *changeGate
	entries     *entryTable
	reader      *objectReader
	writer      *packWriter
	checkpoints *checkpointer
	counter     *refCounter
	compactor   *compactor
	eraser      *eraser
	log         *slog.Logger
	packDir     disk.Dir
	summaryDir  disk.Dir
	index       *index.Index
	refs        *refs.List

	rereading  sync.Mutex
	nextReread time.Time
}

// start recovers from a checkpoint's state, or if the index proves damaged, from nothing.
func (rv *recoverer) start(saved []byte) (err error) {
	rv.gate.changes.Lock()
	defer rv.gate.changes.Unlock()
	if !rv.index.Damaged() {
		err = rv.recover(saved)
	}
	if rv.index.Damaged() {
		return rv.rebuild()
	}
	return err
}

// recover brings the index from a checkpoint, or from nothing, up to date with
// the packs and the catalog. The caller holds the gate exclusively.
func (rv *recoverer) recover(saved []byte) error {
	var state checkpointState
	if saved != nil {
		if err := json.Unmarshal(saved, &state); err != nil {
			return fmt.Errorf("read the checkpoint: %w", err)
		}
	}
	hasStage := slices.ContainsFunc(rv.refs.All(), func(r refs.Ref) bool { return r.Kind == refs.Stage })
	if hasStage && len(state.Packs) > 0 { // a release that knows nothing of privacy has made the index again
		return rv.rebuild()
	}
	withdrawn, err := rv.eraser.savedWithdrawals()
	if err != nil {
		return err
	}
	rv.setRecovering(true)
	defer rv.setRecovering(false)
	defer rv.entries.logUpkeep(rv.log)()
	rv.gate.rebuilding.Store(true)
	rv.checkpoints.checkpointing.Lock()
	err = rv.restore(state, withdrawn)
	rv.checkpoints.checkpointing.Unlock()
	if err != nil {
		return err
	}
	if err := rv.reread(); err != nil {
		return err
	}
	if saved == nil {
		rv.measurePacks()
	}
	var cut []*packFile
	for _, p := range rv.entries.packs.all() {
		size, err := p.file.Size()
		switch {
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return err
		case size > p.Size:
			if err := rv.replay(p, size); err != nil {
				return fmt.Errorf("read %s: %w", pack.Name(p.Number), err)
			}
		case size < p.Size && p.Objects > 0:
			cut = append(cut, p)
		}
	}
	rv.entries.recounting.Store(saved == nil) // until countHeld has ended
	rv.gate.rebuilding.Store(false)
	if len(cut) > 0 {
		if _, err := rv.writer.inspect(context.Background(), cut...); err != nil {
			return err
		}
	}
	// The partial recount comes first, since it shows whether release 0.4.0 has left any seal untrue.
	ctx := context.Background()
	if rv.eraser.partialRecountIfNeeded(ctx) != nil {
		rv.entries.distrustCounts()
	}
	// A store that cannot write must still serve. Maintain tries again.
	if err := errors.Join(rv.counter.recountIfNeeded(ctx), rv.counter.countHeld(ctx)); err != nil {
		rv.log.Warn("store could not check its versions", "error", err)
	}
	_ = rv.eraser.purgeWithdrawn(ctx) // before the collector, which would leave the bytes in their packs
	return rv.entries.relistDamage()
}

func (rv *recoverer) measurePacks() {
	var total int64
	for _, p := range rv.entries.packs.all() {
		size, _ := p.file.Size() // its replay meets any error again
		total += size
	}
	rv.entries.mu.Lock()
	defer rv.entries.mu.Unlock()
	rv.entries.bytesToIndex = total
}

func (rv *recoverer) setRecovering(recovering bool) {
	rv.entries.mu.Lock()
	defer rv.entries.mu.Unlock()
	rv.entries.recovering = recovering
}

// restore installs a checkpoint's state, and adds the packs begun and the withdrawals saved since.
func (rv *recoverer) restore(state checkpointState, withdrawn takedown.Set) error {
	names, err := rv.packDir.FS.List(rv.packDir.Path)
	if err != nil {
		return err
	}
	summarized, err := lastSummarized(rv.summaryDir)
	if err != nil {
		rv.log.Warn("the store's summaries can't be listed", "error", err)
	}
	packs, counted, err := rv.savedTables(state)
	if err != nil {
		return err
	}
	indexEmpty := len(packs) == 0
	rv.entries.mu.Lock()
	defer rv.entries.mu.Unlock()
	rv.entries.epoch.Store(max(rv.entries.epoch.Load(), state.Epoch))
	rv.entries.restarted = rv.entries.epoch.Load()
	rv.entries.counted = counted
	rv.entries.released = map[object.ID]bool{}
	for tree := range counted.all {
		if !rv.refs.IsHeld(tree) {
			rv.entries.released[tree] = true
		}
	}
	rv.entries.garbage = nil
	rv.entries.refetch = nil
	rv.entries.defragmented.Store(state.Defragmented)
	rv.entries.miscounted = state.Miscounted
	rv.entries.undercounted = state.Miscounted
	rv.entries.spares = spares{lost: state.Lost.clone()}
	rv.entries.overcounted = map[object.ID]int{}
	for _, id := range slices.AppendSeq(state.Overcounted, maps.Keys(state.OldWithdrawals)) {
		rv.entries.overcounted[id]++
	}
	rv.entries.unrecounted = setOf(state.Unrecounted)
	rv.entries.unreadableNode = nil
	rv.entries.aboveWithheld = setOf(state.Carriers)
	rv.entries.strayPieces = setOf(state.StrayPieces)
	indexLost := indexEmpty && len(names) > 0
	rv.entries.erasure = erasure{listMissed: state.ListMissed, cutShort: (state.CutShort || indexLost) && !rv.eraser.wasErased(withdrawn)}
	for _, file := range state.Erasing {
		rv.entries.erasure.begin(file)
	}
	rv.entries.withdrawn.Store(&state.Withdrawals)
	rv.eraser.setWithdrawals(withdrawn)
	if rv.entries.remnants.orders == nil {
		rv.entries.remnants.orders = withdrawn
	}
	if indexEmpty {
		rv.entries.miscounted = false
		rv.entries.undercounted = false
	}
	rv.entries.recheckHeld()
	rv.entries.damage.reset(state.Damaged, state.Scrubbed)

	for _, name := range names {
		if number, ok := pack.ParseName(name); ok && packs[number] == nil {
			packs[number] = &packFile{packState: packState{Number: number}}
		}
	}
	for number, p := range packs {
		p.file = rv.entries.packs.finished.Add(rv.packDir.File(pack.Name(number), nil))
		p.synced = p.Size
		p.distrusted.Store(p.Flawed)
		p.seen = rv.entries.epoch.Load()
		if old := rv.entries.packs.get(number); old != nil {
			p.syncFailed = old.syncFailed
		}
	}
	previous := rv.entries.packs.all()
	rv.entries.packs.drop(previous...)
	rv.entries.packs.add(slices.Collect(maps.Values(packs))...)
	rv.entries.packs.last = max(rv.entries.packs.last, summarized)
	rv.entries.packs.newNames = true
	for _, old := range previous {
		old.open.Store(false)
		err = errors.Join(err, old.file.Close())
	}
	return err
}

// savedTables returns the packs and the counted trees that a checkpoint has.
func (rv *recoverer) savedTables(state checkpointState) (map[uint32]*packFile, countedTrees, error) {
	packs, counted := map[uint32]*packFile{}, newCountedTrees()
	for _, p := range state.Packs {
		p.Orphans = p.Orphans || (!state.MarksOrphans && p.waste() > 0)
		p.Unsorted = true
		packs[p.Number] = &packFile{packState: p}
	}
	for _, tree := range state.Counted {
		counted.add(tree)
	}
	var malformed error
	err := rv.index.EachRow(func(key, value []byte) {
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
func (rv *recoverer) replay(p *packFile, size int64) error {
	p.file.DropCache(p.Size)
	// Since the checkpoint, a lost node may have been repaired with its subtree, and lost again.
	rv.entries.mu.Lock()
	p.Quarantined = p.Quarantined || len(rv.entries.spares.lost.Covered) > 0
	rv.entries.mu.Unlock()
	var stuck error
	var summary pack.Summary
	if p.Size == 0 {
		summary = readSummary(rv.summaryDir, p, size)
	}
	intact := true
	add := func(item pack.Item) error {
		found, err := rv.index.Get(item.ID)
		if err != nil {
			return err
		}
		if summary != nil && found.Exists() && !item.IsIn(p.file) { // the earlier copy may be the only good one
			intact = false
			return nil
		}
		rv.entries.mu.Lock()
		rv.entries.packs.grow(p, int64(item.Offset)+int64(item.Length))
		rv.entries.pointAt(found.Item, index.Entry{Place: item.Place, Length: item.Length, Size: uint32(item.Size)})
		rv.entries.mu.Unlock()
		// With no room for checkpoints, go on in memory.
		if stuck == nil {
			stuck = rv.checkpoints.checkpointIfDue()
		}
		return nil
	}
	var err error
	if summary == nil {
		intact, err = pack.Scan(p.file, p.Number, p.Size, size, add)
	}
	for item := range summary.Items(p.Number) {
		if err = add(item); err != nil {
			break
		}
	}
	unread := errors.Is(err, pack.ErrUnreadable)
	if unread {
		rv.log.Warn("found damage in the store", "pack", pack.Name(p.Number), "error", err)
	} else if err != nil {
		return err
	}
	rv.entries.mu.Lock()
	defer rv.entries.mu.Unlock()
	rv.entries.packs.grow(p, size)
	p.Flawed = p.Flawed || !intact
	p.Unread = p.Unread || unread
	return nil
}

// rebuild throws the index away and makes a new one. The caller holds the gate exclusively.
func (rv *recoverer) rebuild() error {
	rv.log.Warn("the store's index is damaged; rebuilding it from the packs")
	rv.gate.background.Wait()
	rv.gate.rebuilding.Store(true)
	if err := rv.index.Reset(); err != nil {
		return fmt.Errorf("discard the index: %w", err)
	}
	return rv.recover(nil)
}

func (rv *recoverer) rebuildIfDamaged() error {
	if !rv.index.Damaged() && !rv.gate.rebuilding.Load() {
		return nil
	}
	rv.gate.changes.Lock()
	defer rv.gate.changes.Unlock()
	if rv.gate.closed.Load() {
		return ErrClosed
	}
	if !rv.index.Damaged() && !rv.gate.rebuilding.Load() {
		return nil // another caller came first
	}
	return rv.rebuild()
}
