package schedule

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

const (
	// maxSources is how many sources a Scheduler uses. It takes only maxOrdinary peers
	// and standbys, which leaves room for the last resorts after them.
	maxSources  = 64
	maxOrdinary = 54

	// A source starts with firstLimit requests at once. The limit rises by one for
	// each that is answered in time, and falls by a quarter for each that is late.
	minLimit   = 2
	firstLimit = 8
	eagerLimit = 24
	maxLimit   = 32

	// coldRequest is what a connection in slow start carries in two round trips.
	// TCP returns to slow start when a connection has been idle for about coolAfter.
	coldRequest = 3 * partSize
	coolAfter   = time.Second
	// A request to a near source may take more round trips, up to shortFlight.
	// maxRounds of slow start carry the largest object.
	shortFlight = 80 * time.Millisecond
	maxRounds   = 5
	// maxRequest is large enough that a request's own cost no longer shows.
	maxRequest = 4 << 20

	// guessedRoundTrip is assumed until one has been seen.
	guessedRoundTrip = 150 * time.Millisecond
	// roundTripLife is how long a low round trip is believed without being seen again.
	roundTripLife = 5 * time.Second
	// slownessHalfLife is how fast a source's past is forgotten: hosts are shared,
	// and one that was busy a minute ago is probably not now.
	slownessHalfLife = 10 * time.Second

	// A source that fails is avoided for firstBackoff, and twice as long at each
	// repeat. One that sends wrong bytes gets the longest at once. Nothing can stand
	// in for a last resort for long, so its backoff is short unless it lies.
	firstBackoff      = 250 * time.Millisecond
	maxBackoff        = 2 * time.Minute
	lastResortBackoff = 4 * time.Second
)

// Role is a source's place among the others.
type Role int

const (
	// Peer sources share the work.
	Peer Role = iota
	// Standby sources, in their order, take what the peers lack or are slow to send.
	Standby
	// LastResort sources are the origin's nodes.
	LastResort
)

// Spec names a source.
type Spec struct {
	Name string
	Role Role
}

// sourceSet has one bit for each source.
type sourceSet = uint64

// Source is what has been seen of one server.
type Source struct {
	Spec
	// Verified counts the bytes that it has sent of objects that were right.
	Verified uint64
	// Staged is the part of that which was a stage's whole objects.
	Staged uint64
	// Waited is how long it has had requests in lanes, and PassedOver how often it has been a laggard. Both
	// leave out stages: a relay sends those last and slowly, and would be rated as weak.
	Waited     time.Duration
	PassedOver int
	// Sending is the part of Waited in which an object was on its way. In the rest the relay may have been waiting too.
	Sending time.Duration

	bit      sourceSet     // zero once it is no longer a source
	handicap time.Duration // added to a standby's latency

	// As a relay of trees that are spreading.
	owes       int // bytes, asked of it or in line for it
	lanes      int // how many of its requests are in lanes
	leading    int // of those, how many are for jobs that lead
	hedges     int // and how many are hedges
	partnering int // bytes that it is being asked for as a partner
	effort     effort
	help       help
	// laggingSince is when it was first passed over since it last did its part, or zero.
	laggingSince time.Time
	frozen       bool // it was passed over for silence, and has shown no life since

	nearest   time.Duration // the least round trip ever seen, or zero; a busy host can't raise it
	roundTrip recentMin
	// slowness is how long its requests take, as a multiple of [Source.nominal].
	slowness     float64
	slownessAt   time.Time
	lastAnswered time.Time
	lastByte     time.Time
	lastReply    time.Time // when one last began
	grownRequest int       // the request size that its connections have shown they can carry

	running int
	limit   int
	feed    int // its part of [Scheduler.FeedConnections]
	// ceiling bounds limit until cappedUntil, after a server has said that it is busy.
	ceiling     int
	cappedUntil time.Time

	pausedUntil         time.Time // it is busy, and is not asked at all
	rationedUntil       time.Time // it is asked only for what it may not refuse
	sharesRationedUntil time.Time // not even for a holder's share
	stalledUntil        time.Time // it is asked only for what no other source holds
	stagesStalledUntil  time.Time // likewise, but only for stages
	noPartnerUntil      time.Time // it is not asked as a partner
	backoffUntil        time.Time // it is asked only after even the last resorts
	bannedUntil         time.Time // its backoff is for lying, and nothing ends it early
	demotedUntil        time.Time // it has lied as a relay, and counts as stalled whatever else it does
	wholeOnlyUntil      time.Time // it is not asked for parts
	singlyUntil         time.Time // it is asked for one object at a time
	failedAt            time.Time
	failures            int // in a row
	refusals            int // answers of "busy" in a row
}

