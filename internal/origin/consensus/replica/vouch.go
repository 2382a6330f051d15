package replica

import (
	"fmt"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
)

// Some things can't be known from inside a cluster. Empty disks look the same on the
// first day as when the volumes failed to mount. A sole voter's disk looks the same
// after a power cut as after a rollback. So these take an outsider's word:
//
//   - Found: the admin's, that the cluster has never run.
//   - Vouch: the admin's, that this disk is current.
//
// Mirrors can speak only against a disk, since any of them may have missed the last publish.

const (
	ticksPerSecond = 10
	// moveTicks is MarkLifetime, with room for two machines' clocks to differ in rate.
	moveTicks = 75 * ticksPerSecond
)

const (
	notFounded = "this origin's disks are empty: if it has run before, start it on its own, or run slipway recover; " +
		`if it is new, the admin's first command founds it, or else "slipway found"`
	majorityRegressed = "the disks of a majority are older than their nodes left them, and may lack acknowledged publishes: " +
		"put the current disks back, or run slipway recover"
	// Only a candidate learns of the others' disks, and the shortest log gets no votes.
	ownRegressed = "no leader has been elected, and this node's disk is older than it left it: " +
		"if those of a majority are, put the current disks back, or run slipway recover"
)

// Found takes the admin's word that the cluster has never acknowledged anything,
// so that this node may stand for election whatever its disk holds.
func (r *Replica) Found() {
	r.proof.founding = true
	r.advance()
}

// Vouch takes the admin's word that the disk has not been replaced or restored since
// this node was last proven. It refuses if the node can tell otherwise, and fails with
// [fail.ErrUnavailable] if it is only too early.
func (r *Replica) Vouch() error {
	defer r.advance()
	switch {
	case r.proof.taint.Forked:
		return fail.As(fail.ErrUsage, "%s", r.forkProblem())
	case r.proof.superseded:
		return fail.As(fail.ErrUsage, "this node has run on another machine since it last ran here, so this disk may lack acknowledged publishes")
	case r.proof.taint.Altered:
		return fail.As(fail.ErrUsage, "this node found its log empty, damaged or not as it left it, and has not caught up since, "+
			"so it may have forgotten acknowledged publishes")
	case r.mayHaveMarkElsewhere():
		return fail.As(fail.ErrUnavailable, "this node has rebooted, or its folder has been moved or copied, so it takes a vouch in %d s, "+
			"when any machine that it left can no longer start it unchecked", (moveTicks-r.now)/ticksPerSecond+1)
	}
	r.trustLog()
	return nil
}

// unvouchable reports whether Vouch would refuse. A log that has forked counts as altered.
func (r *Replica) unvouchable() bool { return r.proof.taint.Altered || r.proof.superseded }

// mayHaveMarkElsewhere reports whether a machine that this node has left may still hold a mark
// that has not lapsed. The node's process there ended before this one began.
//
// An outsider's word leaves no trace on a peer that is down, so that peer would believe the mark.
func (r *Replica) mayHaveMarkElsewhere() bool {
	p := &r.proof
	return (p.moved || p.copied) && !p.logCurrent && r.now < moveTicks
}

// Dispute takes a mirror's proof that the applied state lacks something, which then stands in
// this boot and later ones. It does nothing unless [Status.AwaitsMirrors].
func (r *Replica) Dispute() {
	if r.awaitsMirrors() {
		r.proof.taint.Disputed = true
		r.disk.dirty = true
		r.advance()
	}
}

// alone reports whether no other node has a vote.
func (r *Replica) alone() bool {
	return !slices.ContainsFunc(r.members(), func(s member) bool { return s.Voter && s.ID != r.id })
}

// suspect reports whether anything speaks against the disk.
func (p *proof) suspect() bool { return p.copied || p.taint != Taint{} }

// awaitsWord reports whether this node must not stand for election without an outsider's word.
func (r *Replica) awaitsWord() bool {
	p := &r.proof
	switch {
	case p.logCurrent, p.founding:
		return false
	case r.alone():
		return p.suspect() || !p.trusted
	}
	return r.lastIndex() == 0
}

func (r *Replica) awaitsMirrors() bool {
	replayed := r.machine.applied >= r.replayGoal
	return r.awaitsWord() && r.alone() && replayed && !r.proof.suspect()
}

// missingWord says what a sole voter waits for, if it awaitsWord.
func (r *Replica) missingWord() string {
	var missing []string
	for _, p := range r.peers {
		if r.expected(p.id) && !r.membership.isRemoved(p.id) && !r.reachable(p) {
			missing = append(missing, describe(r.locate(p.id)))
		}
	}
	p := &r.proof
	switch {
	case len(missing) > 0:
		return waitingForNonVoters(missing)
	case p.taint.Former != LogEnd{}:
		return majorityRegressed
	case r.lastIndex() == 0:
		return notFounded
	case r.unvouchable():
		return "this node's log is damaged or not as it left it, and may lack acknowledged publishes: start it on its own disk, or run slipway recover"
	case p.copied:
		return "this node's folder is a copy: a backup may lack acknowledged publishes, and needs slipway recover, " +
			"but a folder that was only moved counts as the node's own disk"
	case p.taint.Disputed:
		return "a mirror or this machine knows of another state of this origin than its disk has, so the disk may lack acknowledged publishes: " +
			"start it on its current disk, or run slipway recover"
	}
	return "this one-node origin has rebooted, or was stopped for over a minute, and can't tell its disk from an old snapshot: " +
		"if it was restored from one, run slipway recover"
}

func waitingForNonVoters(nodes []string) string {
	return fmt.Sprintf("waiting for %s: it has no vote in this node's log, but that log may be old", strings.Join(nodes, " and "))
}
