package replica

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	maxLogBytes  = 32 << 20 // of applied entries
	compactTicks = 10       // between snapshots, however often they are asked for
	// After a snapshot, the next that no follower needs waits a tick for each restBytes of it. So their cost is
	// a MiB a second, whatever the state's size.
	restBytes = 1 << 20 / ticksPerSecond
)

// machine feeds the host's state machine, one task at a time.
type machine struct {
	attempt
	queue   []task
	applied uint64

	snapshotIndex uint64
	logBytes      int    // applied since that snapshot
	wantSnapshot  bool   // though the log is short
	dropThrough   uint64 // at the next snapshot
	nextSnapshot  int64
	restUntil     int64
}

// A task is an entry to apply, or else a snapshot to restore.
type task struct {
	entry    *pb.Entry
	snapshot *pb.Snapshot
}

// Compact asks for a snapshot soon, and for the entries up to through to go.
func (r *Replica) Compact(through uint64) {
	r.machine.wantSnapshot = true
	r.machine.dropThrough = max(r.machine.dropThrough, through)
	r.advance()
}

func (r *Replica) localError() error { return cmp.Or(r.diskError(), r.machine.err) }

// runMachine starts the next task. It returns true if that is finished already.
func (r *Replica) runMachine() bool {
	m := &r.machine
	if m.running || !r.disk.replayable {
		return false
	}
	if r.snapshotDue() {
		if m.begin(r.now) {
			r.takeSnapshot()
		}
		return false
	}
	if len(m.queue) == 0 {
		return false
	}
	next := m.queue[0]
	data, isCommand := payload(next.entry)
	switch {
	case next.entry.GetIndex() > r.disk.commit:
		// Wait until the commit index is on disk. Applying the entry may free objects.
		// A node that then forgot the commit would offer lagging followers the earlier
		// entries, whose objects they could never get.
	case next.entry != nil && !isCommand:
		r.finishEntry(next.entry, nil)
		return true
	case !m.begin(r.now):
		// The last try failed only a moment ago.
	case isCommand:
		r.host.Apply(next.entry.GetIndex(), data, func(result any, err error) {
			if r.endTask("apply an entry", err) {
				r.finishEntry(next.entry, result)
			}
			r.advance()
		})
	default:
		index := next.snapshot.GetMetadata().GetIndex()
		restored, state, _ := decodeSnapshot(next.snapshot) // it was checked on arrival
		r.host.Restore(index, state, r.later(func(err error) {
			if r.endTask("restore a snapshot", err) {
				m.queue = m.queue[1:]
				m.applied = index
				r.noteMembership(restored)
				r.abandonSnapshotted(index)
			}
		}))
	}
	return false
}

func (r *Replica) endTask(what string, err error) bool {
	if err != nil {
		err = fmt.Errorf("%s: %w", what, err)
		r.abandonProposals(0, err)
	}
	return r.machine.end(r.now, err)
}

// abandonSnapshotted gives up on proposals that arrived inside a snapshot.
func (r *Replica) abandonSnapshotted(index uint64) {
	if len(r.proposals) > 0 && r.proposals[0].index <= index {
		r.abandonProposals(0, errLeadershipLost)
	}
}

func (r *Replica) finishEntry(e *pb.Entry, result any) {
	m := &r.machine
	m.queue[0] = task{}
	m.queue = m.queue[1:]
	m.applied = e.GetIndex()
	m.logBytes += len(e.Data)
	if e.GetIndex() > m.snapshotIndex { // or a snapshot has brought a later membership
		r.membership = r.membership.after(e)
		r.noteMembership(r.membership)
		if e.GetType() == pb.EntryConfChange {
			r.reconfigureRaft()
			m.wantSnapshot, m.restUntil = true, 0 // raft refuses a snapshot that doesn't name its receiver
		}
	}
	r.step(&pb.Message{Type: pb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), To: new(r.id), Entries: []*pb.Entry{e}})
	if r.leaderState != nil && e.GetTerm() == r.hard.Term {
		r.leaderState.caughtUp = true
		r.election.failures = 0
	}
	r.finishProposal(e.GetIndex(), result)
}

func (r *Replica) snapshotDue() bool {
	m := &r.machine
	if !r.membership.founded() || m.applied < m.snapshotIndex || r.now < m.nextSnapshot {
		return false
	}
	if m.logBytes >= maxLogBytes {
		return true
	}
	if r.now < m.restUntil {
		return m.wantSnapshot && r.hasLaggard()
	}
	return m.wantSnapshot || m.applied-m.snapshotIndex >= r.keepEntries
}

// hasLaggard reports whether this node leads, and a follower may be sent entries or a snapshot whose objects are gone.
func (r *Replica) hasLaggard() (found bool) {
	if r.leaderState == nil {
		return false
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		f := r.leaderState.follower(id)
		if id == r.id || !f.answered || r.now-f.replied > silenceTicks {
			return
		}
		if progress.State == tracker.StateSnapshot {
			isFetching := r.peer(id).last.Snapshot != 0
			found = found || !isFetching || r.now+compactTicks > f.snapshotDue
		} else {
			found = found || progress.Match < r.machine.dropThrough
		}
	})
	return found
}

// takeSnapshot snapshots the applied state, and drops old entries.
func (r *Replica) takeSnapshot() {
	m := &r.machine
	r.host.Snapshot(func(state []byte, err error) {
		defer r.advance()
		if !r.endTask("take a snapshot", err) || m.applied < m.snapshotIndex { // the leader's has come meanwhile
			return
		}
		if m.applied > m.snapshotIndex {
			value(r.log.CreateSnapshot(m.applied, r.membership.confState(), encodeSnapshot(r.membership, state)))
			r.disk.rewrite = true
		}
		if through := min(max(m.dropThrough, r.lastDroppable()), m.applied); through >= r.firstIndex() {
			must(r.log.Compact(through))
		}
		m.snapshotIndex = m.applied
		m.logBytes = 0
		m.nextSnapshot = r.now + compactTicks
		m.restUntil = r.now + int64(len(state)/restBytes)
		m.wantSnapshot = false
		m.dropThrough = 0
	})
}

// lastDroppable returns the index of the last entry that isn't worth keeping for a laggard.
func (r *Replica) lastDroppable() uint64 {
	var count uint64
	var size int
	for _, e := range slices.Backward(r.entriesFrom(0)) {
		if e.GetIndex() > r.machine.applied {
			continue
		}
		count++
		size += len(e.Data)
		if count > r.keepEntries || size > maxLogBytes {
			return e.GetIndex()
		}
	}
	return 0
}
