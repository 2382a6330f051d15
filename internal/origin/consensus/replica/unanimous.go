package replica

import pb "go.etcd.io/raft/v3/raftpb"

// After a power cut of all nodes, the entries that prove them need every voter. One with no room for
// objects can vote, but can't store those entries, and would hold the others up for good.
//
// But an unproven node leads only if every voter has elected it, so its log has all that was committed before it
// stood. A boot that voted in that election had begun by then. Once it holds an entry of that term, it
// therefore has every promise of its earlier boots that can still matter, and may count towards a majority.
// That holds whatever its disk had at the start, so nothing that speaks against that disk matters.
//
// It may not know how much of its log is committed. So it answers no reader and leaves no mark until the
// entry that names it has been applied, which such a majority can now commit.
//
// Like a vouch, this leaves no trace on the other nodes' majority, so it waits until any mark on another machine has lapsed.

// A mandate is what this boot knows of an election that needed every voter.
type mandate struct {
	votedIn  uint64 // the last term in which it voted for another node
	votedFor uint64 // that node's boot
	due      int64  // when it is granted; zero until the boot has held an entry of such a term
	granted  bool
}

// noteVote is called once raft has had a request for a vote that was not a repeat.
func (r *Replica) noteVote(m *pb.Message) {
	if m.GetType() == pb.MsgVote && m.GetTerm() == r.hard.Term && m.GetFrom() == r.hard.Vote {
		r.proof.mandate.votedIn, r.proof.mandate.votedFor = r.hard.Term, r.peer(m.GetFrom()).boot
	}
}

// tickMandate lets the boot count on the strength of such an election, if no entry has proven it meanwhile.
func (r *Replica) tickMandate() {
	p := &r.proof
	switch {
	case p.logCurrent:
	case p.mandate.due != 0:
		p.mandate.granted = r.now >= p.mandate.due
	case r.electedByAll() && r.disk.saved.LastTerm == r.hard.Term:
		p.mandate.due = r.now + moveTicks
	}
}

// awaitsMandate reports whether this boot is still waiting to count on the strength of such an election.
func (r *Replica) awaitsMandate() bool {
	p := &r.proof
	return !p.logCurrent && p.mandate.due != 0 && !p.mandate.granted
}

// electedByAll reports whether this boot has helped to elect the present leader, and that took every voter.
// A boot never takes back that it is proven, so one that sends entries as unproven was so when it won.
func (r *Replica) electedByAll() bool {
	if r.leaderState != nil {
		return !r.alone() // a boot with no mandate, whose log is not current, has never been proven
	}
	leader, m := r.peer(r.leader), r.proof.mandate
	return leader != nil && !leader.saysProven && leader.boot == m.votedFor && r.hard.Term == m.votedIn
}
