package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Outside the restart rule a node can commit entries that the others never had: a
// cluster that is founded twice does, and so do old disks that were
// wrongly vouched for. Raft can't see such a fork. It matches entries by term and
// index, and both histories may use the same terms.
//
// But a fork begins with a boot that only its own log names. So each node remembers
// where its log names boots, and every envelope has a sample of that for its
// receiver to compare. Nodes that differ take nothing from each other. One that
// differs from most of its voters, or from a node that it has never heard of, stops.

// ErrForked is how a [FetchSnapshot] fails if the applied state can't have led to
// the snapshot's. That finds a fork from before the bootRecord begins.
var ErrForked = errors.New("the snapshot is of another history")

// maxBootNames bounds a bootRecord, at about 50 KB of a snapshot.
const maxBootNames = 1024

// A bootName is a committed entry that names a boot.
type bootName struct {
	Index uint64 `json:"index"`
	Boot  uint64 `json:"boot"`
}

// A bootHistory lists every bootName past an index, in order.
type bootHistory struct {
	Since uint64     `json:"since"`
	Names []bootName `json:"names"`
}

func (b bootHistory) with(name bootName) bootHistory {
	b.Names = append(slices.Clip(b.Names), name)
	if len(b.Names) > maxBootNames {
		b.Since = b.Names[0].Index
		b.Names = b.Names[1:]
	}
	return b
}

// lastThrough returns the last name at or before index. If it has none, it returns
// the index at which the record starts, with no boot.
func (b bootHistory) lastThrough(index uint64) bootName {
	after, _ := slices.BinarySearchFunc(b.Names, index+1, func(n bootName, i uint64) int { return cmp.Compare(n.Index, i) })
	if after == 0 {
		return bootName{Index: b.Since}
	}
	return b.Names[after-1]
}

// differsFrom reports whether two results of lastThrough, for one index, are from different logs.
func (n bootName) differsFrom(other bootName) bool {
	switch {
	case n.Index > other.Index:
		return n.Boot != 0
	case n.Index < other.Index:
		return other.Boot != 0
	}
	return n.Boot != 0 && other.Boot != 0 && n.Boot != other.Boot
}

// A Sample says that the entry at Index names Boot, unless that is zero, and that
// no later one up to Through names any. The zero value says nothing.
type Sample struct {
	Index, Boot, Through uint64
	// Differs says that the sender has found the receiver's history to be another.
	Differs bool
	// Unvouchable says that the sender would refuse a vouch. The header has no room for it.
	Unvouchable bool
	// Superseded says that the sender's log has left the lineage of the receiver's boot behind.
	Superseded bool
	// Uptime is the sender's monotonic clock.
	Uptime time.Duration
}

// membershipIndex is the index as of which r.membership stands.
func (r *Replica) membershipIndex() uint64 { return max(r.machine.applied, r.machine.snapshotIndex) }

// sample returns the latest that a peer's boot with this commit index can compare.
func (r *Replica) sample(node, boot, commit uint64) Sample {
	through := min(commit, r.membershipIndex())
	last := r.membership.Record.lastThrough(through)
	return Sample{
		Index: last.Index, Boot: last.Boot, Through: through,
		Unvouchable: r.unvouchable(), Superseded: r.superseded(node, lineageOf(boot)),
	}
}

// contradicts reports whether an envelope's sender has committed other entries than this node.
func (r *Replica) contradicts(e Envelope) bool {
	if e.Sample.Differs {
		return true
	}
	// Terms never fall along one history.
	nearest := r.endAt(min(max(e.Commit, r.firstIndex()-1), r.hard.Commit))
	if order := cmp.Compare(e.CommitTerm, nearest.Term); order != 0 && order != cmp.Compare(e.Commit, nearest.Index) {
		return true
	}
	theirs := bootName{Index: e.Sample.Index, Boot: e.Sample.Boot}
	through := min(e.Sample.Through, r.membershipIndex())
	mine := r.membership.Record.lastThrough(through)
	return theirs.Index <= max(through, mine.Index) && mine.differsFrom(theirs)
}

// noteFork stops counting a peer, and perhaps this node.
func (r *Replica) noteFork(p *peer) {
	p.forked = true
	if r.leaderState != nil {
		r.forgetProgress(p.id)
	}
	var forkedVoters int
	for _, other := range r.peers {
		if other.forked && r.isVoter(other.id) {
			forkedVoters++
		}
	}
	if _, isMember := r.member(p.id); isMember && forkedVoters < majorityOf(len(r.otherVoters())+1) {
		return
	}
	r.stopAsFork()
}

// stopAsFork has this node count for nothing until it is given another disk.
func (r *Replica) stopAsFork() {
	r.proof.taint.Altered = true
	r.proof.taint.Forked = true
	r.disk.dirty = true
	r.gate.clear()
	if r.leaderState != nil {
		r.stepDown("its history is not the cluster's")
	}
}

const forkAdvice = "stop it, set its folder aside, and start it on an empty one with the current config; publishes that only it has must be made again"

// forkProblem describes a fork that this node knows of, if there is one.
func (r *Replica) forkProblem() string {
	if r.proof.taint.Forked {
		return "this node has another history than the rest of the cluster: " + forkAdvice
	}
	for _, p := range r.peers {
		if p.forked && r.reachable(p) {
			return fmt.Sprintf("%s has another history than this node, and doesn't count: %s", describe(r.locate(p.id)), forkAdvice)
		}
	}
	return ""
}
