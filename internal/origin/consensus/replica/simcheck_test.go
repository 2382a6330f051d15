package replica

import "encoding/binary"

// A history is what has happened anywhere in a world, which no node may contradict.
type history struct {
	terms   map[uint64]uint64 // of committed entries, by index
	hashes  map[uint64]uint64 // of the state machine, by index
	leaders map[uint64]uint64 // boot ids, by term
	expired map[uint64]bool   // objects
	// unanimous has the terms whose leader was unproven when it won, and so needed every vote.
	unanimous map[uint64]bool

	newestCommit, commitTerm uint64 // the term is that of the first node to know
	newestApplied            uint64
	newestMembers            []member
	membersIndex             uint64 // as of which
	proposed                 uint64 // objects are numbered in order
	newestAcknowledged       uint64

	acknowledged, reads, snapshots, faults, replacements int
}

func newHistory() history {
	return history{
		terms: map[uint64]uint64{}, hashes: map[uint64]uint64{}, leaders: map[uint64]uint64{},
		expired: map[uint64]bool{}, unanimous: map[uint64]bool{},
	}
}

// agree records a fact, and reports whether it is the one recorded before, if any was.
func agree(facts map[uint64]uint64, key, fact uint64) bool {
	before, known := facts[key]
	facts[key] = fact
	return !known || before == fact
}

func (h *history) checkState(index, hash uint64) {
	if !agree(h.hashes, index, hash) {
		violated("lost: state machines differ at entry %d", index)
	}
	h.newestApplied = max(h.newestApplied, index)
}

func (h *history) acknowledge(object uint64, applied version) {
	if applied.Object != object {
		violated("proposal %d was given the result of %d", object, applied.Object)
	}
	h.newestAcknowledged = max(h.newestAcknowledged, object)
	h.acknowledged++
}

func (n *node) requireObject(doing string, object uint64) {
	if !n.objects[object] && !n.expired[object] {
		violated("node %d %s entry %d without its object", n.ID, doing, object)
	}
}

// hadQuorum reports whether a new commit could have had a quorum. Too small a
// one loses an entry only in a rare history, so this catches it long before.
func (n *node) hadQuorum(index uint64, members []member) bool {
	var voters, held, proven int
	for _, s := range members {
		if o := n.nodes[s.ID-1]; s.Voter {
			voters++
			if o.everHeld >= index {
				held++
			}
			if o.heldProven >= index {
				proven++
			}
		}
	}
	return held == voters || proven > voters/2
}

// check holds a replica against the history, after each call into it.
func (n *node) check(membersBefore []member) {
	r := n.replica
	if problem := r.forkProblem(); problem != "" && !n.stock {
		violated("node %d says: %s", n.ID, problem)
	}
	for n.checked = max(n.checked, r.firstIndex()-1); n.checked < r.hard.Commit; n.checked++ {
		if index := n.checked + 1; !agree(n.terms, index, value(r.log.Term(index))) {
			violated("lost: node %d commits another entry %d", n.ID, index)
		}
	}
	if n.everHeld = max(n.everHeld, r.lastIndex()); r.proven() {
		n.heldProven = max(n.heldProven, r.lastIndex())
	}
	if r.hard.Commit > n.newestCommit {
		if !n.hadQuorum(r.hard.Commit, membersBefore) && !n.hadQuorum(r.hard.Commit, r.members()) {
			violated("entry %d committed without a quorum", r.hard.Commit)
		}
		n.newestCommit, n.commitTerm = r.hard.Commit, r.hard.Term
	}
	if r.machine.applied > n.membersIndex {
		n.membersIndex, n.newestMembers = r.machine.applied, r.members()
	}
	if due := r.proof.mandate.due; due != 0 && due != n.mandateDue && !n.unanimous[r.hard.Term] {
		violated("node %d takes a mandate from term %d, whose leader needed only a majority", n.ID, r.hard.Term)
	}
	n.mandateDue = r.proof.mandate.due
	if r.leaderState != nil {
		if _, known := n.leaders[r.hard.Term]; !known {
			n.unanimous[r.hard.Term] = !r.proven()
		}
		if !agree(n.leaders, r.hard.Term, r.boot) {
			violated("term %d has two leaders", r.hard.Term)
		}
		if r.hard.Term >= n.commitTerm && !r.holds(n.newestCommit, n.terms[n.newestCommit]) {
			violated("lost: node %d leads term %d without committed entry %d", n.ID, r.hard.Term, n.newestCommit)
		}
	}
	if r.mayAnswer() && r.machine.applied >= r.replayGoal && !n.stock {
		if r.machine.applied < n.shown {
			violated("node %d shows readers entry %d after entry %d", n.ID, r.machine.applied, n.shown)
		}
		n.shown = r.machine.applied
	}
	if r.proven() && !r.Replaying() && r.machine.err == nil && !n.stock {
		if n.rolledBack {
			for _, data := range r.Unapplied() {
				n.requireObject("is proven with the unapplied", binary.LittleEndian.Uint64(data))
			}
		}
		n.rolledBack = false
		if k := len(n.state.Retained); k > 0 {
			n.requireObject("is proven with", n.state.Retained[0].Object)
			n.requireObject("is proven with", n.state.Retained[k-1].Object)
		}
	}
}
