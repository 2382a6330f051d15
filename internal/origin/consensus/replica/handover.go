package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"
)

// HandOver has a leader pass the lead to a proven voter that is keeping up, and reports whether it has begun to.
//
// It takes no proposals until that voter has the whole log and stands for election, or for 3 s if it doesn't.
// The election skips only the pre-vote, and its votes are counted as ever. So safety doesn't rest on any of this.
func (r *Replica) HandOver(to uint64) bool {
	p := r.peer(to)
	if p == nil || !r.leading() || !r.isVoter(to) || !p.proven() || !r.isLevel(p) || p.last.DiskFailing || p.last.FetchFailing {
		return false
	}
	r.raft.TransferLeader(to)
	r.advance()
	return true
}

// takeOver stands for election at the leader's request, unless this node is unfit to.
func (r *Replica) takeOver(m *pb.Message) {
	fromLeader := m.GetFrom() == r.leader && m.GetTerm() == r.hard.Term
	if fromLeader && r.proven() && r.diskError() == nil && !r.holdsLostEntry() {
		r.step(m)
	}
}
