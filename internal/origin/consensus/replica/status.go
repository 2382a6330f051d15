package replica

import (
	"fmt"
	"slices"
	"strings"
)

// Status is what one node knows of its cluster.
type Status struct {
	Term   uint64
	Leader Member // zero when none is known
	// Leading says that this node is the leader, is proven, and has applied all
	// that earlier leaders committed. Only then does it take proposals.
	Leading bool
	// Proven says that this node may answer.
	Proven  bool
	Removed bool // from the membership
	Forked  bool // from the cluster's history, for good
	Commit  uint64
	Applied uint64
	Members []MemberStatus // by ID
	Former  []uint64       // the IDs that have been removed
	// Waiting says in words what keeps this node from being proven or the cluster
	// from committing. It is empty when all is well.
	Waiting string
	// Vouchable lists the voters that are up but not proven, if the cluster waits
	// for a missing node only because of that. See [Replica.Vouch].
	Vouchable []Member
	// AwaitsMirrors says that this sole voter awaits a vouch, and that [Replica.Dispute] would warn the admin.
	AwaitsMirrors bool
	// LastLoss says in words why the last leader stopped being this node's.
	LastLoss string
}

// MemberStatus is what a node has lately heard from a member.
type MemberStatus struct {
	Member
	Voter     bool // false while a new member catches up
	Reachable bool
	Proven    bool
	// CatchingUp says that this peer is, or may soon be, fetching the objects of old versions.
	CatchingUp bool
	// FetchingSnapshot says that it is doing so for a snapshot.
	FetchingSnapshot bool
	// Answering says that this node leads, and that the peer replies to its heartbeats.
	Answering bool
	// Uneven says that heartbeats have lately had long gaps, as they do on a starved host.
	Uneven bool
	// Lagging says that it lacks entries that were committed some time ago.
	Lagging bool
	// Ahead says that there is no leader, and that this peer knows of committed entries which this node lacks.
	Ahead bool
	// Forked says that this peer has another history, which shows as soon as it is reachable.
	Forked bool
}

// Status reports what the replica knows now.
func (r *Replica) Status() Status {
	s := Status{
		Term: r.hard.Term, Leading: r.leading() && r.proof.marked, Proven: r.mayAnswer(), Forked: r.proof.taint.Forked,
		Removed: r.toldRemoved || r.membership.isRemoved(r.id), Commit: r.hard.Commit, Applied: r.machine.applied,
		LastLoss: r.election.lastLoss, Former: r.membership.Removed, AwaitsMirrors: r.awaitsMirrors(),
	}
	s.Proven = s.Proven && !s.Removed
	if r.leader != 0 {
		s.Leader = r.locate(r.leader)
	}
	for _, member := range r.members() {
		s.Members = append(s.Members, r.memberStatus(member))
	}
	s.Waiting = r.waiting(s)
	// A follower may be cut off from nodes that its leader hears.
	if r.leader == 0 || !r.proven() {
		s.Vouchable = r.vouchable(s.Members)
	}
	return s
}

// Replaying reports whether the replica is still applying what its disk held.
func (r *Replica) Replaying() bool {
	stuck := r.machine.err != nil || (!r.disk.replayable && r.diskError() != nil)
	return r.machine.applied < r.replayGoal && !stuck
}

func (r *Replica) memberStatus(s member) MemberStatus {
	status := MemberStatus{Member: r.locate(s.ID), Voter: s.Voter, Reachable: true, Proven: r.proven(), Lagging: r.pace.lagging && r.leaderState == nil}
	if p := r.peer(s.ID); p != nil {
		status.Reachable = r.reachable(p) && !p.disconnected
		status.Proven = status.Reachable && p.proven()
		status.Forked = p.forked
		status.FetchingSnapshot = status.Reachable && p.last.Snapshot != 0
		status.Answering = status.Reachable && r.leaderState != nil && r.answers(p)
		status.Uneven = p.patience.earned(r.now) > 2*briskTicks
		status.Lagging = status.Reachable && p.pace.lagging
		status.Ahead = status.Reachable && r.leader == 0 && p.last.Commit > r.lastIndex()
		status.CatchingUp = status.Reachable && (!p.proven() || p.pace.lagging || p.last.Snapshot != 0 || p.last.FetchFailing)
	}
	return status
}

