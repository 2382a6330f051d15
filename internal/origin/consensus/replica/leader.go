package replica

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

const (
	failedFetchTicks   = 50  // for which a failed fetch counts against the leader
	lostSnapshotTicks  = 30  // before a snapshot that nobody is working on is sent again
	staleSnapshotTicks = 600 // before the first that is being worked on is replaced by a newer
)

// A leaderState is what this node knows as the leader of one term.
type leaderState struct {
	began int64
	// lastAble is when it was last able to take proposals.
	lastAble int64
	// lastFetchable is when a quorum last had no trouble fetching its entries' objects.
	lastFetchable int64
	// caughtUp says that it has applied an entry of its own term, and so all that
	// earlier leaders committed.
	caughtUp bool
	// newBoot says that a voter has restarted since its election.
	newBoot bool
	// pendingChange is the index of the last change of membership that it proposed,
	// and until then the end of the log that it was elected with.
	pendingChange uint64
	followers     map[uint64]*follower
}

// A follower is what one boot of a member has told this leader, in this term. It
// is replaced when the member restarts. The leader is its own follower.
type follower struct {
	// ack is the highest index that it has acknowledged, and whether it is proven.
	ack
	// passed is how much of that raft has been told. It is never above the ack,
	// and is below it only while the follower is unproven: see countable.
	passed   uint64
	replied  int64 // when, to anything
	answered bool  // it has replied at all
	named    bool  // an entry that names this boot has been proposed

	// It is level with the log while it reaches each goal, the commit index as of when
	// it reached the last, before levelUntil.
	goal       uint64
	levelUntil int64

	snapshotBusy int64  // when it was last sent, or seen to work on, a snapshot
	snapshotDue  int64  // when a newer snapshot may interrupt it
	interrupted  int    // how often one has
	snapshotSeen uint64 // the index of the last that it was seen to work on
}

// restartSnapshotTimers allows twice as long after each interruption, so that any
// fetch finishes in the end.
func (f *follower) restartSnapshotTimers(now int64) {
	f.snapshotBusy = now
	f.snapshotDue = now + staleSnapshotTicks<<min(f.interrupted, 10)
}

func (l *leaderState) follower(id uint64) *follower {
	if l.followers[id] == nil {
		l.followers[id] = &follower{replied: l.began}
	}
	return l.followers[id]
}

// leading reports whether this node may take proposals and confirm reads.
func (r *Replica) leading() bool { return r.leaderState != nil && r.leaderState.caughtUp && r.proven() }

// countReply filters the replies to appends and heartbeats.
func (r *Replica) countReply(wasProven bool, m *pb.Message) {
	if r.leaderState == nil || m.GetTerm() != r.hard.Term {
		r.step(m) // raft takes nothing from it but the term
		return
	}
	f := r.leaderState.follower(m.GetFrom())
	f.replied = r.now
	f.answered = true
	f.proven = f.proven || wasProven
	m = proto.CloneOf(m)
	switch {
	case m.GetType() == pb.MsgHeartbeatResp && !wasProven:
		m.Context = nil // so it confirms no read
	case m.GetType() == pb.MsgAppResp && !m.GetReject():
		f.upTo = max(f.upTo, m.GetIndex())
		m.Index = new(min(m.GetIndex(), r.countable(f)))
		f.passed = max(f.passed, m.GetIndex())
	}
	if f.upTo >= cmp.Or(f.goal, r.hard.Commit) {
		f.goal = r.hard.Commit
		f.levelUntil = r.now + silenceTicks
	}
	r.step(m)
	r.releaseAcks()
}

// countable returns how much of a follower's ack raft may know. Raft commits
// what any majority has, so an unproven ack is cut to what has a quorum already.
func (r *Replica) countable(f *follower) uint64 {
	if f.proven {
		return f.upTo
	}
	agreed := r.quorum(func(id uint64) ack { return r.leaderState.follower(id).ack })
	return min(f.upTo, max(agreed, r.hard.Commit))
}

