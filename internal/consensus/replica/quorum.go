package replica

import "slices"

// A claim is how far one voter has gone along with something: the index that it
// has stored, or 1 for a vote.
type claim struct {
	upTo   uint64
	proven bool // when it said so
}

// quorum returns the most that a quorum has claimed: a majority of the voters
// counting only the proven, or else every voter.
func (r *Replica) quorum(claimOf func(id uint64) claim) uint64 {
	counted := make([]uint64, 0, 8)
	everyone := ^uint64(0)
	for _, s := range r.seats() {
		if !s.Voter {
			continue
		}
		c := claimOf(s.ID)
		everyone = min(everyone, c.upTo)
		if !c.proven {
			c.upTo = 0
		}
		counted = append(counted, c.upTo)
	}
	slices.Sort(counted)
	majority := counted[(len(counted)-1)/2]
	if everyone > majority && len(r.objectors()) == 0 {
		return everyone
	}
	return majority
}

func majorityOf(voters int) int { return voters/2 + 1 }

// objectors returns the nodes that cast doubt on who "every voter" is.
//
// An old disk also has an old membership, perhaps this node alone. So no node
// without a vote may know of a commit that this log lacks, and those that the
// operator lists are waited for if their silence could hide a later membership.
func (r *Replica) objectors() (ids []uint64) {
	waitForListed := r.now < silenceTicks || r.membershipInDoubt()
	for _, p := range r.peers {
		if r.isVoter(p.id) || r.roll.isRemoved(p.id) {
			continue
		}
		awaited := waitForListed && p.boot == 0 && r.isListed(p.id)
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
// as one that was added and never started, is too few for that. A voter that is
// no longer listed may have left, and then its disk vouches for nothing.
func (r *Replica) membershipInDoubt() bool {
	voters := 0
	for _, s := range r.seats() {
		if !s.Voter {
			continue
		}
		if !r.isListed(s.ID) {
			return true
		}
		voters++
	}
	listed := len(r.listed)
	return majorityOf(voters) <= listed-majorityOf(listed)
}
