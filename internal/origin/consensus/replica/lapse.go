package replica

import "time"

// A machine that is resumed from a snapshot of its memory goes on as a proven boot, with an old log. It differs from
// one that was only paused in nothing. So a long pause ends the proof, as a long stop does.
//
// Some hypervisors move the monotonic clock on at a resume. Under the others it has fallen behind the peers'. The
// boots of a lineage share a machine and its clock, so that shows even if a peer has restarted. No wall clock is used.

// A peerClock is the furthest that the clock of a peer's lineage has been seen ahead of this node's. A delay only lessens that.
type peerClock struct {
	lineage uint32
	ahead   time.Duration
}

// SetUptime gives a reading of the machine's monotonic clock. The host calls it before each other call.
func (r *Replica) SetUptime(uptime time.Duration) {
	before := r.uptime
	r.uptime = uptime
	if before != 0 && uptime-before > MarkLifetime && r.lapse() {
		r.advance()
	}
}

// sleptThrough notes a peer's uptime, and reports whether it has gained more on this node's than a mark lasts.
func (r *Replica) sleptThrough(p *peer, uptime time.Duration) bool {
	if uptime == 0 { // it has yet to read its clock
		return false
	}
	now := peerClock{lineageOf(p.boot).ID, uptime - r.uptime}
	if now.lineage != p.clock.lineage {
		p.clock = now
	}
	gained := now.ahead - p.clock.ahead
	p.clock.ahead = max(p.clock.ahead, now.ahead)
	return gained > MarkLifetime
}

// lapse has the node go on as a new boot with no mark, and reports whether it had to. A sole voter has nobody to prove it again.
func (r *Replica) lapse() bool {
	p := &r.proof
	if r.alone() {
		return false
	}
	r.host.VoidMark(p.lineage)
	r.boot = Lineage{}.nextBoot(r.random.Uint64() ^ uint64(r.uptime)<<32) // the generator is restored too
	p.lineage = lineageOf(r.boot)
	p.taint.Altered = p.taint.Altered || p.superseded
	p.logCurrent, p.marked, p.superseded, p.trusted, p.founding = false, false, false, false, false
	p.mandate, r.election.ballots = mandate{}, nil
	for _, other := range r.peers {
		other.clock = peerClock{}
	}
	if r.leaderState != nil {
		r.yield("it was paused for over a minute")
	}
	r.greetPeers()
	return true
}