// SetSources replaces the sources. One that stays or returns keeps its record,
// and requests under way run on.
func (s *Scheduler) SetSources(specs []Spec, now time.Time) {
	var sources []*Source
	standbys, recast := 0, false
	for _, spec := range specs {
		source := s.known[spec.Name]
		if slices.Contains(sources, source) || (spec.Role != LastResort && len(sources) >= maxOrdinary) {
			continue
		}
		if source == nil {
			source = &Source{slowness: 1, limit: s.firstLimit}
			s.known[spec.Name] = source
		}
		recast = recast || source.Spec != spec
		source.Spec = spec
		source.handicap = 0
		if spec.Role == Standby {
			standbys++
			source.handicap = time.Duration(standbys) * standbyHandicap
		}
		sources = append(sources, source)
	}
	sources = sources[:min(len(sources), maxSources)]

	var taken sourceSet
	for _, old := range s.sources {
		if slices.Contains(sources, old) {
			taken |= old.bit
		} else {
			s.drop(old)
		}
	}
	for _, source := range sources {
		if source.bit == 0 {
			source.bit = ^taken & (taken + 1) // the lowest that is free
			taken |= source.bit
		}
	}
	if recast || !slices.Equal(sources, s.sources) {
		s.revision++
	}
	s.sources = sources
	maps.DeleteFunc(s.known, func(_ string, source *Source) bool {
		return source.bit == 0 && now.Sub(source.failedAt) > 2*maxBackoff
	})
}

// drop frees a source's bit for another.
func (s *Scheduler) drop(source *Source) {
	for _, job := range s.jobs {
		job.abandoned &^= source.bit
		job.forgiven &^= source.bit
		for _, want := range job.wants {
			want.refused &^= source.bit
			want.sending &^= source.bit
			want.lacking &^= source.bit
		}
	}
	source.bit = 0
}

// Source returns the source of that name, or nil.
func (s *Scheduler) Source(name string) *Source { return s.known[name] }

// Ranked returns the sources in the caller's order, except that those which have
// lately stalled or failed come later.
func (s *Scheduler) Ranked(now time.Time) []*Source {
	return slices.SortedStableFunc(slices.Values(s.sources), func(a, b *Source) int {
		return cmp.Compare(a.rank(now), b.rank(now))
	})
}

func (s *Source) rank(now time.Time) int {
	switch {
	case s.BackedOff(now):
		return 3
	case s.Role == LastResort:
		return 2
	case now.Before(s.stalledUntil):
		return 1
	}
	return 0
}

// BackedOff reports whether the source has failed or lied too lately to be relied on.
func (s *Source) BackedOff(now time.Time) bool { return now.Before(s.backoffUntil) }

// Failures counts the source's outages since it last answered well.
func (s *Source) Failures() int { return s.failures }

// Failed backs a source off. One outage fails many requests, and counts once.
func (s *Source) Failed(now time.Time) {
	if s.BackedOff(now) {
		return
	}
	longest := maxBackoff
	if s.Role == LastResort {
		longest = lastResortBackoff
	}
	s.backoffUntil = now.Add(min(firstBackoff<<min(s.failures, 16), longest))
	s.failedAt = now
	s.failures++
}

// PassOver backs a source off until a time, and counts no failure.
func (s *Source) PassOver(until time.Time) { s.backoffUntil = later(s.backoffUntil, until) }

// Lied backs a source off for the longest time.
func (s *Source) Lied(now time.Time) {
	s.bannedUntil = now.Add(maxBackoff)
	s.backoffUntil = s.bannedUntil
	s.failedAt = now
	s.failures++
}

// Banned reports whether the source is backed off for lying.
func (s *Source) Banned(now time.Time) bool { return now.Before(s.bannedUntil) }

// Reset forgets the source's failures, unless it is banned.
func (s *Source) Reset(now time.Time) {
	if !s.Banned(now) {
		s.backoffUntil = time.Time{}
		s.stalledUntil = time.Time{}
		s.failures = 0
	}
}

// AvoidParts has the source asked only for whole objects for a while. They are
// the only way to tell a liar from a server that stores an object in another form.
func (s *Source) AvoidParts(now time.Time) { s.wholeOnlyUntil = now.Add(maxBackoff) }

func (s *Source) wholeOnly(now time.Time) bool { return now.Before(s.wholeOnlyUntil) }

// Cramped reports whether the source allows so few connections that none can be
// spared for anything but objects and offers.
func (s *Source) Cramped(now time.Time) bool {
	return s.refusals > 0 || s.mostRequests(now) < firstLimit
}

