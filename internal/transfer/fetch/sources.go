package fetch

import (
	"errors"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/transfer/schedule"
)

// Sources are a pool's servers, by role.
type Sources struct {
	// Peers share the work.
	Peers []Source
	// Standbys, in their order, take what the peers lack or are slow to send.
	Standbys []Source
	// LastResorts are asked only where a route leads to them, for what no other source
	// has, and while the others send next to nothing.
	LastResorts []Source
}

// Use replaces the sources. One that stays or returns keeps its record, and
// requests under way run on. One that is named twice has its first role.
func (p *Pool) Use(s Sources) {
	var specs []schedule.Spec
	byName := map[string]Source{}
	add := func(role schedule.Role, sources []Source) {
		for _, source := range sources {
			name := source.String()
			if byName[name] == nil {
				byName[name] = source
				specs = append(specs, schedule.Spec{Name: name, Role: role})
			}
		}
	}
	add(schedule.Peer, s.Peers)
	add(schedule.Standby, s.Standbys)
	add(schedule.LastResort, s.LastResorts)
	p.update(func(now time.Time) {
		p.sources = byName
		p.scheduler.SetSources(specs, now)
	})
}

// SetSources is [Pool.Use] for sources that are to be asked in order.
func (p *Pool) SetSources(ordered []Source, lastResorts ...Source) {
	first := min(len(ordered), 1)
	p.Use(Sources{Peers: ordered[:first], Standbys: ordered[first:], LastResorts: lastResorts})
}

// SetRoutes says which peers to ask for each object of a tree that is spreading. place is the
// caller's own, by which they decide whether it may wait for them.
func (p *Pool) SetRoutes(routes schedule.Routes, place string) {
	p.update(func(time.Time) {
		p.place = place
		p.scheduler.SetRoutes(routes)
	})
}

// FeedConnections is how many connections to the origin's nodes the pool will want at once, if they are distant.
func (p *Pool) FeedConnections() (count int) {
	p.note(func(time.Time) { count = p.scheduler.FeedConnections() })
	return count
}

// Overloaded is [schedule.Scheduler.Overloaded].
func (p *Pool) Overloaded() (overloaded bool) {
	p.note(func(now time.Time) { overloaded = p.scheduler.Overloaded(now) })
	return overloaded
}

// SetFirstCopy is [schedule.Scheduler.SetFirstCopy].
func (p *Pool) SetFirstCopy(first bool) { p.note(func(time.Time) { p.scheduler.SetFirstCopy(first) }) }

// SetRelays says whether the caller passes objects on, for which a rationing origin prefers it.
func (p *Pool) SetRelays(relays bool) { p.relays.Store(relays) }

// SourceStats is what a pool has seen of one source.
type SourceStats struct {
	Source     Source
	RoundTrip  time.Duration // zero until one has been seen
	Distance   time.Duration // the least of those ever
	Remote     bool          // it is an origin node, and another is much nearer
	Latency    time.Duration // how long a small request is expected to take
	Verified   uint64        // bytes of right objects
	Staged     uint64        // the part of that which relays gave of stages
	Waited     time.Duration // how long it has owed objects of versions that were spreading
	Sending    time.Duration // the part of that in which one was on its way
	PassedOver int           // how often it has lagged with those
	Failures   int           // outages since it last answered well
	Cramped    bool          // it allows few connections
	Lied       bool          // it is backed off for sending wrong bytes
}

// Stats describes the sources in their order, except that those which have
// lately stalled or failed come later.
func (p *Pool) Stats() (stats []SourceStats) {
	p.note(func(now time.Time) {
		for _, s := range p.scheduler.Ranked(now) {
			stats = append(stats, SourceStats{
				Source:     p.sources[s.Name],
				RoundTrip:  s.RoundTrip(),
				Distance:   s.Distance(),
				Remote:     p.scheduler.Remote(s),
				Latency:    s.Latency(now),
				Verified:   s.Verified,
				Staged:     s.Staged,
				Waited:     s.Waited,
				Sending:    s.Sending,
				PassedOver: s.PassedOver,
				Failures:   s.Failures(),
				Cramped:    s.Cramped(now),
				Lied:       s.Banned(now),
			})
		}
	})
	return stats
}

// Sources returns the sources in the order of [Pool.Stats].
func (p *Pool) Sources() (sources []Source) {
	for _, s := range p.Stats() {
		sources = append(sources, s.Source)
	}
	return sources
}

// noteOf is [Pool.note] for news of one source, which may no longer be one.
func (p *Pool) noteOf(source Source, event func(*schedule.Source, time.Time)) {
	p.note(func(now time.Time) {
		if s := p.scheduler.Source(source.String()); s != nil {
			event(s, now)
		}
	})
}

// SawRoundTrip notes how soon a source answered a request that the pool didn't make.
func (p *Pool) SawRoundTrip(source Source, roundTrip time.Duration) {
	p.noteOf(source, func(s *schedule.Source, now time.Time) { s.SawRoundTrip(roundTrip, now) })
}

// Recovered ends the backoff of a source that has been seen to work again,
// unless it has lied.
func (p *Pool) Recovered(source Source) { p.noteOf(source, (*schedule.Source).Reset) }

// BackOff avoids a source for a while, for a failure that the pool didn't see.
func (p *Pool) BackOff(source Source, cause error) {
	p.noteOf(source, func(s *schedule.Source, now time.Time) {
		if errors.Is(cause, fail.ErrCorrupt) {
			s.Lied(now)
		} else {
			s.Failed(now)
		}
	})
}

// PassOver asks a source only after all others, for so long.
func (p *Pool) PassOver(source Source, span time.Duration) {
	p.noteOf(source, func(s *schedule.Source, now time.Time) { s.PassOver(now.Add(span)) })
}

// ResetBackoffs forgets the failures of every source that hasn't lied.
func (p *Pool) ResetBackoffs() {
	p.update(func(now time.Time) {
		for _, s := range p.scheduler.Ranked(now) {
			s.Reset(now)
		}
	})
}