// releaseAcks tells raft of the acknowledgements that have come to count.
func (r *Replica) releaseAcks() {
	r.leaderState.follower(r.id).proven = r.proven() // the others say so in every reply
	for _, s := range r.members() {
		f := r.leaderState.follower(s.ID)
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
// removing the member, so it is removed and added back, here alone. A placeholder
// that has nothing holds its place meanwhile, so the quorum never shrinks.
func (r *Replica) forgetProgress(id uint64) {
	r.leaderState.followers[id] = &follower{replied: r.now}
	s, ok := r.member(id)
	if !ok {
		return
	}
	// Raft is not drained before the end, so what it sends meanwhile is harmless:
	// appends, which a follower checks, but no heartbeat, which it would trust.
	r.configure(pb.ConfChangeAddNode, placeholderID)
	r.configure(pb.ConfChangeRemoveNode, id)
	r.configure(s.addition(), id)
	r.configure(pb.ConfChangeRemoveNode, placeholderID)
	r.drain()
}

func (r *Replica) tickLeader() {
	if r.leading() && r.machine.err == nil {
		r.leaderState.lastAble = r.now
	}
	if r.hasQuorumOf(func(p *peer) bool { return r.answers(p) && !p.last.FetchFailing }) {
		r.leaderState.lastFetchable = r.now
	}
	switch {
	case !r.hasQuorumOf(r.answers):
		r.stepDown("no quorum has answered its heartbeats")
	case r.leaderState.newBoot && r.awaitsMandate():
		r.stepDown("a node has restarted, and must vote again to count")
	case r.diskError() != nil:
		r.yield(fmt.Sprint("it can't ", r.diskError()))
	case r.holdsLostEntry():
		r.yield("it has lost the only copy of an entry's objects")
	case r.now-r.leaderState.lastAble > 2*silenceTicks && r.hasSuccessor():
		r.yield("it can't take proposals, and a follower would do better")
	case r.now-r.leaderState.lastFetchable > failedFetchTicks+silenceTicks:
		// It may have lost the only copy of an entry's objects, and then only another
		// leader can go on. The wait is longer than any one failure counts.
		r.yield("no quorum can fetch an entry's objects")
	}
	if r.leaderState != nil {
		r.releaseAcks()
		r.checkSnapshots()
		r.raft.Tick()
	}
}

// answers reports whether a peer has lately replied to this leader, or has yet to have the time.
func (r *Replica) answers(p *peer) bool {
	return r.now-r.leaderState.follower(p.id).replied <= silenceTicks
}

// hasQuorumOf reports whether this node and the peers that pass a test are a quorum.
func (r *Replica) hasQuorumOf(test func(*peer) bool) bool {
	return r.quorum(func(id uint64) ack {
		if id == r.id {
			return ack{upTo: 1, proven: r.proven()}
		}
		if p := r.peer(id); test(p) {
			return ack{upTo: 1, proven: p.proven()}
		}
		return ack{}
	}) > 0
}

// hasSuccessor reports whether a voter with the whole log would make a better
// leader than this one, which has long been unable to take proposals. One that
// knows of more commits may know that the objects a laggard waits for have expired.
func (r *Replica) hasSuccessor() bool {
	unable := (!r.proven() && !r.awaitsEveryVoter()) || r.machine.err != nil
	for _, p := range r.peers {
		f := r.leaderState.follower(p.id)
		if !r.isVoter(p.id) || f.upTo != r.lastIndex() {
			continue
		}
		if (unable && f.proven) || p.last.Commit > r.hard.Commit {
			return true
		}
	}
	return false
}

// awaitsEveryVoter reports whether this term's first commit is still to come, and needs them all.
// Any other leader would wait as long, and the slowest would have to begin its fetch again.
func (r *Replica) awaitsEveryVoter() bool {
	return value(r.log.Term(r.hard.Commit)) < r.hard.Term && !r.hasQuorumOf((*peer).proven)
}

// Yield has this node give way, if it leads.
func (r *Replica) Yield() {
	if r.leaderState != nil {
		r.yield("it gave way")
		r.advance()
	}
}

// yield steps down, and lets the others stand first.
func (r *Replica) yield(why string) {
	r.election.restUntil = r.now + silenceTicks
	r.stepDown(why)
}

// stepDown ends this node's leadership, unless it is the only voter. Raft has no call
// for that, but steps down when it checks its quorum twice with no reply between.
func (r *Replica) stepDown(why string) {
	for range 2 {
		r.step(&pb.Message{Type: pb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
	r.election.due = r.soon()
	r.election.lastLoss = why
}

// checkSnapshots sees that each follower that needs a snapshot has a useful one.
func (r *Replica) checkSnapshots() {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == r.id {
			return
		}
		f := r.leaderState.follower(id)
		if progress.State != tracker.StateSnapshot {
			f.restartSnapshotTimers(r.now)
			if progress.Match+1 < r.firstIndex() {
				// It may be fetching for an entry whose objects are gone. Raft sees
				// that it needs a snapshot only when it probes.
				r.raft.ReportUnreachable(id)
			}
			return
		}
		last := r.peer(id).last
		if last.Snapshot != 0 {
			f.snapshotBusy = r.now
			f.snapshotSeen = last.Snapshot
		}
		failed := last.Snapshot == 0 && last.FetchFailing && f.snapshotSeen == progress.PendingSnapshot
		taken := progress.Match >= progress.PendingSnapshot // raft waits on if the log has moved past it
		replaceable := (failed || taken) && r.machine.snapshotIndex > progress.PendingSnapshot
		stale := r.now > f.snapshotDue && progress.PendingSnapshot+1 < r.firstIndex()
		if stale {
			f.interrupted++
		}
		if stale || replaceable || r.now-f.snapshotBusy > lostSnapshotTicks {
			f.restartSnapshotTimers(r.now)
			r.raft.ReportSnapshot(id, raft.SnapshotFailure)
		}
	})
}

// proposeUpkeep makes the next of the leader's own proposals, if one is due: the
// founding membership, a name for a boot, a vote for a new member.
func (r *Replica) proposeUpkeep() bool {
	if r.leaderState == nil || !r.leaderState.caughtUp || r.diskError() != nil || r.proof.taint.Forked {
		return false
	}
	if !r.membership.founded() {
		return r.proposeMembers(r.members(), nil, nil) == nil
	}
	for _, s := range r.membership.Members {
		f := r.leaderState.follower(s.ID)
		if boot, due := r.bootToName(s.ID, f); due {
			f.named = r.propose(newBootEntry(s.ID, boot), nil) == nil
			return f.named
		}
		if !s.Voter && r.leading() && r.readyToVote(f) && (!s.Guarded || r.everyVoterHasMembership()) {
			promoted := r.membership.with(member{Member: s.Member, Voter: true})
			if r.proposeMembers(promoted, r.membership.Removed, nil) == nil {
				return true
			}
		}
	}
	return false
}

// bootToName returns a member's boot, and whether it is due an entry that names it:
// it is unproven, or of a lineage that the log doesn't know, as after a vouch. A boot
// that has not answered in this term may have ended, and must not supersede a later one.
func (r *Replica) bootToName(id uint64, f *follower) (boot uint64, due bool) {
	boot = r.boot
	isProven := r.proven()
	if p := r.peer(id); p != nil {
		boot = p.boot
		isProven = p.proven()
	}
	known := isProven && sameLineage(r.membership.Boots[id], boot)
	return boot, f.answered && !f.named && !known
}

// readyToVote reports whether a new member is proven, responsive and nearly level
// with the log, so that giving it a vote won't hold up commits.
func (r *Replica) readyToVote(f *follower) bool {
	return f.proven && r.now-f.replied <= 1 && f.upTo+r.keepEntries/8 >= r.hard.Commit
}

func (r *Replica) everyVoterHasMembership() bool {
	return !slices.ContainsFunc(r.members(), func(s member) bool {
		return s.Voter && r.leaderState.follower(s.ID).upTo < r.leaderState.pendingChange
	})
}

// isLevel reports whether a follower is keeping up with the log.
func (r *Replica) isLevel(p *peer) bool { return r.now < r.leaderState.follower(p.id).levelUntil }
