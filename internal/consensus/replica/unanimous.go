package replica

import pb "go.etcd.io/raft/v3/raftpb"

// After a power cut of all nodes, the entries that prove them need every voter. One with no room for
// objects can vote, but can't store those entries, and would hold the others up for good.
//
// But an unproven node leads only if every voter has elected it, so its log has all that was committed before it
// stood. A boot that voted in that election had begun by then. Once it holds an entry of that term, it
// therefore has every promise of its earlier boots that can still matter.
//
// Like a vouch, this leaves no trace on a majority, so it waits until any mark on another machine has lapsed.

// A mandate is what this boot knows of an election that needed every voter.
type mandate struct {
	votedIn  uint64 // the last term in which it voted for another node
	votedFor uint64 // that node's boot
	index    uint64 // the end of its log when it first held an entry of such a term, or zero
	due      int64  // when its log then counts as current
}

// noteVote is called once raft has had a request for a vote that was not a repeat.
func (r *Replica) noteVote(m *pb.Message) {
	if m.GetType() == pb.MsgVote && m.GetTerm() == r.hard.Term && m.GetFrom() == r.hard.Vote {
		r.proof.mandate.votedIn, r.proof.mandate.votedFor = r.hard.Term, r.peer(m.GetFrom()).boot
	}
}

// tickMandate trusts the log on the strength of such an election, if no entry has proven it meanwhile.
func (r *Replica) tickMandate() {
	p := &r.proof
	switch {
	case p.logCurrent || p.suspect():
	case p.mandate.index == 0:
		if r.electedByAll() && r.endAt(r.lastIndex()).Term == r.hard.Term {
			p.mandate.index, p.mandate.due = r.lastIndex(), r.now+moveTicks
		}
	case r.now >= p.mandate.due:
		p.silentUntil = max(p.silentUntil, p.mandate.index) // it may not know how much of that is committed
		r.trustLog()
	}
}

// electedByAll reports whether this boot has helped to elect the present leader, and that took every voter.
func (r *Replica) electedByAll() bool {
	if r.leaderState != nil {
		return !r.alone() // a boot whose log is not current has never been proven
	}
	leader, m := r.peer(r.leader), r.proof.mandate
	return leader != nil && !leader.saysProven && leader.boot == m.votedFor && r.hard.Term == m.votedIn
}
