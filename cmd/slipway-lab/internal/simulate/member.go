package simulate

import (
	"encoding/json"
	"time"

	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/units"
)

const (
	// These follow the real mirror.
	probesEach  = 2
	probeGap    = 4 * time.Second
	afterSwitch = 400 * time.Millisecond

	// replyOverhead allows for the HTTP, TLS and TCP around a check-in's answer.
	replyOverhead = 400
)

// member is a mirror's dealings with the register.
type member struct {
	parent    *host
	reported  string // its parent's URL, once it has been given one
	link      fleet.Link
	probes    int
	nextProbe time.Duration
	probing   time.Duration // until then
	checkInAt time.Duration
}

// attend has h check in, if that is due, and follow the advice.
func (w *world) attend(h *host) (err error) {
	if w.now < h.checkInAt || w.now < h.probing {
		return nil
	}
	report := fleet.Report{
		URL: h.URL, Relay: h.Relay, Version: uint64(h.whole), Held: w.now - h.switched,
		Link: h.link, Measure: h.probes < probesEach && w.now >= h.nextProbe, Parent: h.reported,
	}
	var advice fleet.Advice
	if w.timed(func() { advice, err = w.register.CheckIn(h.Name, report, w.clock()) }); err != nil {
		return err
	}
	reply, err := json.Marshal(advice)
	w.cost.CheckIns++
	w.cost.CheckInBytes += units.Bytes(len(reply) + replyOverhead)

	if len(advice.Sources) > 0 {
		h.reported, h.parent = advice.Sources[0], w.byURL[advice.Sources[0]]
	}
	h.checkInAt = w.now + w.jitter(max(advice.Next, time.Second)*4/5)
	if advice.Probe != "" {
		w.probe(h, w.byURL[advice.Probe])
	}
	return err
}

// probe measures h's link, to within a few percent, or the server's if that is slower.
func (w *world) probe(h, server *host) {
	measured := func(rate float64) units.Rate { return units.Rate(rate * (0.96 + 0.06*w.random.Float64())) }
	h.link.Down = max(h.link.Down, measured(min(h.down, server.up)))
	h.link.Up = max(h.link.Up, measured(min(h.up, server.down)))
	h.probes++

	// Each way takes a round that is long enough, and as long again for those before it.
	roundTrip := w.roundTrip(h, server)
	h.probing = w.now + 5*roundTrip + 4*(120*time.Millisecond+4*roundTrip)
	h.checkInAt, h.nextProbe = h.probing, h.probing+w.jitter(probeGap)
}
