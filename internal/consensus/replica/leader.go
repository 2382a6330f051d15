package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

const (
	starvedTicks       = 50  // for which a failed fetch counts against the leader
	lostSnapshotTicks  = 30  // before a snapshot that nobody is working on is sent again
	staleSnapshotTicks = 600 // before the first that is being worked on is replaced by a newer
)

// A reign is what this node knows as the leader of one term.
type reign struct {
	began     int64
	fit       int64  // when it was last able to take proposals
	fed       int64  // when a quorum was last able to fetch its objects
	settled   bool   // it has applied an entry of its own term
	reseating uint64 // the index of its last change of membership
	followers map[uint64]*follower
}

// A follower is what one boot of a member has told this leader. The leader is
// its own follower.
type follower struct {
	claim          // only replies in this term count, for the index and for being proven
	passed  uint64 // how much of the claim raft has been told
	replied int64
	named   bool // an entry that names this boot has been proposed

	snapshotBusy int64 // when it was last sent, or seen to work on, a snapshot
	snapshotDue  int64 // when a newer snapshot may interrupt it
	interrupted  int
}

func (g *reign) follower(id uint64) *follower {
	if g.followers[id] == nil {
		g.followers[id] = &follower{replied: g.began}
	}
	return g.followers[id]
}

// leading reports whether this node may take proposals and confirm reads.
func (r *Replica) leading() bool { return r.reign != nil && r.reign.settled && r.proven() }

// countReply filters the replies to appends and heartbeats.
func (r *Replica) countReply(wasProven bool, m *pb.Message) {
	if r.reign == nil || m.GetTerm() != r.hard.Term {
		r.step(m) // raft takes nothing from it but the term
		return
	}
	f := r.reign.follower(m.GetFrom())
	f.replied, f.proven = r.now, f.proven || wasProven
	m = proto.CloneOf(m)
	switch {
	case m.GetType() == pb.MsgHeartbeatResp && !wasProven:
		m.Context = nil // so it confirms no read
	case m.GetType() == pb.MsgAppResp && !m.GetReject():
		f.upTo = max(f.upTo, m.GetIndex())
		m.Index = new(min(m.GetIndex(), r.countable(f)))
		f.passed = max(f.passed, m.GetIndex())
	}
	r.step(m)
	r.releaseClaims()
}

// countable returns how much of a follower's claim raft may know. Raft commits
// what any majority has, so an unproven claim is cut to what has a quorum already.
func (r *Replica) countable(f *follower) uint64 {
	if f.proven {
		return f.upTo
	}
	agreed := r.quorum(func(id uint64) claim { return r.reign.follower(id).claim })
	return min(f.upTo, max(agreed, r.hard.Commit))
}

// releaseClaims tells raft of the acknowledgements that have come to count.
func (r *Replica) releaseClaims() {
	r.reign.follower(r.id).proven = r.proven() // the others say so in every reply
	for _, s := range r.seats() {
		f := r.reign.follower(s.ID)
		if f.passed == f.upTo {
			continue
		}
		if index := r.countable(f); index > f.passed {
			f.passed = index
			r.step(&pb.Message{Type: pb.MsgAppResp.Enum(), From: new(s.ID), To: new(r.id), Term: new(r.hard.Term), Index: new(index)})
		}
	}
}

// forgetProgress makes raft start afresh with a member that has restarted, and
// may have less than it acknowledged. Raft lowers its record of that only by
// removing the member, so it is removed and added back, here alone. A stand-in
// that has nothing holds its place meanwhile, so the quorum never shrinks.
func (r *Replica) forgetProgress(id uint64) {
	r.reign.followers[id] = &follower{replied: r.now}
	s, ok := r.seat(id)
	if !ok {
		return
	}
	// Raft is not drained before the end, so what it sends meanwhile is harmless:
	// appends, which a follower checks, but no heartbeat, which it would trust.
	r.configure(pb.ConfChangeAddNode, standIn)
	r.configure(pb.ConfChangeRemoveNode, id)
	r.configure(s.addition(), id)
	r.configure(pb.ConfChangeRemoveNode, standIn)
	r.drain()
}

