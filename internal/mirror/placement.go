package mirror

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/bulletin"
	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/units"
)

const (
	// probeGap follows a measurement that failed.
	probeGap = 10 * time.Second

	// A transfer shows a pace if it moves tellingBytes, or on a slow link
	// fewestBytes in paceEvery. A long one shows a new pace that often.
	tellingBytes, fewestBytes = 4 << 20, 200 << 10
	paceEvery                 = 2 * time.Second
	traceEvery                = 50 * time.Millisecond
)

// placement is a mirror's place in the fleet. It is saved, so that a restart of
// every mirror at once sends none of them to the origin.
type placement struct {
	Sources []string `json:"sources,omitempty"`
	fleet.Gauge
	RoundTrips map[string]time.Duration `json:"round_trips,omitempty"`

	planned   units.Rate
	pace      units.Rate // not yet reported
	upset     time.Time  // a trace begun before then met a probe or another parent
	nextProbe time.Time
}

func (p *placement) parent() string {
	if len(p.Sources) == 0 {
		return ""
	}
	return p.Sources[0]
}

func (m *Mirror) limits() fleet.Link {
	return fleet.Link{Down: m.config.DownloadLimit, Up: m.config.UploadLimit}
}

// link is the measured link within the limits, which may have been lowered since.
func (p *placement) link(limit fleet.Link) fleet.Link {
	least := func(a, b units.Rate) units.Rate { return min(cmp.Or(a, b), cmp.Or(b, a)) } // of those that are set
	return fleet.Link{Down: least(p.Link.Down, limit.Down), Up: least(p.Link.Up, limit.Up)}
}

// timeTransfers takes the pace of the mirror's transfers, until ctx ends.
func (m *Mirror) timeTransfers(ctx context.Context) {
	fetching := func(s *bulletin.State) bool { return s.Newest.Version > s.Whole }
	for {
		if _, err := m.board.Wait(ctx, fetching); err != nil || ctx.Err() != nil {
			return
		}
		var trace fleet.Trace
		start := time.Now()
		trace.Add(start, m.sources.pool.Received())
		for more := true; more; {
			more = delay.For(ctx, traceEvery) && fetching(m.board.State()) && time.Since(start) < paceEvery
			trace.Add(time.Now(), m.sources.pool.Received())
		}
		if bytes, took := trace.Moved(); bytes >= tellingBytes || bytes >= fewestBytes && took >= paceEvery {
			m.fleet.notePace(trace.Pace(), start)
		}
	}
}

func (f *membership) notePace(pace units.Rate, start time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if p := &f.place; start.After(p.upset) {
		p.pace = pace
		if p.Transferred(pace, p.planned); p.Doubts(time.Now()) {
			f.prompt()
		}
	}
}

// takePlace follows the origin's advice.
func (m *Mirror) takePlace(ctx context.Context, advice fleet.Advice) {
	f, p := m.fleet, &m.fleet.place
	f.mu.Lock()
	moved := len(advice.Sources) > 0 && !slices.Equal(advice.Sources, p.Sources)
	if moved && advice.Sources[0] != p.parent() {
		p.pace, p.upset = 0, time.Now()
	}
	if p.planned = cmp.Or(advice.Rate, p.planned); moved {
		p.Sources = advice.Sources
	}
	f.mu.Unlock()
	if moved {
		m.sources.advise(advice.Sources)
	}
	f.settle()
	var locating sync.WaitGroup
	if len(advice.Landmarks) > 0 {
		locating.Go(func() { // while the probe greets its own servers, and the link is still idle
			roundTrips := locate(ctx, advice.Landmarks)
			f.mu.Lock()
			defer f.mu.Unlock()
			p.RoundTrips = roundTrips
		})
	}
	if advice.Probe != "" {
		m.probe(ctx, append([]string{advice.Probe}, advice.ProbeToo...))
	}
	locating.Wait()
	if moved || advice.Probe != "" || len(advice.Landmarks) > 0 {
		f.mu.Lock()
		saved := *p
		f.mu.Unlock()
		_ = saveMeta(m.store, placementKey, saved) // the origin repeats its advice
	}
}

// probe measures the link against the servers at urls.
func (m *Mirror) probe(ctx context.Context, urls []string) {
	f, p := m.fleet, &m.fleet.place
	f.mu.Lock()
	p.upset = time.Now().Add(time.Hour)
	f.mu.Unlock()
	link, err := meter{m.limits(), m.sources.pool.Received, f.served.delivered}.measure(ctx, urls)
	m.log.Debug("measured the link", "down", link.Down, "up", link.Up, "error", err)

	f.mu.Lock()
	defer f.mu.Unlock()
	if p.upset = time.Now(); err != nil {
		p.nextProbe = time.Now().Add(jitter(probeGap))
	} else {
		p.Record(link, time.Now())
	}
}
