package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/record"
	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/transfer"
)

const (
	// archiving names the job, in the lease table, that stores a segment of the record.
	archiving = "record"
	// segmentActs is how many acts make a segment worth writing.
	segmentActs    = 64
	maxSegmentActs = 2048
	// segmentPathBytes is how much of their paths does, and segmentIDs how many old ids.
	segmentPathBytes = 128 << 10
	segmentIDs       = 1024
	maxSegmentIDs    = state.MaxRequests
)

// record returns the state's record. Until its first segment, the retained
// versions that release 0.3.0 made count as pending too.
func (r *replica) record() state.Record {
	r.mu.RLock()
	defer r.mu.RUnlock()
	record := r.state.RecordSoFar()
	if record.Segments > 0 {
		return record
	}
	firstVersion := slices.IndexFunc(record.Pending, func(e state.Entry) bool { return e.Version > 0 })
	var earlier []state.Entry
	var parent trust.Root
	for _, root := range r.state.Roots() {
		if firstVersion >= 0 && root.Version >= record.Pending[firstVersion].Version {
			break
		}
		entry := state.VersionEntry(parent, root.Root)
		if !root.Parent.IsZero() && root.Parent != parent.ID() {
			entry.To = entry.From
			entry.PathsUnknown = true
		}
		earlier = append(earlier, entry)
		parent = root.Root
	}
	record.Pending = append(earlier, record.Pending...)
	return record
}

func recordTrees(s *state.State) []object.ID { return s.Record.Trees() }

// holdRecord keeps a record's trees for a reader, until release. It writes nothing, so it works on a full disk.
func (r *replica) holdRecord(current state.Record) (release func()) {
	var releases []func()
	for _, tree := range current.Trees() {
		if release, held := r.store.AcquireRef(refs.Hashed(refs.Record, tree)); held { // or else the read says what is wrong
			releases = append(releases, release)
		}
	}
	return func() {
		for _, release := range releases {
			release()
		}
	}
}

// searchRecord returns a page of the record.
func (r *replica) searchRecord(ctx context.Context, q control.RecordQuery) (control.RecordPage, error) {
	current := r.record()
	defer r.holdRecord(current)()
	page, err := record.Search(ctx, r.store, current, q)
	if errors.Is(err, fail.ErrCorrupt) {
		err = awaitRepair(err)
	}
	return page, err
}

// archiveDue reports whether a segment is worth writing, or an act's paths are not in the state itself.
// However quiet the origin, a version's act waits only until its parent is about to expire.
func archiveDue(s *state.State, pending []state.Entry, tick time.Duration) bool {
	pathBytes := 0
	for _, e := range pending {
		if e.From != e.To {
			return true
		}
		for _, path := range slices.Concat(e.Paths, e.Staged) {
			pathBytes += len(path)
		}
	}
	if len(pending) >= segmentActs || pathBytes >= segmentPathBytes || s.CountUnindexedIDs() >= segmentIDs {
		return true
	}
	first := slices.IndexFunc(pending, func(e state.Entry) bool { return e.Version > 0 })
	if first < 0 {
		return false
	}
	parent := s.Chain().Latest().Before(pending[first].Version)
	ledger := copyLedger(s)
	ledger.Advance(2 * tick)
	return slices.ContainsFunc(ledger.Due(), func(version uint64) bool { return version >= parent })
}

// The archiver moves acts from the state, which every snapshot copies, to the audit log's tree.
type archiver struct {
	replica    *replica
	gateway    *gateway
	replicator *replication.Leader
	// sound is the last volume that was found so, and what was damaged in the store then.
	sound struct {
		tree   object.ID
		beside []object.ID
	}
}

// archive moves the pending acts and the old ids to the record's tree, if that is due. The leader
// calls it before each tick, since only a tick expires a version.
func (a *archiver) archive(ctx context.Context, tick time.Duration) error {
	for {
		current := a.replica.record()
		rotten := a.hasRotted(ctx, current.Tree)
		if !rotten && !view(a.replica, func(s *state.State) bool { return archiveDue(s, current.Pending, tick) }) {
			return nil
		}
		moreIDs := view(a.replica, (*state.State).CountUnindexedIDs) > maxSegmentIDs
		if err := a.archiveSegment(ctx, current, rotten); err != nil || (len(current.Pending) <= maxSegmentActs && !moreIDs) {
			return err
		}
	}
}

