package mirror

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/units"
	"github.com/harborline/slipway/internal/wire"
)

const (
	// A link is measured again after longestTrust, or sooner if transfers
	// belie it: after shortestTrust, doubled each time that it proves right.
	shortestTrust = 10 * time.Second
	longestTrust  = 24 * time.Hour
	// probeGap parts the probes of one measurement, and follows one that failed.
	probeGap = 4 * time.Second

	// A transfer says something about the link once it has lasted shortPace. One
	// that lasts longPace is judged without waiting for its end.
	shortPace = time.Second
	longPace  = 5 * time.Second
)

// placement is a mirror's place in the fleet. It is saved, so that a restart of
// every mirror at once sends none of them to the origin. It belongs to the
// check-in loop.
type placement struct {
	Sources  []string   `json:"sources,omitempty"`
	Link     fleet.Link `json:"link"`
	Measured time.Time  `json:"measured,omitzero"`

	trust     time.Duration
	probes    int        // made so far in the measurement under way
	former    fleet.Link // from before it
	nextProbe time.Time
}

// pace compares a mirror's transfers with what its measured link leads it to expect.
type pace struct {
	planned, downlink units.Rate
	surprises         int // transfers in a row that were far off
}

// note takes the size and length of a transfer.
func (p *pace) note(bytes uint64, took time.Duration) {
	rate := units.Rate(float64(bytes) / took.Seconds())
	if took >= shortPace && (rate < p.planned/3 || rate > 2*p.downlink) {
		p.surprises++
	} else {
		p.surprises = 0
	}
}

func (f *membership) notePace(bytes uint64, took time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.pace.note(bytes, took)
}

// doubtsLink reports whether the link seems not to be what it was measured as.
func (f *membership) doubtsLink() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.pace.surprises >= 2
}

func (f *membership) expect(advice fleet.Advice) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.pace.planned, f.pace.downlink = cmp.Or(advice.Rate, f.pace.planned), f.place.Link.Down
	if advice.Probe != "" {
		f.pace.surprises = 0
	}
}

func (m *Mirror) limits() fleet.Link {
	return fleet.Link{Down: m.config.DownloadLimit, Up: m.config.UploadLimit}
}

// link is the measured link within the limits, which may have been lowered since.
func (p *placement) link(limit fleet.Link) fleet.Link {
	least := func(a, b units.Rate) units.Rate { return min(cmp.Or(a, b), cmp.Or(b, a)) } // of those that are set
	return fleet.Link{Down: least(p.Link.Down, limit.Down), Up: least(p.Link.Up, limit.Up)}
}

func (p *placement) wantsMeasuring(doubted bool) bool {
	age := time.Since(p.Measured).Abs()
	return time.Now().After(p.nextProbe) && (p.probes > 0 || age > longestTrust || doubted && age > p.trust)
}

// record takes one probe's result. A busy or slow server only ever makes a link
// look worse, so a relay takes the better of two, as does a link that has dropped.
func (p *placement) record(link fleet.Link, relay bool) {
	if p.probes++; p.probes == 1 {
		p.former, p.Link = p.Link, link
	}
	p.Link = fleet.Link{Down: max(link.Down, p.Link.Down), Up: max(link.Up, p.Link.Up)}
	dropped := p.Link.Down < p.former.Down/2
	if p.probes == 1 && (relay || dropped) {
		return
	}
	if dropped {
		p.trust = 0
	}
	p.Measured, p.probes, p.trust = time.Now(), 0, min(max(2*p.trust, shortestTrust), longestTrust)
}

// takePlace follows the origin's advice.
func (m *Mirror) takePlace(ctx context.Context, advice fleet.Advice) {
	p := &m.fleet.place
	moved := len(advice.Sources) > 0 && !slices.Equal(advice.Sources, p.Sources)
	if moved {
		p.Sources = advice.Sources
		m.sources.advise(p.Sources)
	}
	m.fleet.settle()
	m.fleet.expect(advice)
	if advice.Probe != "" {
		m.probe(ctx, p, advice.Probe)
	}
	if moved || advice.Probe != "" {
		_ = saveMeta(m.store, placementKey, p) // the origin repeats its advice
	}
}

// probe times the link against the server at url.
func (m *Mirror) probe(ctx context.Context, p *placement, url string) {
	client, closeIdle := newHTTPClient(m.config.DownloadLimit)
	defer closeIdle()
	link, err := measureLink(ctx, wire.NewClient(url, client), m.limits(), m.sources.pool.Received)
	p.nextProbe = time.Now().Add(jitter(probeGap))
	if err != nil {
		m.log.Debug("the link can't be measured", "against", url, "error", err)
		return
	}
	p.record(link, m.config.relays())
}
