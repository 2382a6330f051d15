package fleetsim

import (
	"math"
	"time"

	"github.com/harborline/slipway/internal/base/units"
)

const (
	// A packet takes packetSize of a link, and carries payloadSize.
	packetSize  = 1500
	payloadSize = 1448
	// firstWindow is TCP's initial window, in packets.
	firstWindow = 10
	// minTimeout is Linux's least retransmission timeout, on top of the round trip.
	minTimeout = 200 * time.Millisecond
	// A link's queue holds queueTime of traffic, and at least queuePackets.
	queueTime    = 50 * time.Millisecond
	queuePackets = 40
)

// Region is where a host is.
type Region int

// The regions. The origin is near EU.
const (
	EU Region = iota
	US
	Asia
	atOrigin
)

// path is the round trip between two regions, and the loss each way.
type path struct {
	roundTrip time.Duration
	loss      float64
}

const ms = time.Millisecond

// paths is indexed by the higher region, and then by the lower.
var paths = [][]path{
	EU:       {{20 * ms, 0.0005}},
	US:       {{90 * ms, 0.001}, {30 * ms, 0.0005}},
	Asia:     {{150 * ms, 0.005}, {130 * ms, 0.005}, {40 * ms, 0.001}},
	atOrigin: {{10 * ms, 0.0001}, {90 * ms, 0.001}, {150 * ms, 0.005}},
}

func (f *Fleet) pathBetween(a, b *host) path {
	p := paths[max(a.Region, b.Region)][min(a.Region, b.Region)]
	p.roundTrip += a.Further + b.Further
	p.loss *= f.options.Loss
	return p
}

// link is one direction of a host's connection: a queue that drains at a fixed rate.
type link struct {
	rate float64       // bytes a second
	free time.Duration // when the queue will be empty
}

func (l *link) timeFor(packets int) time.Duration {
	return time.Duration(float64(packets*packetSize) / l.rate * float64(time.Second))
}

func (l *link) queue(now time.Duration) time.Duration { return max(l.free-now, 0) }

// carry returns the time until the packets are through, or false if the queue is full.
func (l *link) carry(packets int, now time.Duration) (time.Duration, bool) {
	if l.queue(now) > max(queueTime, l.timeFor(queuePackets)) {
		return 0, false
	}
	l.free = max(l.free, now) + l.timeFor(packets)
	return l.free - now, true
}

// peakMeter finds the highest rate over spans of peakSpan.
type peakMeter struct {
	span        time.Duration // the number of the current one
	bytes, most int
}

const peakSpan = 200 * ms

func (p *peakMeter) add(bytes int, now time.Duration) {
	if now/peakSpan != p.span {
		p.span, p.bytes = now/peakSpan, 0
	}
	p.bytes += bytes
	p.most = max(p.most, p.bytes)
}

func (p *peakMeter) take() units.Rate {
	defer func() { p.most = 0 }()
	return units.Rate(float64(p.most) / peakSpan.Seconds())
}

// delay is how long a small message takes. It waits in both queues, and is never lost.
func (f *Fleet) delay(from, to *host) time.Duration {
	return from.up.queue(f.elapsed) + f.pathBetween(from, to).roundTrip/2 + to.down.queue(f.elapsed)
}

// connection is a TCP connection, in the direction of its replies. It has slow
// start, CUBIC's decrease and Reno's increase, which is CUBIC's at small windows.
// Packets move in bursts, to save events.
type connection struct {
	*Fleet
	path
	from, to *host

	window, threshold float64 // in packets
	inFlight          int     // packets
	unsent            int     // bytes
	lastSent          time.Duration
	recovered         time.Duration // losses before then have been answered
	closed            bool
	arrived           func(bytes int)
	drained           func() // unless nil, is called when it has room for more
}

func (f *Fleet) connect(from, to *host) *connection {
	f.connections++
	return &connection{Fleet: f, path: f.pathBetween(from, to), from: from, to: to, window: firstWindow, threshold: math.Inf(1)}
}

// write sends some of a reply, and calls arrived as its bytes do.
func (c *connection) write(bytes int, arrived func(bytes int)) {
	// The window halves for each timeout that the connection has been idle.
	timeouts := (c.elapsed - c.lastSent) / (c.roundTrip + minTimeout)
	c.window = max(c.window/math.Exp2(float64(timeouts)), min(c.window, firstWindow))
	c.unsent += bytes
	c.arrived = arrived
	c.fill()
}

// fill sends what the window allows.
func (c *connection) fill() {
	for c.unsent > 0 && c.inFlight < int(c.window) {
		burst := max(firstWindow, int(c.window)/4)
		bytes := min(c.unsent, payloadSize*min(burst, int(c.window)-c.inFlight))
		c.unsent -= bytes
		c.inFlight += packetsFor(bytes)
		c.send(bytes)
	}
}

func packetsFor(bytes int) int { return (bytes + payloadSize - 1) / payloadSize }

func (c *connection) send(bytes int) {
	if c.closed || c.from.fault == Frozen {
		return
	}
	c.lastSent = c.elapsed
	packets := packetsFor(bytes)
	leaving, ok := c.from.up.carry(packets, c.elapsed)
	if !ok {
		c.dropped(bytes)
		return
	}
	c.after(leaving+c.roundTrip/2, func() {
		entering, ok := c.to.down.carry(packets, c.elapsed)
		if !ok {
			c.dropped(bytes)
			return
		}
		c.from.sent += bytes // as a server counts, without what TCP sends again
		c.to.received += bytes
		c.from.sending.add(bytes, c.elapsed)
		c.after(entering+c.repairTime(packets), func() { c.deliver(bytes) })
	})
}

// dropped sends again a burst that met a full queue. Only later packets can show
// the loss before the timeout.
func (c *connection) dropped(bytes int) {
	c.slowDown()
	wait := c.roundTrip + queueTime
	if c.inFlight == packetsFor(bytes) {
		wait = c.roundTrip + minTimeout
	}
	c.after(wait, func() { c.send(bytes) })
}

// repairTime is what a random loss adds to a burst, if it has one.
func (c *connection) repairTime(packets int) time.Duration {
	if c.options.Stalls > 0 && c.random.Float64() < c.options.Stalls {
		return minTimeout << c.random.IntN(4)
	}
	if c.random.Float64() >= c.loss*float64(packets) {
		return 0
	}
	c.slowDown()
	lastPacket := c.unsent == 0 && c.random.IntN(c.inFlight) == 0
	if lastPacket {
		return c.roundTrip + minTimeout
	}
	return c.roundTrip
}

func (c *connection) slowDown() {
	if c.elapsed >= c.recovered {
		c.window = max(0.7*c.window, 2)
		c.threshold = c.window
		c.recovered = c.elapsed + c.roundTrip + queueTime
	}
}

func (c *connection) deliver(bytes int) {
	if c.closed {
		return
	}
	c.after(c.roundTrip/2, func() { c.acknowledged(packetsFor(bytes)) })
	c.arrived(bytes)
}

func (c *connection) acknowledged(packets int) {
	used := float64(2*c.inFlight) > c.window
	c.inFlight -= packets
	switch {
	case !used:
	case c.window < c.threshold:
		c.window += float64(packets)
	default:
		c.window += float64(packets) / c.window
	}
	if c.fill(); c.unsent == 0 && c.drained != nil {
		c.drained()
	}
}