func (r *Replica) tickLeader() {
	if r.leading() && r.machine.err == nil {
		r.reign.fit = r.now
	}
	inTouch := func(p *peer) bool { return r.now-r.reign.follower(p.id).replied <= silenceTicks }
	if r.hasQuorumOf(func(p *peer) bool { return inTouch(p) && !p.last.Starved }) {
		r.reign.fed = r.now
	}
	switch {
	case !r.hasQuorumOf(inTouch):
		r.stepDown("no quorum has answered its heartbeats")
	case r.diskTrouble() != nil:
		r.giveWay(fmt.Sprint("it can't ", r.diskTrouble()))
	case r.lostEntry() != 0:
		r.giveWay("it has lost the only copy of an entry's objects")
	case r.now-r.reign.fit > 2*silenceTicks && r.hasSuccessor():
		r.giveWay("it can't take proposals, and a follower would do better")
	case r.now-r.reign.fed > starvedTicks+silenceTicks:
		// It may have lost the only copy of an entry's objects, and then only another
		// leader can go on. The wait is longer than any one failure counts.
		r.giveWay("no quorum can fetch an entry's objects")
	}
	if r.reign != nil {
		r.releaseClaims()
		r.tendLaggards()
		r.raft.Tick()
	}
}

// hasQuorumOf reports whether this node and the peers that pass a test are a quorum.
func (r *Replica) hasQuorumOf(test func(*peer) bool) bool {
	return r.quorum(func(id uint64) claim {
		if id == r.id {
			return claim{1, r.proven()}
		}
		if p := r.peer(id); test(p) {
			return claim{1, p.proven}
		}
		return claim{}
	}) > 0
}

// hasSuccessor reports whether a voter with the whole log would make a better
// leader than this one, which has long been unable to take proposals. One that
// knows of more commits may know that the objects a laggard waits for have expired.
func (r *Replica) hasSuccessor() bool {
	unwell := !r.proven() || r.machine.err != nil
	for _, p := range r.peers {
		f := r.reign.follower(p.id)
		if r.isVoter(p.id) && f.upTo == r.lastIndex() && (unwell && f.proven || p.last.Commit > r.hard.Commit) {
			return true
		}
	}
	return false
}

// Yield has this node give way, if it leads.
func (r *Replica) Yield() {
	if r.reign != nil {
		r.giveWay("it gave way")
		r.settle()
	}
}

// giveWay steps down, and lets the others stand first.
func (r *Replica) giveWay(why string) {
	r.election.restUntil = r.now + silenceTicks
	r.stepDown(why)
}

// stepDown ends this node's reign, unless it is the only voter. Raft has no call
// for that, but steps down when it checks its quorum twice with no reply between.
func (r *Replica) stepDown(why string) {
	for range 2 {
		r.step(&pb.Message{Type: pb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
	r.election.due, r.election.lastLoss = r.soon(), why
}

// tendLaggards sees that each follower that needs a snapshot has a useful one.
func (r *Replica) tendLaggards() {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == r.id {
			return
		}
		f := r.reign.follower(id)
		if progress.State != tracker.StateSnapshot {
			f.snapshotBusy, f.snapshotDue = r.now, r.now+staleSnapshotTicks<<min(f.interrupted, 10)
			if progress.Match+1 < r.firstIndex() {
				// It may be fetching for an entry whose objects are gone. Raft sees
				// that it needs a snapshot only when it probes.
				r.raft.ReportUnreachable(id)
			}
			return
		}
		if r.peer(id).last.Snapshot != 0 {
			f.snapshotBusy = r.now
		}
		stale := r.now > f.snapshotDue && progress.PendingSnapshot+1 < r.firstIndex()
		if stale {
			f.interrupted++ // patience doubles, so that any fetch finishes in the end
		}
		if stale || r.now-f.snapshotBusy > lostSnapshotTicks {
			f.snapshotBusy, f.snapshotDue = r.now, r.now+staleSnapshotTicks<<min(f.interrupted, 10)
			r.raft.ReportSnapshot(id, raft.SnapshotFailure)
		}
	})
}

// govern makes the next of the leader's own proposals, if one is due: the
// founding membership, a name for each unproven boot, a vote for a new member.
func (r *Replica) govern() bool {
	if r.reign == nil || !r.reign.settled || r.diskTrouble() != nil {
		return false
	}
	if !r.roll.founded() {
		return r.proposeSeats(r.seats(), nil, nil) == nil
	}
	for _, s := range r.roll.Seats {
		f := r.reign.follower(s.ID)
		boot, isProven := r.boot, r.proven()
		if p := r.peer(s.ID); p != nil {
			boot, isProven = p.boot, p.proven
		}
		if boot != 0 && !isProven && !f.named {
			f.named = r.propose(newBootEntry(s.ID, boot), nil) == nil
			return f.named
		}
		if !s.Voter && f.proven && r.now-f.replied <= 1 && f.upTo+r.keepEntries/8 >= r.hard.Commit && r.leading() {
			if r.proposeSeats(r.roll.with(seat{s.Member, true}), r.roll.Removed, nil) == nil {
				return true
			}
		}
	}
	return false
}
