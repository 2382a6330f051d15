package replica

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// An election holds the timer and the tally. Raft's own timer is never ticked,
// because it draws on a random source that can't be seeded. Its own tally would
// take any majority, so votes wait here until they are a quorum.
type election struct {
	contact   int64 // when the leader was last heard
	due       int64 // when to ask for votes
	restUntil int64 // a leader that gave way does not stand before
	failures  int64 // candidacies since there was last a leader
	deferred  int64 // ticks since then for which it has let the proven stand
	ballots   []ballot
	// early is a request for a pre-vote that came while this node still had a leader, and since that was last heard.
	early      *pb.Message
	falseAlarm int64  // when the leader was last heard after such a request
	lastLoss   string // see [Status]
	successor  uint64 // see [Replica.SetSuccessor]
	// regressed says that this node's last candidacy had every vote it needed, but
	// a majority of the voters remember holding more than it does.
	regressed bool
}

// A ballot is a vote or a pre-vote for this node.
type ballot struct {
	message *pb.Message
	proven  bool // whether the voter was, when it voted
}

// soon returns a random one of the next few ticks.
func (r *Replica) soon() int64 { return r.now + 1 + r.random.Int64N(retryTicks) }

// noteContact restarts the timer if m came from the leader or won this node's vote. It is called when m
// arrives: the gate may hold it until its sender is long gone.
func (r *Replica) noteContact(m *pb.Message) {
	if m.GetTerm() != r.hard.Term {
		return
	}
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		r.election.contact = r.now
		if r.election.early != nil {
			r.election.early, r.election.falseAlarm = nil, r.now
		}
		r.election.failures = 0
		r.election.deferred = 0
		r.election.regressed = false
		r.election.due = r.soon() + silenceTicks
	case pb.MsgVote:
		if r.hard.Vote == m.GetFrom() {
			r.election.due = r.soon() + silenceTicks
		}
	}
}

// suspect stops trusting id as the leader, if it is that. Pre-votes keep this
// from deposing a leader that a majority still hears.
func (r *Replica) suspect(id uint64, why string) {
	if r.leaderState == nil && id == r.leader && id != 0 {
		must(r.raft.ForgetLeader())
		r.drain()
		r.election.due = r.soon()
		r.election.lastLoss = why
	}
}

// successorTicks are enough for a pre-vote across the world.
const successorTicks = 4

// SetSuccessor says which node should stand first if this leader is lost. Only the timing of an election rests on that.
func (r *Replica) SetSuccessor(leader, successor uint64) {
	if leader == r.leader {
		r.election.successor = successor
	}
}

// loseLeader is suspect for a leader that may be gone. One that has given way has no successor, as that might be no fitter.
func (r *Replica) loseLeader(id uint64, why string) {
	if r.leaderState != nil || id != r.leader || id == 0 {
		return
	}
	r.suspect(id, why)
	if r.election.successor == r.id {
		r.election.due = r.now // the others keep its request until they have lost the leader too
	} else if p := r.peer(r.election.successor); p != nil && r.reachable(p) && !p.disconnected && p.proven() {
		r.election.due = r.now + successorTicks + r.random.Int64N(3)
	}
	if early := r.election.early; early != nil { // its sender was the first to miss the leader, and would be slow to ask again
		r.election.early = nil
		r.considerCandidate(early)
	}
}

// awaitVotes gives a candidacy time, and more after each failure: a vote costs
// two syncs, on disks that may be very slow.
func (r *Replica) awaitVotes() {
	r.election.failures = min(r.election.failures+1, 8)
	r.election.due = r.soon() + 2*retryTicks*r.election.failures
}

func (r *Replica) tickElection() {
	if r.proof.taint.Forked {
		return
	}
	if r.now-r.election.contact >= r.patienceWithLeader() {
		r.loseLeader(r.leader, "it has been silent too long")
	}
	if r.leader == 0 && r.role != raft.StateCandidate {
		r.learnCommits()
	}
	if r.defersToProven() {
		r.election.deferred++
		return
	}
	if r.now < r.election.due || r.now < r.election.restUntil {
		return
	}
	if r.listening() || r.awaitsWord() || r.diskError() != nil || r.holdsLostEntry() {
		return
	}
	firstTry := r.election.due == 0
	if firstTry && r.random.IntN(2) != 0 {
		return // so that nodes which start together don't stand together
	}
	r.election.due = r.soon()
	must(r.raft.Campaign())
}

// defersToProven reports whether this node should let a proven majority elect one of their own, since it may need long to
// make its store whole. They get only a few seconds, in case they can't reach each other.
func (r *Replica) defersToProven() bool {
	return !r.proven() && r.election.deferred < 3*silenceTicks && r.quorum(func(id uint64) ack {
		if p := r.peer(id); p != nil && r.reachable(p) && !p.disconnected {
			return ack{upTo: 1, proven: p.proven()}
		}
		return ack{}
	}) > 0
}

// learnCommits takes peers' word that entries in this log are committed. With
// no leader to say so, a node could otherwise wait for ever for the vote of a
// member whose removal it holds. Raft takes a commit index only from a heartbeat.
func (r *Replica) learnCommits() {
	for _, p := range r.peers {
		if !p.forked && p.last.Commit > r.hard.Commit && r.holds(p.last.Commit, p.last.CommitTerm) {
			// The term goes with it, so that no leader from before that commit is followed.
			term := max(p.last.Term, r.hard.Term)
			must(r.raft.Step(&pb.Message{Type: pb.MsgHeartbeat.Enum(), From: new(p.id), To: new(r.id), Term: &term, Commit: new(p.last.Commit)}))
			must(r.raft.ForgetLeader())
			r.drain()
		}
	}
}

