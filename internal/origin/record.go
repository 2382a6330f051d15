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
)

const (
	// archiving names the job, in the lease table, that stores a segment of the record.
	archiving = "record"
	// segmentActs is how many acts make a segment worth writing.
	segmentActs    = 64
	maxSegmentActs = 2048
	// loggedPathBytes is how much of the pending acts' paths the log takes when disks are full.
	loggedPathBytes = 128 << 10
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

// searchRecord returns a page of the record.
func (r *replica) searchRecord(ctx context.Context, q control.RecordQuery) (control.RecordPage, error) {
	current := r.record()
	release, err := r.recordRefs.Keep(current.Tree)
	defer release()
	if err != nil {
		return control.RecordPage{}, err
	}
	page, err := record.Search(ctx, r.store, current, q)
	if errors.Is(err, fail.ErrCorrupt) {
		err = awaitRepair(err)
	}
	return page, err
}

// archiveDue reports whether the pending acts are many, or one of them is a version
// whose changes could soon no longer be worked out.
func archiveDue(s *state.State, pending []state.Entry, tick time.Duration) bool {
	if len(pending) >= segmentActs {
		return true
	}
	first := slices.IndexFunc(pending, func(e state.Entry) bool { return e.Version > 0 })
	if first < 0 {
		return false
	}
	// The version before it is the first of those needed to expire.
	needed := s.Chain().Latest().Before(pending[first].Version)
	ledger := copyLedger(s)
	ledger.Advance(2 * tick)
	return slices.ContainsFunc(ledger.Due(), func(version uint64) bool { return version >= needed })
}

// The archiver moves acts from the state, which every snapshot copies, to the permanent record's tree.
type archiver struct {
	replica    *replica
	gateway    *gateway
	replicator *replication.Leader
}

// archive moves the pending acts to the record's tree, if that is due. The leader
// calls it before each tick, since only a tick expires a version. If it fails, it
// returns the paths for the tick to carry. So it is also due once they are too many for that.
func (a *archiver) archive(ctx context.Context, tick time.Duration) ([]state.Changed, error) {
	for {
		current := a.replica.record()
		changed, allFit, _ := record.ListChanges(ctx, a.replica.store.Nodes(), current.Pending, loggedPathBytes) // the segment meets the same error
		if allFit && !view(a.replica, func(s *state.State) bool { return archiveDue(s, current.Pending, tick) }) {
			return nil, nil
		}
		if a.replica.clusterVersion() < state.Version7 {
			changed = nil
		}
		if err := a.archiveSegment(ctx, current); err != nil {
			return changed, err
		}
		if len(current.Pending) <= maxSegmentActs {
			return nil, nil
		}
	}
}

func (a *archiver) archiveSegment(ctx context.Context, current state.Record) error {
	// Those with one index can't be told apart, so they go together.
	count := min(len(current.Pending), maxSegmentActs)
	for count < len(current.Pending) && current.Pending[count].Index == current.Pending[count-1].Index {
		count++
	}
	defer a.replica.leases.Drop(archiving)
	defer a.replica.leases.Use(archiving)()
	tree, err := record.Append(ctx, a.replica.store, current, current.Pending[:count])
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
	archive := state.Archive{Tree: tree, Segment: current.Segments + 1, Through: current.Pending[count-1].Index}
	return a.gateway.propose(state.Command{Archive: &archive}).Err
}

// trackRecord follows a change of the record's tree, as of a log index. The old
// tree is then like an expired version's: it lingers, and lagging followers are no longer
// sent the entry that names it. It needs mu.
func (r *replica) trackRecord(index uint64, old object.ID) {
	if old == r.state.Record.Tree {
		return
	}
	if !old.IsZero() {
		r.recordRefs.Linger(old, lingerFor)
		r.noteExpired(r.recordAt)
	}
	r.recordAt = index
}

// fetchRecord makes the record's tree whole in the store, and keeps it until a log index.
func (r *replica) fetchRecord(ctx context.Context, tree object.ID, until uint64, committed bool) error {
	if tree.IsZero() {
		return nil
	}
	defer r.leases.Drop(archiving) // also after a prefetch, or the next one would keep its lease
	defer r.leases.Use(archiving)()
	if whole, _ := r.store.Whole(tree); !whole { // the fetch meets the same error
		if err := r.fetchNamed(ctx, tree, committed); err != nil {
			return fmt.Errorf("fetch the permanent record: %w", err)
		}
	}
	return r.recordRefs.KeepUntil(until, tree)
}