func (a *archiver) archiveSegment(ctx context.Context, current state.Record, rotten bool) error {
	// Those with one index can't be told apart, so they go together.
	count := min(len(current.Pending), maxSegmentActs)
	for count < len(current.Pending) && current.Pending[count].Index == current.Pending[count-1].Index {
		count++
	}
	archive := state.Archive{Segment: current.Segments + 1}
	if count > 0 {
		archive.Through = current.Pending[count-1].Index
	}
	ids := view(a.replica, func(s *state.State) (ids []state.OldID) {
		ids, archive.IDs = s.UnindexedIDs(maxSegmentIDs)
		return ids
	})
	defer a.replica.leases.Drop(archiving)
	defer a.replica.leases.Use(archiving)()
	var tree object.ID
	var err error
	if !rotten {
		tree, err = a.append(ctx, current, count, ids)
	}
	if rotten || (record.IsDamage(err) && a.isDamaged(current.Tree)) {
		a.replica.log.Warn("the audit log is damaged, and goes on in a new volume")
		current.Tree, archive.NewVolume = object.ID{}, true
		tree, err = a.append(ctx, current, count, ids)
	}
	if err != nil {
		return err
	}
	release, err := a.replica.recordRefs.Keep(tree)
	defer release()
	if err != nil {
		return err
	}
	sending, stop := context.WithCancel(ctx)
	defer stop()
	if err := a.replicator.NewForwarder(ctx, sending, archiving).SendTree(sending, tree, nil, 0); err != nil {
		return err
	}
	archive.Tree = tree
	return a.gateway.propose(state.Command{Archive: &archive}).Err
}

// append stores and seals the record's next tree.
func (a *archiver) append(ctx context.Context, current state.Record, count int, ids []state.OldID) (object.ID, error) {
	tree, err := record.Append(ctx, a.replica.store, current, current.Pending[:count], ids)
	if err != nil {
		return tree, err
	}
	return tree, a.replica.store.Seal(ctx, tree)
}

// hasRotted reports whether the open volume has a damaged object that no other server gives. Readers wait for its repair until it is closed.
func (a *archiver) hasRotted(ctx context.Context, tree object.ID) bool {
	objects := a.replica.store
	damaged, _ := objects.Damaged()
	if len(damaged) == 0 || (tree == a.sound.tree && slices.Equal(damaged, a.sound.beside)) {
		return false
	}
	if record.IsDamage(record.CheckHeld(ctx, objects, tree)) {
		_ = transfer.RepairOnce(ctx, objects, repairSource{a.replica}, damaged, a.replica.log) // the check tells
		if record.IsDamage(record.CheckHeld(ctx, objects, tree)) {
			return true
		}
	}
	a.sound.tree, a.sound.beside = tree, damaged
	return false
}

// isDamaged tells the record's own damage from that of a version whose paths it has to compare.
func (a *archiver) isDamaged(tree object.ID) bool {
	whole, err := a.replica.store.Whole(tree)
	return !tree.IsZero() && (!whole || err != nil || slices.Contains(a.replica.store.IncompleteRefs(), refs.Hashed(refs.Record, tree)))
}

// trackRecord follows a change of the record's trees, as of a log index. One that it no longer needs is then like
// an expired version's: it lingers, and lagging followers are no longer sent the entry that names it. It needs mu.
func (r *replica) trackRecord(index uint64, old state.Record) {
	current := r.state.Record
	if old.Tree == current.Tree {
		return
	}
	if !old.Tree.IsZero() {
		r.recordRefs.Linger(old.Tree, lingerFor)
		r.noteExpired(r.recordAt)
	}
	r.recordAt = index
	for _, list := range old.Lists {
		if !list.Tree.IsZero() && !slices.Contains(current.Trees(), list.Tree) {
			r.recordRefs.Linger(list.Tree, lingerFor)
			r.noteExpired(list.Index)
		}
	}
}

// fetchRecord makes one of the record's trees whole in the store, and keeps it until a log index.
func (r *replica) fetchRecord(ctx context.Context, tree object.ID, until uint64, committed bool) error {
	defer r.leases.Drop(archiving) // also after a prefetch, or the next one would keep its lease
	defer r.leases.Use(archiving)()
	if whole, _ := r.store.Whole(tree); !whole { // the fetch meets the same error
		if err := r.fetchNamed(ctx, tree, committed); err != nil {
			return fmt.Errorf("fetch the audit log: %w", err)
		}
	}
	return r.recordRefs.KeepUntil(until, tree)
}