// listenTicks is long enough to be greeted by any node that is up and knows of this one.
const listenTicks = 5

// listening reports whether this node has only just started, on a disk that may be old
// or a machine that it had left. Its log and the operator's list may both be from when it was the sole
// voter, so it gives any later members time to object.
func (r *Replica) listening() bool {
	return r.now < listenTicks && len(r.otherVoters()) == 0
}

// campaignAlone spares a sole voter the wait for its timer.
func (r *Replica) campaignAlone() bool {
	if r.role != raft.StateFollower || len(r.peers) > 0 || r.listening() || r.awaitsWord() || r.diskError() != nil || r.proof.taint.Forked {
		return false
	}
	must(r.raft.Campaign())
	r.drain()
	return r.role != raft.StateFollower
}

// considerCandidate takes a request for a vote or a pre-vote.
func (r *Replica) considerCandidate(m *pb.Message) {
	// Raft would repeat a vote. But it never asks twice, so this is a duplicate, or
	// a candidate that has forgotten the term and may have led it already.
	repeated := m.GetType() == pb.MsgVote && m.GetTerm() == r.hard.Term && m.GetFrom() == r.hard.Vote
	if repeated || r.diskError() != nil {
		return
	}
	if m.GetType() == pb.MsgPreVote && r.leader != 0 {
		r.election.early = m
	}
	end := r.endAt(r.lastIndex())
	if r.holdsLostEntry() && !candidateEnd(m).before(r.endAt(r.hard.Commit)) {
		// Raft compares whole logs, so it is told that the candidate's is as long.
		m = proto.CloneOf(m)
		m.LogTerm = &end.Term
		m.Index = &end.Index
	}

	// Of two rivals, the better has the longer log, or else the lower ID.
	theirEnd := candidateEnd(m)
	better := theirEnd.before(end) || (theirEnd == end && r.id < m.GetFrom())
	switch {
	case r.role == raft.StatePreCandidate && !better:
		r.election.ballots = nil // if both went on, they would split the vote
	case r.role == raft.StateCandidate && better && m.GetType() == pb.MsgVote && m.GetTerm() == r.hard.Term:
		r.election.due = min(r.election.due, r.now+retryTicks) // it is split: try again before the rival does
	}
	r.step(m)
	r.noteContact(m)
	r.noteVote(m)
}

func candidateEnd(m *pb.Message) LogEnd { return LogEnd{Term: m.GetLogTerm(), Index: m.GetIndex()} }

func isVoteResponse(m *pb.Message) bool {
	return m.GetType() == pb.MsgVoteResp || m.GetType() == pb.MsgPreVoteResp
}

// sendVote sends a vote with this node's standing when it cast it. If the node
// knows that its log used to be longer, the message's context says how long.
func (r *Replica) sendVote(vote reply) {
	p := r.peer(vote.message.GetTo())
	if vote.boot == 0 || vote.boot != p.boot {
		return
	}
	if former := r.proof.taint.Former; former.Index != 0 {
		vote.message.Context = value(binary.Append(nil, binary.LittleEndian, former))
	}
	e := r.envelope(p, vote.boot, vote.message)
	e.Proven = vote.proven && r.proven()
	r.host.Send(r.locate(p.id), e)
}

// majorityHeldMore reports whether a majority of the voters know that their logs
// used to be ahead of this one. The part that they have lost may have been
// committed, so to lead from here could give a version's number to other content.
func (r *Replica) majorityHeldMore(ballots []ballot) bool {
	end := r.endAt(r.lastIndex())
	ahead := 0
	for _, g := range ballots {
		var former LogEnd
		if g.message.GetFrom() == r.id {
			former = r.proof.taint.Former
		} else if _, err := binary.Decode(g.message.Context, binary.LittleEndian, &former); err != nil {
			continue // that voter knows of no loss
		}
		if r.isVoter(g.message.GetFrom()) && end.before(former) {
			ahead++
		}
	}
	return ahead >= majorityOf(len(r.otherVoters())+1)
}

// countVote holds ballots back until they make a quorum, and then steps them all.
func (r *Replica) countVote(wasProven bool, m *pb.Message) {
	if m.GetReject() {
		r.step(m)
		return
	}
	role := raft.StateCandidate
	term := r.hard.Term
	if m.GetType() == pb.MsgPreVoteResp {
		role = raft.StatePreCandidate
		term++
	}
	if r.role != role || m.GetTerm() != term {
		return
	}
	ballots := slices.DeleteFunc(r.election.ballots, func(g ballot) bool { return g.message.GetFrom() == m.GetFrom() })
	ballots = append(ballots, ballot{m, wasProven})
	r.election.ballots = ballots

	ackOf := func(id uint64) ack {
		i := slices.IndexFunc(ballots, func(g ballot) bool { return g.message.GetFrom() == id })
		if i < 0 {
			return ack{}
		}
		// An unproven candidate needs everyone. Where a proven majority could elect
		// it, they can elect one of their own, which is sure to have its objects.
		return ack{upTo: 1, proven: ballots[i].proven && r.proven()}
	}
	// Its own vote comes once that is on disk, and must be among them.
	if ackOf(r.id).upTo == 0 || r.quorum(ackOf) == 0 || (role == raft.StatePreCandidate && r.defersToProven()) {
		return
	}
	r.election.regressed = r.majorityHeldMore(ballots)
	if r.election.regressed {
		return
	}
	for _, g := range ballots {
		r.step(g.message)
	}
}