// mostRequests is as far as the source's limit may rise.
func (s *Source) mostRequests(now time.Time) int {
	if now.Before(s.cappedUntil) {
		return s.ceiling
	}
	return max(maxLimit, s.feed)
}

// SawRoundTrip takes a round trip to the source that was timed on an idle link.
func (s *Source) SawRoundTrip(sample time.Duration, now time.Time) {
	s.roundTrip.add(sample, now)
	s.sawDistance(sample)
}

func (s *Source) sawDistance(roundTrip time.Duration) {
	s.nearest = max(min(cmp.Or(s.nearest, roundTrip), roundTrip), time.Microsecond)
}

// Distance is the least round trip that has ever been seen, or zero.
func (s *Source) Distance() time.Duration { return s.nearest }

// RoundTrip is the lowest that has lately been seen, or zero if none has.
func (s *Source) RoundTrip() time.Duration { return s.roundTrip.get() }

func (s *Source) assumedRoundTrip() time.Duration { return cmp.Or(s.RoundTrip(), guessedRoundTrip) }

// flight is how long a request to the source is meant to take. More, smaller
// requests would cost CPU, and fewer, larger ones would leave a long tail.
func (s *Source) flight() time.Duration {
	roundTrip := s.assumedRoundTrip()
	return max(2*roundTrip, min(shortFlight, maxRounds*roundTrip))
}

// distant reports whether even two round trips make a long flight.
func (s *Source) distant() bool { return s.flight() > shortFlight }

// nominal is how long a request should take, apart from the time of its bytes.
func (s *Source) nominal() time.Duration { return s.flight() + slack }

// slowStart is how long a new connection takes to be asked for so many bytes and
// to bring them, but no longer than a flight.
func (s *Source) slowStart(bytes int) time.Duration {
	rounds := bits.Len(uint(ceilDiv(bytes, partSize)))
	return min(time.Duration(rounds)*s.assumedRoundTrip(), s.flight())
}

// Slowness is how long the source has lately taken to answer, as a multiple of
// what its distance explains. With no news it returns to 1.
func (s *Source) Slowness(now time.Time) float64 {
	kept := math.Exp2(-float64(now.Sub(s.slownessAt)) / float64(slownessHalfLife))
	return 1 + (s.slowness-1)*kept
}

func (s *Source) sawSlowness(sample float64, now time.Time) {
	old := s.Slowness(now)
	s.slowness = old + (sample-old)/4
	s.slownessAt = now
}

// Latency is how long its next request is expected to take.
func (s *Source) Latency(now time.Time) time.Duration {
	return scale(s.nominal(), s.Slowness(now)) + s.handicap
}

// requestSize is how many bytes to ask of the source at once: what a connection in
// slow start carries in one flight, or more if its connections have shown that they
// can. Growth stops at a small share of the window and of what is left to fetch, so
// that no one connection holds up much.
func (s *Source) requestSize(w *window, sources int, now time.Time) int {
	if now.Sub(s.lastAnswered) > coolAfter+s.nominal() && s.running == 0 {
		s.grownRequest = 0
	}
	rounds := float64(s.flight()) / float64(s.assumedRoundTrip())
	cold := min(partSize*(math.Exp2(rounds)-1), w.rate()*shortFlight.Seconds()/minRequests)
	// More shares than connections would make the end of a copy take many flights.
	shares := min(sources, 3) * maxLimit
	grown := min(s.grownRequest, w.size()/16, w.backlog/shares, maxRequest)
	if w.backlog >= longBytes { // a near source needs few connections, and each request costs as much CPU as 200 kB
		grown = max(grown, min(s.grownRequest, int(w.rate()*slack.Seconds()), w.backlog/16, maxRequest))
	}
	if s.Cramped(now) { // it limits connections or requests, so each must carry more
		grown = min(s.grownRequest, object.MaxSize)
	}
	return max(coldRequest, int(cold), grown)
}

// recentMin is the lowest sample of the last one or two periods of roundTripLife
// in which there were any.
type recentMin struct {
	current, previous time.Duration
	since             time.Time
}

func (m *recentMin) add(sample time.Duration, now time.Time) {
	sample = max(sample, time.Microsecond)
	if now.Sub(m.since) > roundTripLife {
		*m = recentMin{current: sample, previous: cmp.Or(m.current, sample), since: now}
	}
	m.lower(sample)
}

// lower takes a sample that may be far too high, and so can't show a rise.
func (m *recentMin) lower(sample time.Duration) {
	sample = max(sample, time.Microsecond)
	m.current = min(cmp.Or(m.current, sample), sample)
	m.previous = cmp.Or(m.previous, sample)
}

func (m *recentMin) get() time.Duration { return min(m.current, m.previous) }
