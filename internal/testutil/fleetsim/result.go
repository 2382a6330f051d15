package fleetsim

import (
	"math"
	"slices"
	"time"
)

// Never is the lag of a mirror that didn't get a version.
const Never = time.Duration(math.MaxInt64)

// Result is what one change cost.
type Result struct {
	// Lags are those of the fast mirrors that are sound or only busy, in rising order.
	Lags []time.Duration
	// Copies is what the origin sent, as a multiple of the change.
	Copies float64
	// Received is what those mirrors received on average, likewise.
	Received float64
	// Requests is how many the average mirror made, and Opened how many connections.
	Requests, Opened float64
}

// Lag returns a quantile of the lags, from 0 to 1.
func (r Result) Lag(quantile float64) time.Duration {
	return r.Lags[max(0, int(math.Ceil(quantile*float64(len(r.Lags))))-1)]
}

// Spread publishes a change, and runs until the fast mirrors have it or for limit.
// Then it runs on for rest, in which the slower ones may finish.
func (f *Fleet) Spread(bytes int, limit, rest time.Duration) Result {
	number := len(f.versions)
	return f.measure(func() int { return f.Publish(bytes) }, limit, rest, func(m *mirror) time.Duration {
		if len(m.switches) < number {
			return Never
		}
		return m.switches[number-1]
	})
}

// measure is Spread for the bytes that begin adds. heldAt says when a mirror had them all, or Never.
func (f *Fleet) measure(begin func() int, limit, rest time.Duration, heldAt func(*mirror) time.Duration) Result {
	for _, h := range f.byURL {
		h.sent = 0
		h.received = 0
	}
	f.requests = 0
	f.connections = 0
	size := float64(begin())
	published := f.elapsed
	lacks := func(m *mirror) bool { return m.counts() && heldAt(m) == Never }
	for f.elapsed < published+limit && slices.ContainsFunc(f.mirrors, lacks) {
		f.run(100 * ms)
	}
	f.run(rest)

	var r Result
	for _, m := range f.mirrors {
		if !m.counts() {
			continue
		}
		lag := Never
		if !lacks(m) {
			lag = heldAt(m) - published
		}
		r.Lags = append(r.Lags, lag)
		r.Received += float64(m.received) / size
	}
	slices.Sort(r.Lags)
	r.Received /= float64(len(r.Lags))
	for _, node := range f.origins {
		r.Copies += float64(node.sent) / size
	}
	r.Requests = float64(f.requests) / float64(len(f.mirrors))
	r.Opened = float64(f.connections) / float64(len(f.mirrors))
	return r
}

func (m *mirror) counts() bool { return m.Link >= Fast && (m.fault == Sound || m.fault == Busy) }

// Connections returns how many are open to the origin's nodes together, and the
// most that any mirror has open, both ways. No idle one has timed out.
func (f *Fleet) Connections() (origin, busiest int) {
	open := map[*host]int{}
	note := func(m *mirror, source *host, count int) {
		open[&m.host] += count
		open[source] += count
	}
	for _, m := range f.mirrors {
		for source, idle := range m.idle {
			note(m, source, len(idle))
		}
		for _, r := range m.running {
			note(m, r.connection.from, 1)
		}
		for _, lane := range m.lanes {
			note(m, lane.from, 1)
		}
		for _, source := range m.followed {
			note(m, source, 1)
		}
	}
	for h, count := range open {
		if h.Region == atOrigin {
			origin += count
		} else {
			busiest = max(busiest, count)
		}
	}
	return origin, busiest
}

// RegisterLoad is the share of one real core that the register has needed so far.
func (f *Fleet) RegisterLoad() float64 { return float64(f.registerTime) / float64(f.elapsed) }
