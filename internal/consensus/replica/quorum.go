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

// objectors returns the nodes that cast doubt on who "every voter" is.
//
// An old disk also has an old membership, perhaps this node alone. So a node
// that the operator lists, but that has no vote in this log, must have been
// heard; and no node without a vote may know of a commit that this log lacks.
func (r *Replica) objectors() (ids []uint64) {
	for _, p := range r.peers {
		if r.isVoter(p.id) || r.roll.isRemoved(p.id) {
			continue
		}
		if p.boot == 0 && r.isListed(p.id) || !r.holds(p.last.Commit, p.last.CommitTerm) {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// A proof takes a boot through its stages, in order.
type proof struct {
	stage stage
	fetch attempt
}

type stage int

const (
	unnamed stage = iota // no applied entry names this boot
	named                // one does; retained objects are being fetched
	whole                // they are here; the mark is being written
	proven
)

func (r *Replica) proven() bool { return r.proof.stage == proven }

// noteRoll looks for this boot in a roll that has just been applied.
func (r *Replica) noteRoll(applied roll) {
	if r.proof.stage == unnamed && applied.Boots[r.id] == r.boot {
		r.proof.stage = named
	}
}

func (r *Replica) runProof() {
	if r.proof.stage != named || !r.proof.fetch.begin(r.now) {
		return
	}
	f := Fetch{Kind: FetchRetained}
	for _, s := range r.seats() {
		if s.ID != r.id && s.Voter {
			f.From = append(f.From, r.member(s.ID))
		}
	}
	r.host.Fetch(f, r.later(func(err error) {
		if r.proof.fetch.end(r.now, err) {
			r.proof.stage, r.disk.dirty = whole, true
		}
	}))
}
