package serve

import (
	"time"

	"github.com/harborline/slipway/internal/units"
)

// deliveryWindow is the time over which a full link's rate is measured.
const deliveryWindow = 5 * tick

// reviewer is what one review of the uplink leaves for the next.
type reviewer struct {
	governor governor
	// relayGovernor paces mirrors as governor does readers, on an origin node
	// alone. Anyone may ask as a mirror, and must not starve replication by it.
	relayGovernor governor
	courtesy      courtesy
	timer         *time.Timer
	stopped       bool

	at       time.Time
	sent     [trafficClasses]uint64
	received uint64 // by replication
	// relayed and replicated are rates that fall slowly, since such traffic comes in bursts.
	relayed, replicated units.Rate

	// deliveredBytes had been acknowledged at deliveredAt, which is zero unless
	// the governor is watching.
	deliveredAt    time.Time
	deliveredBytes int64
	delivered      units.Rate
}

// scheduleReview is called with reviewMu held.
func (u *uplink) scheduleReview() {
	if !u.reviewer.stopped {
		u.reviewer.at = time.Now()
		u.reviewer.timer = time.AfterFunc(tick, u.review)
	}
}

// stop ends the reviews.
func (u *uplink) stop() {
	u.reviewMu.Lock()
	defer u.reviewMu.Unlock()
	u.reviewer.stopped = true
	if u.reviewer.timer != nil {
		u.reviewer.timer.Stop()
	}
}

// review measures the last tick and sets the rates for the next. Reviews stop
// while nothing is sent, so an idle server has no timer.
func (u *uplink) review() {
	u.reviewMu.Lock()
	defer u.reviewMu.Unlock()
	r := &u.reviewer
	now := time.Now()

	var rates [trafficClasses]units.Rate
	active := false
	for class := range rates {
		sent := u.sent[class].Load()
		active = active || sent > r.sent[class]
		rates[class] = units.Rate(float64(sent-r.sent[class]) / now.Sub(r.at).Seconds())
		r.sent[class] = sent
	}
	var inbound units.Rate
	if u.received != nil {
		received := u.received()
		inbound = units.Rate(float64(received-r.received) / now.Sub(r.at).Seconds())
		r.received = received
	}
	r.relayed = max(rates[relaying]+rates[announcing], r.relayed/2)
	r.replicated = max(rates[replicating], inbound, r.replicated/2)

	readers := int(u.conns.busy[reading].Load())
	u.proxiedPace.set(r.courtesy.observe(readers, rates[reading], r.relayed+r.replicated))
	var relays int
	if r.governor.dedicated {
		relays = int(u.conns.busy[relaying].Load())
	}
	waits := u.sampleWaits(max(readers, relays) >= minCrowd)
	seen := observation{
		sampled:    len(waits) > 0,
		queued:     waits.queuedHosts(),
		delivered:  u.measureDelivery(now),
		replicated: r.replicated,
	}
	seen.responses = relays
	u.relayPace.set(r.relayGovernor.observe(seen), r.relayGovernor.hosts)
	seen.responses = readers
	seen.relayed = r.relayed
	u.readerPace.set(r.governor.observe(seen), r.governor.hosts)

	link := max(r.governor.link, r.relayGovernor.link)
	u.fullAt.Store(uint64(link))
	u.lastRate.Store(uint64(rates[reading] + rates[relaying] + rates[announcing] + rates[monitoring]))
	u.readerShare.set(yield(u.limit, r.relayed))
	u.relayShare.set(yield(link, r.replicated))

	if active || link > 0 || r.relayed > 0 {
		u.scheduleReview()
	} else {
		u.reviewing.Store(false)
	}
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
func (u *uplink) sampleWaits(crowd bool) queueSamples {
	u.recentMu.Lock()
	recent := u.recent
	u.recent = nil
	u.recentMu.Unlock()

	waits := queueSamples{}
	for _, s := range recent {
		s.conn.noted.Store(false)
		if !crowd {
			continue
		}
		if state, ok := readTCPState(s.conn.Conn); ok {
			waits[s.host] = append(waits[s.host], state.queueing())
		}
	}
	return waits
}

// measureDelivery returns the rate at which bytes have lately reached their
// receivers, or 0 if that isn't known. The rate of writes won't do, since a new
// crowd's sockets take megabytes at once.
func (u *uplink) measureDelivery(now time.Time) units.Rate {
	r := &u.reviewer
	if !r.governor.watching() && !r.relayGovernor.watching() {
		r.deliveredAt = time.Time{}
		r.delivered = 0
		return 0
	}
	if now.Sub(r.deliveredAt) < deliveryWindow {
		return r.delivered
	}
	bytes := int64(u.public())
	for _, c := range u.conns.all() {
		if state, ok := readTCPState(c.Conn); ok {
			bytes -= int64(c.written.Load() - state.acknowledged)
		}
	}
	if !r.deliveredAt.IsZero() {
		r.delivered = units.Rate(float64(max(bytes-r.deliveredBytes, 0)) / now.Sub(r.deliveredAt).Seconds())
	}
	r.deliveredAt = now
	r.deliveredBytes = bytes
	return r.delivered
}
