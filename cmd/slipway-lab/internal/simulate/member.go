package simulate

import (
	"cmp"
	"encoding/json"
	"time"

	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/units"
)

const (
	// These follow the real mirror.
	afterSwitch = 400 * time.Millisecond
	traceEvery  = 50 * time.Millisecond
	paceEvery   = 2 * time.Second

	// replyOverhead allows for the HTTP, TLS and TCP around a check-in's answer.
	replyOverhead = 400
)

// member is a mirror's dealings with the register.
type member struct {
	fleet.Gauge
	parent        *host
	reported      string // its parent's URL, once it has been given one
	planned, pace units.Rate
	trace         fleet.Trace
	roundTrips    map[string]time.Duration
	probes        int
	probing       time.Duration // until then
	checkInAt     time.Duration
}

// attend has h check in, if that is due, and follow the advice.
func (w *world) attend(h *host) (err error) {
	if w.now%traceEvery == 0 {
		w.timeTransfer(h)
	}
	if w.now < h.checkInAt || w.now < h.probing {
		return nil
	}
	report := fleet.Report{
		URL: h.URL, Relay: h.Relay, Version: version(h.whole), Held: w.now - h.switched,
		Link: h.Link, Measure: h.Doubts(w.clock()), Reference: true, Pace: h.pace, RoundTrips: h.roundTrips, Parent: h.reported,
	}
	if h.held != nil {
		report.Version, report.Left = 0, h.told
	}
	var advice fleet.Advice
	if w.timed(func() { advice, err = w.register.CheckIn(h.Name, report, w.clock()) }); err != nil {
		return err
	}
	reply, err := json.Marshal(advice)
	w.cost.CheckIns++
	w.cost.CheckInBytes += units.Bytes(len(reply) + replyOverhead)

	if len(advice.Sources) > 0 && advice.Sources[0] != h.reported {
		if h.told > 0 {
			w.moves++
		}
		h.reported, h.parent, h.trace = advice.Sources[0], w.byURL[advice.Sources[0]], fleet.Trace{}
	}
	if len(advice.Sources) > 0 && h.held != nil {
		h.backups = nil
		for _, url := range advice.Sources[1:] {
			h.backups = append(h.backups, w.byURL[url])
		}
	}
	h.planned, h.pace = cmp.Or(advice.Rate, h.planned), 0
	h.checkInAt = w.now + w.jitter(max(advice.Next, time.Second)*4/5)
	if len(advice.Landmarks) > 0 {
		h.roundTrips = map[string]time.Duration{}
		for _, url := range advice.Landmarks {
			const queueing = 15 * time.Millisecond
			h.roundTrips[url] = w.roundTrip(h, w.byURL[url]) + time.Duration(w.random.Int64N(int64(queueing)))
		}
	}
	if advice.Probe != "" {
		w.probe(h, append(advice.ProbeToo, advice.Probe))
	}
	return err
}

// version is the one that has that many changes after the first, which everyone holds.
func version(changes int) uint64 { return uint64(changes) + 1 }

func (w *world) timeTransfer(h *host) {
	bytes, took := h.trace.Moved()
	if h.lanes != nil && took < paceEvery {
		h.trace.Add(w.clock(), uint64(h.received))
		return
	}
	if bytes >= payload/3 || took >= paceEvery {
		h.pace = h.trace.Pace()
		if h.Transferred(h.pace, h.planned); h.Doubts(w.clock()) {
			h.checkInAt = min(h.checkInAt, w.now+w.jitter(afterSwitch))
		}
	}
	h.trace = fleet.Trace{}
}

// probe measures h's link to within a few percent, as far as the references' links allow.
func (w *world) probe(h *host, references []string) {
	var down, up float64
	var roundTrips time.Duration
	for _, url := range references {
		r := w.byURL[url]
		down, up, roundTrips = down+r.up/float64(1+r.serving), up+r.down, roundTrips+w.roundTrip(h, r)
	}
	measured := func(rate float64) units.Rate { return units.Rate(rate * (0.92 + 0.1*w.random.Float64())) }
	// It takes three round trips to greet them, and about eight and 0.3 s for each burst.
	length := 600*time.Millisecond + 19*roundTrips/time.Duration(len(references))
	own := h.up
	if w.sendCost > 0 {
		own = h.down / w.sendCost
	}
	down, up = min(h.down, down), min(own, up)
	if h.held != nil {
		if length += 1800 * time.Millisecond; w.sendCost > 0 { // the copy keeps the rest of the one rate
			down, up = down*probeShare, up*probeShare
		}
		down, up = down*(1-probeError*w.random.Float64()), up*(1-probeError*w.random.Float64())
	}
	h.Record(fleet.Link{Down: measured(down), Up: measured(up)}, w.clock().Add(length))
	h.probes, h.probing, h.checkInAt = h.probes+1, w.now+length, w.now+length
	w.cost.Probes++
}
