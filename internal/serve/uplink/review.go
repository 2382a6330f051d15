package uplink

import (
	"cmp"
	"time"

	"github.com/harborline/slipway/internal/base/units"
)

// deliveryWindow is the time over which a full link's rate is measured.
const deliveryWindow = 5 * tick

// reviewer is what one review of the uplink leaves for the next.
type reviewer struct {
	governor governor
	// relayGovernor paces mirrors as governor does readers, on an origin node
	// alone. Anyone may ask as a mirror, and must not starve replication by it.
	relayGovernor governor
	// stageGovernor paces stages, which all else is ahead of.
	stageGovernor governor
	peak          peakMeter
	timer         *time.Timer
	stopped       bool

	at       time.Time
	sent     [Classes]uint64
	received uint64 // by replication
	// These rates fall slowly, since such traffic comes in bursts.
	read, relayed, replicated units.Rate

	// deliveredBytes had been acknowledged at deliveredAt, which is zero unless
	// the governor is watching.
	deliveredAt    time.Time
	deliveredBytes int64
	delivered      units.Rate
}

// scheduleReview is called with reviewMu held.
func (l *Link) scheduleReview() {
	if !l.reviewer.stopped {
		l.reviewer.at = time.Now()
		l.reviewer.timer = time.AfterFunc(tick, l.review)
	}
}

// Stop ends the reviews.
func (l *Link) Stop() {
	l.reviewMu.Lock()
	defer l.reviewMu.Unlock()
	l.reviewer.stopped = true
	if l.reviewer.timer != nil {
		l.reviewer.timer.Stop()
	}
}

// review measures the last tick and sets the rates for the next. Reviews stop
// while nothing is sent, so an idle server has no timer.
func (l *Link) review() {
	l.reviewMu.Lock()
	defer l.reviewMu.Unlock()
	r := &l.reviewer
	now := time.Now()

	var rates [Classes]units.Rate
	active := false
	for class := range rates {
		sent := l.sent[class].Load()
		active = active || sent > r.sent[class]
		rates[class] = units.Rate(float64(sent-r.sent[class]) / now.Sub(r.at).Seconds())
		r.sent[class] = sent
	}
	var inbound units.Rate
	if l.Received != nil {
		received := l.Received()
		inbound = units.Rate(float64(received-r.received) / now.Sub(r.at).Seconds())
		r.received = received
	}
	r.read = max(rates[Reading], r.read/2)
	r.relayed = max(rates[Relaying]+rates[Announcing]+rates[Unproven], r.relayed/2)
	r.replicated = max(rates[Replicating], inbound, r.replicated/2)

	readers := int(l.flows.busy[Reading].Load())
	var relays int
	if r.governor.dedicated && r.relayingWeighs(rates[Staging]) {
		relays = int(l.flows.busy[Relaying].Load() + l.flows.busy[Unproven].Load())
	}
	stages := crowdOfStages(int(l.flows.busy[Staging].Load()), readers)
	waits := l.sampleWaits(max(readers, relays, stages) >= minCrowd)
	seen := observation{
		sampled:    len(waits.all) > 0,
		queued:     waits.all.queuedHosts(),
		delivered:  l.measureDelivery(now),
		replicated: r.replicated,
	}
	seen.responses = relays
	l.relayPace.set(r.relayGovernor.observe(seen), r.relayGovernor.hosts)
	seen.responses = readers
	seen.relayed = r.relayed
	l.readerPace.set(r.governor.observe(seen), r.governor.hosts)
	seen.responses, seen.queued = stages, waits.telling.queuedHosts()
	seen.relayed += r.read
	l.stagePace.set(r.stageGovernor.observe(seen), r.stageGovernor.hosts)

	link := max(r.governor.link, r.relayGovernor.link)
	l.fullAt.Store(uint64(link))
	l.lastRate.Store(uint64(rates[Reading] + rates[Relaying] + rates[Announcing] + rates[Unproven] + rates[Monitoring] + rates[Staging]))
	l.readerShare.set(yield(l.Limit(), r.relayed))
	l.relayShare.set(yield(link, r.replicated))
	l.stageShare.set(yield(cmp.Or(link, l.Limit(), r.contested()), r.read+r.relayed+r.replicated))

	again := active || link > 0 || r.stageGovernor.link > 0 || r.relayed+r.read > 0
	r.peak.review(now.Sub(r.at), !again, deliveredOf)
	if again {
		l.scheduleReview()
	} else {
		l.reviewing.Store(false)
	}
}

// crowdOfStages is how many responses the stages' governor is told of. Beside any reader, one is a crowd.
func crowdOfStages(stages, readers int) int {
	if stages > 0 && readers > 0 {
		return max(stages, minCrowd)
	}
	return stages
}

// relayingWeighs reports whether mirrors' versions are a good part of what is sent. Their responses alone don't
// show that, since hundreds of lanes wait idle, and would be slowed for a queue that others made.
func (r *reviewer) relayingWeighs(staged units.Rate) bool {
	const chatter = 64e3
	return r.relayed > chatter && leastShare*r.relayed >= r.read+staged
}

// contested is the most that the link has carried, or 0 unless a version is being passed on.
// That is over long before a governor would find the link full.
func (r *reviewer) contested() units.Rate {
	if r.relayed <= r.peak.best/trickle {
		return 0
	}
	return r.peak.best
}

// yield is [leftOver], or no limit if nothing is ahead.
func yield(link, ahead units.Rate) units.Rate {
	if ahead == 0 {
		return 0
	}
	return leftOver(link, ahead)
}

// sampleWaits measures the connections that were written to in the last tick, if there
// is a crowd.
func (l *Link) sampleWaits(crowd bool) linkSamples {
	l.recentMu.Lock()
	recent := l.recent
	l.recent = nil
	l.recentMu.Unlock()

	waits := newLinkSamples()
	for _, s := range recent {
		s.flow.noted.Store(false)
		if !s.proxied && !s.flow.local() && len(l.reviewer.peak.counted) < maxSamples {
			l.reviewer.peak.watch(s.flow, s.from)
		}
		if !crowd || s.proxied {
			continue
		}
		// A slow reader acknowledges late, which would look like a queue.
		if state, ok := readTCPState(s.flow.Conn); ok && !state.windowClosed {
			waits.add(s.host, s.class, state)
		}
	}
	return waits
}

// measureDelivery returns the rate at which bytes have lately reached their
// receivers, or 0 if that isn't known. The rate of writes won't do, since a new
// crowd's sockets take megabytes at once.
func (l *Link) measureDelivery(now time.Time) units.Rate {
	r := &l.reviewer
	if !r.governor.watching() && !r.relayGovernor.watching() && !r.stageGovernor.watching() {
		r.deliveredAt = time.Time{}
		r.delivered = 0
		return 0
	}
	if now.Sub(r.deliveredAt) < deliveryWindow {
		return r.delivered
	}
	bytes := int64(l.Sent())
	for _, f := range l.flows.all() {
		if state, ok := readTCPState(f.Conn); ok {
			bytes -= int64(f.written.Load() - state.acknowledged)
		}
	}
	if !r.deliveredAt.IsZero() {
		r.delivered = units.Rate(float64(max(bytes-r.deliveredBytes, 0)) / now.Sub(r.deliveredAt).Seconds())
	}
	r.deliveredAt = now
	r.deliveredBytes = bytes
	return r.delivered
}
