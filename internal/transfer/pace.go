package transfer

import "time"

const (
	// pacedFrom is the round trip from which batches are paced. A shorter link's
	// queue holds all that is in flight, and TCP alone keeps it full.
	pacedFrom = 50 * time.Millisecond
	// queueTarget is a delay that shows a full link, and is well short of loss.
	queueTarget = 10 * time.Millisecond
	// Answers later than by fullQueue show a full link, and no more than that: much
	// of such a delay is lost packets and new connections.
	fullQueue = 4 * queueTarget
	// The pace falls by damping times the queue's growth, and by pull times its
	// excess over the target, each taken as a share of the round trip.
	damping, pull = 0.4, 0.1
	// After probeAfter round trips with next to no queue, each one adds probeStep
	// more to the pace than the last did.
	probeAfter, probeStep = 3, 0.005
	// The pace rises no further than reach times the rate of arrival, since a queue
	// shows only two round trips later. With a short queue it is at least keep times that.
	reach, keep = 1.08, 0.97
)

// pace finds the rate at which to ask for bytes over a long link.
//
// TCP can't: each connection sends one short burst after another, and never
// learns its share. Together they overrun the link's queue, and then leave it
// empty while they all recover. So the pace keeps a short queue standing.
type pace struct {
	rate     float64 // in bytes a second; zero, for no limit, until the link has once been full
	arriving float64 // over the last few round trips
	queue    time.Duration
	empties  int // round trips in a row with next to no queue
}

// observe takes one round trip's rate of arrival, and the shortest queue in it.
func (p *pace) observe(arriving float64, queue, roundTrip time.Duration) {
	p.arriving += (arriving - p.arriving) / 4
	queue = min(queue, fullQueue)
	growth := queue - p.queue
	if p.queue, p.empties = queue, p.empties+1; queue > queueTarget/2 {
		p.empties = 0
	}
	if p.rate == 0 {
		if queue == fullQueue {
			p.rate = max(arriving, p.arriving)
		}
		return
	}
	fall := (damping*growth.Seconds() + pull*(queue-queueTarget).Seconds()) / roundTrip.Seconds()
	probe := probeStep * float64(max(p.empties-probeAfter, 0))
	p.rate = min(p.rate*(1-fall+probe), max(p.rate, p.arriving*reach))
	if queue <= queueTarget {
		p.rate = max(p.rate, p.arriving*keep)
	}
}

// gap returns how long a batch holds back the next: at most a second.
func (p *pace) gap(bytes uint64) time.Duration {
	if p.rate == 0 {
		return 0
	}
	return time.Duration(min(float64(bytes)/p.rate, 1) * float64(time.Second))
}
