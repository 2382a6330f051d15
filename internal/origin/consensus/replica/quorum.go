package replica

import (
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
)

// An ack is what one voter has acknowledged: the index that it has stored, or 1 for a vote.
type ack struct {
	upTo   uint64
	proven bool // when it said so
}

// quorum returns the most that a quorum has acknowledged: a majority of the voters
// counting only the proven, or else every voter.
//
// Say that three voters have stored up to 9, 7 and 5. If all are proven, that
// is 7. If only the first is, the proven majority has nothing, and it is 5.
func (r *Replica) quorum(ackOf func(id uint64) ack) uint64 {
	provenAcks := make([]uint64, 0, 8) // with a zero for each unproven voter
	byEveryone := uint64(math.MaxUint64)
	for _, s := range r.members() {
		if !s.Voter {
			continue
		}
		c := ackOf(s.ID)
		byEveryone = min(byEveryone, c.upTo)
		if c.proven {
			provenAcks = append(provenAcks, c.upTo)
		} else {
			provenAcks = append(provenAcks, 0)
		}
	}
	slices.Sort(provenAcks)
	voters := len(provenAcks)
	if voters == 1 && slices.ContainsFunc(r.peers, r.knowsMore) {
		return 0 // its mark is on a machine that it had left
	}
	byProvenMajority := provenAcks[voters-majorityOf(voters)]
	if byEveryone > byProvenMajority && len(r.awaitedNonVoters()) == 0 {
		return byEveryone
	}
	return byProvenMajority
}

// knowsMore reports whether a node of this history knows of a commit that this log lacks.
func (r *Replica) knowsMore(p *peer) bool {
	return !p.forked && !r.membership.isRemoved(p.id) && !r.holds(p.last.Commit, p.last.CommitTerm)
}

func majorityOf(voters int) int { return voters/2 + 1 }

// awaitedNonVoters returns the nodes that cast doubt on who "every voter" is.
//
// An old disk also has an old membership, perhaps this node alone. So no node
// without a vote may know of a commit that this log lacks, and those that the
// operator or the log names are waited for if their silence could hide a later membership.
func (r *Replica) awaitedNonVoters() (ids []uint64) {
	waitForListed := r.now < silenceTicks || r.membershipInDoubt()
	for _, p := range r.peers {
		if r.isVoter(p.id) || r.membership.isRemoved(p.id) {
			continue
		}
		awaited := waitForListed && p.boot == 0 && r.expected(p.id)
		if awaited || !r.holds(p.last.Commit, p.last.CommitTerm) {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// membershipInDoubt reports whether the operator's list could be the true
// membership, with all of this log's voters unaware of it.
//
// The first change after this log's membership was stored by a majority of its
// voters. For none to remember, all of those must have been rolled back, and
// they must be a minority of the cluster as it then became. One more node, such
// as one that was added and never started, is too few for that. Where the newcomers
// are guarded, every voter must have been rolled back.
//
// A voter that is no longer listed may have left, and then its disk vouches for
// nothing. Nor does a sole voter's, which nobody else can correct.
func (r *Replica) membershipInDoubt() bool {
	var voters, guarded int
	for _, s := range r.members() {
		switch {
		case s.Voter && !r.isListed(s.ID):
			return true
		case s.Voter:
			voters++
		case s.Guarded && r.isListed(s.ID):
			guarded++
		}
	}
	listed := len(r.listed)
	mustForget := majorityOf(voters)
	if voters+guarded == listed && !r.membershipPending() {
		mustForget = voters
	}
	return voters == 1 || mustForget <= listed-majorityOf(listed)
}

// membershipPending reports whether the log has a change of membership that is not yet applied.
func (r *Replica) membershipPending() bool {
	return slices.ContainsFunc(r.entriesFrom(r.membershipIndex()+1), func(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChange })
}
