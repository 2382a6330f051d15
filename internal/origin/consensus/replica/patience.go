package replica

import "time"

// Every node greets every other at each tick. While those greetings come evenly, a short silence means that a peer
// is lost. On a lossy link or a starved host it means little, so the wait follows the longest recent gap.
// journal/quick-failover.md has the measurements.
const (
	tickLength = 100 * time.Millisecond
	// briskTicks is the least patience. The most is silenceTicks.
	briskTicks = 5
	// secondedTicks is the most for a leader that another node has just lost too.
	secondedTicks = 7
	// A peer gets the most for its first warmUpTicks, until its greetings have shown how even they are.
	warmUpTicks = 50
	// Patience shrinks by a tick for every calmTicks in which no gap called for as much.
	calmTicks = 300
	// A gap of over outageTicks was an outage, which more patience would not have bridged.
	outageTicks = 2 * silenceTicks
)

// A patience is how long one peer may be silent.
type patience struct {
	ticks, since int64         // what the last long gap called for, and when
	greeted      time.Duration // the uptime at its last envelope, or zero
	warmAt       int64
}

// earned is what the recent gaps call for.
func (p *patience) earned(now int64) int64 { return max(briskTicks, p.ticks-(now-p.since)/calmTicks) }

func (p *patience) limit(now int64) int64 {
	if now < p.warmAt {
		return silenceTicks
	}
	return p.earned(now)
}

func (p *patience) raise(now, ticks int64) {
	if ticks >= p.earned(now) {
		p.ticks, p.since = ticks, now
	}
}

// noteGap takes note of an envelope's arrival. Gaps are measured by the clock and not in ticks, so this node's own pauses count too.
func (r *Replica) noteGap(from *peer) {
	before := from.patience.greeted
	from.patience.greeted = r.uptime
	switch gap := r.uptime - before; {
	case before == 0:
		from.patience.warmAt = r.now + warmUpTicks
	case gap > outageTicks*tickLength:
	case gap >= (briskTicks-1)*tickLength: // long enough for a needless election, and the next leader may fare no better
		for _, p := range r.peers {
			p.patience.raise(r.now, silenceTicks)
		}
	default:
		from.patience.raise(r.now, int64(2*gap/tickLength)+1)
	}
}

// patienceWith returns the ticks of silence after which a node is presumed lost.
func (r *Replica) patienceWith(id uint64) int64 {
	if p := r.peer(id); p != nil {
		return p.patience.limit(r.now)
	}
	return silenceTicks
}

// patienceWithLeader is less once another node asks for votes. That node would know of the leader's own pauses, and this
// one's lossy link doesn't explain its silence. One that keeps asking is only cut off, and doesn't count.
func (r *Replica) patienceWithLeader() int64 {
	patience := r.patienceWith(r.leader)
	if r.election.early != nil && r.now-r.election.falseAlarm > outageTicks {
		return min(patience, secondedTicks)
	}
	return patience
}

// missSilentPeers treats a silence as it would a closed stream, so that nothing waits for that peer.
func (r *Replica) missSilentPeers() {
	for _, p := range r.peers {
		if r.now-p.heard > p.patience.limit(r.now) {
			p.disconnected = true
		}
	}
}