func (r *Replica) waiting(s Status) string {
	if s.Removed {
		return "this node has been removed from the cluster"
	}
	if problem := r.forkProblem(); problem != "" {
		return problem
	}
	if err := r.localError(); err != nil {
		return fmt.Sprintf("this node can't %v", err)
	}
	if r.leader == 0 && r.alone() && r.awaitsWord() {
		return r.missingWord()
	}
	if r.leader == 0 && r.election.regressed {
		return majorityRegressed
	}
	if r.leader == 0 || r.leaderState != nil {
		if why := r.missingQuorum(s.Members); why != "" {
			return why
		}
	}
	switch {
	case r.gate.err != nil:
		return fmt.Sprintf("this node can't fetch the leader's objects: %v", r.gate.err)
	case r.proof.checkEntry.err != nil:
		return fmt.Sprintf("this node can't fetch the objects of an entry in its log: %v", r.proof.checkEntry.err)
	case r.proof.checkStore.err != nil:
		return fmt.Sprintf("this node can't fetch the retained objects: %v", r.proof.checkStore.err)
	case r.leader == 0 && r.toldSuperseded():
		return "this node has run on another machine since it last ran here, and must reach a leader to catch up"
	case r.leader == 0 && r.awaitsWord() && !slices.ContainsFunc(r.peers, r.knowsMore):
		return notFounded
	case r.leader == 0 && r.now-r.election.contact > 4*silenceTicks && r.endAt(r.lastIndex()).before(r.proof.taint.Former):
		return ownRegressed
	case r.leader == 0:
		return "electing a leader"
	case r.proof.logCurrent && !r.proof.storeWhole, r.gate.held.GetSnapshot() != nil:
		return "fetching the objects of the retained versions"
	case !s.Proven:
		return "catching up with the log, to be proven"
	}
	return r.heldPromotion(s.Members)
}

// heldPromotion says which missing voter keeps a guarded learner from its vote, if any does.
func (r *Replica) heldPromotion(members []MemberStatus) string {
	missing := slices.IndexFunc(members, func(m MemberStatus) bool { return m.Voter && !m.Reachable })
	if r.leaderState == nil || missing < 0 || r.everyVoterHasMembership() {
		return ""
	}
	for i, s := range r.members() {
		if s.Guarded && members[i].Proven {
			return fmt.Sprintf("%s gets its vote when %s is back or has been removed", describe(members[i].Member), describe(members[missing].Member))
		}
	}
	return ""
}

// missingQuorum says which nodes a quorum is waiting for, if it is.
func (r *Replica) missingQuorum(members []MemberStatus) string {
	var voters, able, unproven int
	var missing []string
	for _, m := range members {
		if !m.Voter {
			continue
		}
		voters++
		p := r.peer(m.ID)
		switch {
		case !m.Reachable:
			missing = append(missing, describe(m.Member))
		case p != nil && p.last.DiskFailing:
			missing = append(missing, describe(m.Member)+", which can't write its log")
		case p != nil && p.last.FetchFailing:
			missing = append(missing, describe(m.Member)+", which can't fetch the leader's objects")
		case m.Proven:
			able++
		default:
			unproven++
		}
	}
	switch {
	case able > voters/2:
		return ""
	case len(missing) > 0 && able+unproven > voters/2:
		return fmt.Sprintf("waiting for %s: only %d of %d members are proven since they restarted, and the others' disks may be old",
			strings.Join(missing, " and "), able, voters)
	case len(missing) > 0:
		return fmt.Sprintf("waiting for %s: only %d of %d members are up", strings.Join(missing, " and "), able+unproven, voters)
	}
	for _, id := range r.awaitedNonVoters() {
		missing = append(missing, describe(r.locate(id)))
	}
	if len(missing) > 0 {
		return waitingForNonVoters(missing)
	}
	return ""
}

// vouchable returns the voters for whom a vouch would make a proven majority.
// It returns none if there is one already, or if every voter will soon be a quorum.
func (r *Replica) vouchable(members []MemberStatus) []Member {
	var candidates []Member
	var voters, proven, prompt int
	for _, m := range members {
		if !m.Voter {
			continue
		}
		voters++
		h := r.header()
		knownOld := r.unvouchable()
		if p := r.peer(m.ID); p != nil {
			h = p.last
			knownOld = h.Commit == 0 || p.unvouchable || p.superseded || p.forked
		}
		// Fetching a snapshot's objects can take hours.
		if !m.Reachable || h.DiskFailing || h.FetchFailing || h.Snapshot != 0 {
			continue
		}
		prompt++
		switch {
		case m.Proven, m.ID == r.id && r.proof.logCurrent && !knownOld:
			proven++
		case !knownOld:
			candidates = append(candidates, m.Member)
		}
	}
	everyoneWillDo := prompt == voters && len(r.awaitedNonVoters()) == 0 && (!r.alone() || !r.awaitsWord())
	majority := majorityOf(voters)
	if everyoneWillDo || proven >= majority || proven+len(candidates) < majority {
		return nil
	}
	return candidates
}

func describe(m Member) string { return fmt.Sprintf("node %d at %s", m.ID, m.Addr) }
