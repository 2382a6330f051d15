package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// An election holds the timer and the tally. Raft's own timer is never ticked,
// because it draws on a random source that can't be seeded.
type election struct {
	contact   int64 // when the leader was last heard
	due       int64 // when to ask for votes
	restUntil int64 // a leader that gave way does not stand before
	failures  int64 // candidacies since there was last a leader
	grants    []grant
}

type grant struct {
	message *pb.Message
	proven  bool
}

// within returns a tick that is 1 to n from now.
func (r *Replica) within(n int64) int64 { return r.now + 1 + r.random.Int64N(n) }

// noteContact restarts the timer if m came from the leader or won this node's vote.
func (r *Replica) noteContact(m *pb.Message) {
	if m.GetTerm() != r.hard.Term {
		return
	}
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		r.election.contact, r.election.failures = r.now, 0
		r.election.due = r.within(retryTicks) + silenceTicks
	case pb.MsgVote:
		if r.hard.Vote == m.GetFrom() {
			r.election.due = r.within(retryTicks) + silenceTicks
		}
	}
}

// suspect stops trusting id as the leader, if it is that. Pre-votes keep this
// from deposing a leader that a majority still hears.
func (r *Replica) suspect(id uint64) {
	if r.reign == nil && id == r.leader && id != 0 {
		must(r.raft.ForgetLeader())
		r.drain()
		r.election.due = r.within(retryTicks)
	}
}

// awaitVotes gives a candidacy time, and more after each failure: a vote costs
// two syncs, on disks that may be very slow.
func (r *Replica) awaitVotes() {
	r.election.failures = min(r.election.failures+1, 8)
	r.election.due = r.within(retryTicks) + 2*retryTicks*r.election.failures
}

func (r *Replica) tickElection() {
	if r.now-r.election.contact >= silenceTicks {
		r.suspect(r.leader)
	}
	if r.now < r.election.due || r.now < r.election.restUntil || r.diskTrouble() != nil {
		return
	}
	if r.election.due != 0 || r.random.IntN(2) == 0 { // nodes that start together don't stand together
		r.election.due = r.within(retryTicks)
		must(r.raft.Campaign())
	}
}

// campaignAlone spares a sole voter the wait for its timer.
func (r *Replica) campaignAlone() bool {
	if r.role != raft.StateFollower || len(r.peers) > 0 || r.diskTrouble() != nil {
		return false
	}
	must(r.raft.Campaign())
	r.drain()
	return r.role != raft.StateFollower
}

// yieldTo drops this node's round of pre-votes if a better rival's crosses it.
// Otherwise both would stand, and split the vote.
func (r *Replica) yieldTo(rival *pb.Message) {
	last := r.lastIndex()
	mine := []uint64{value(r.log.Term(last)), last, rival.GetFrom()}
	theirs := []uint64{rival.GetLogTerm(), rival.GetIndex(), r.id}
	if r.role == raft.StatePreCandidate && slices.Compare(theirs, mine) > 0 {
		r.election.grants = nil
	}
}

// countVote holds grants back until they make a quorum, and then steps them all.
func (r *Replica) countVote(wasProven bool, m *pb.Message) {
	if m.GetReject() {
		r.step(m)
		return
	}
	role, term := raft.StateCandidate, r.hard.Term
	if m.GetType() == pb.MsgPreVoteResp {
		role, term = raft.StatePreCandidate, term+1
	}
	if r.role != role || m.GetTerm() != term {
		return
	}
	grants := slices.DeleteFunc(r.election.grants, func(g grant) bool { return g.message.GetFrom() == m.GetFrom() })
	grants = append(grants, grant{m, wasProven})
	r.election.grants = grants

	claimOf := func(id uint64) claim {
		i := slices.IndexFunc(grants, func(g grant) bool { return g.message.GetFrom() == id })
		if i < 0 {
			return claim{}
		}
		// An unproven candidate may have led this very term in a boot that it has
		// forgotten, and its voters would vote for it again. So it needs everyone.
		return claim{upTo: 1, proven: grants[i].proven && r.proven()}
	}
	// Its own vote comes once that is on disk, and must be among them.
	if claimOf(r.id).upTo == 0 || r.quorum(claimOf) == 0 {
		return
	}
	for _, g := range grants {
		r.step(g.message)
	}
}
