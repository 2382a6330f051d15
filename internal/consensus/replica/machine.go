package replica

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

const (
	maxLogBytes  = 32 << 20 // of applied entries
	compactTicks = 10       // between snapshots, however often they are asked for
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
}

// A task is an entry to apply, or else a snapshot to restore.
type task struct {
	entry    *pb.Entry
	snapshot *pb.Snapshot
}

// Compact asks for a snapshot soon, and for the entries up to through to go.
func (r *Replica) Compact(through uint64) {
	r.machine.wantSnapshot, r.machine.dropThrough = true, max(r.machine.dropThrough, through)
	r.settle()
}

func (r *Replica) localTrouble() error { return cmp.Or(r.diskTrouble(), r.machine.err) }

// runMachine starts the next task. It returns true if that is finished already.
func (r *Replica) runMachine() bool {
	m := &r.machine
	if m.running {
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
	data, ok := payload(next.entry)
	switch {
	case next.entry.GetIndex() > r.disk.commit:
		// Applying it may free objects. A node that then forgot the commit would
		// offer laggards the earlier entries, whose objects they could never get.
	case next.entry != nil && !ok:
		r.finishEntry(next.entry, nil)
		return true
	case !m.begin(r.now):
	case ok:
		r.host.Apply(next.entry.GetIndex(), data, func(result any, err error) {
			if r.endTask("apply an entry", err) {
				r.finishEntry(next.entry, result)
			}
			r.settle()
		})
	default:
		index := next.snapshot.GetMetadata().GetIndex()
		restored, state, _ := decodeSnapshot(next.snapshot) // it was checked on arrival
		r.host.Restore(index, state, r.later(func(err error) {
			if r.endTask("restore a snapshot", err) {
				m.queue, m.applied = m.queue[1:], index
				r.noteRoll(restored)
				r.abandonOvertaken(index)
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

// abandonOvertaken gives up on proposals that arrived inside a snapshot.
func (r *Replica) abandonOvertaken(index uint64) {
	if len(r.proposals) > 0 && r.proposals[0].index <= index {
		r.abandonProposals(0, errLeadershipLost)
	}
}

func (r *Replica) finishEntry(e *pb.Entry, result any) {
	m := &r.machine
	m.queue[0] = task{}
	m.queue, m.applied = m.queue[1:], e.GetIndex()
	m.logBytes += len(e.Data)
	if e.GetIndex() > m.snapshotIndex { // or a snapshot has brought a later roll
		r.roll = r.roll.after(e)
		r.noteRoll(r.roll)
		if e.GetType() == pb.EntryConfChange {
			r.reseat()
			m.wantSnapshot = true // raft refuses a snapshot that doesn't name its receiver
		}
	}
	r.step(&pb.Message{Type: pb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), To: new(r.id), Entries: []*pb.Entry{e}})
	if r.reign != nil && e.GetTerm() == r.hard.Term {
		r.reign.settled, r.election.failures = true, 0
	}
	r.finishProposal(e.GetIndex(), result)
}

func (r *Replica) snapshotDue() bool {
	m := &r.machine
	if !r.roll.founded() || m.applied < m.snapshotIndex || r.now < m.nextSnapshot {
		return false
	}
	return m.wantSnapshot || m.applied-m.snapshotIndex >= r.keepEntries || m.logBytes >= maxLogBytes
}

// takeSnapshot snapshots the applied state, and drops old entries.
func (r *Replica) takeSnapshot() {
	m := &r.machine
	r.host.Snapshot(func(state []byte, err error) {
		defer r.settle()
		if !r.endTask("take a snapshot", err) || m.applied < m.snapshotIndex { // the leader's has come meanwhile
			return
		}
		if m.applied > m.snapshotIndex {
			value(r.log.CreateSnapshot(m.applied, r.roll.confState(), encodeSnapshot(r.roll, state)))
			r.disk.rewrite = true
		}
		if through := min(max(m.dropThrough, r.surplus()), m.applied); through >= r.firstIndex() {
			must(r.log.Compact(through))
		}
		m.snapshotIndex, m.logBytes, m.nextSnapshot = m.applied, 0, r.now+compactTicks
		m.wantSnapshot, m.dropThrough = false, 0
	})
}

// surplus returns the index of the last entry that isn't worth keeping for a laggard.
func (r *Replica) surplus() uint64 {
	var count uint64
	var size int
	for _, e := range slices.Backward(r.entriesFrom(0)) {
		if e.GetIndex() > r.machine.applied {
			continue
		}
		if count, size = count+1, size+len(e.Data); count > r.keepEntries || size > maxLogBytes {
			return e.GetIndex()
		}
	}
	return 0
}
