package serverset

import (
	"cmp"
	"encoding/json"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/session/hedge"
)

const (
	// latencyKept is how long a measurement counts.
	latencyKept = 7 * 24 * time.Hour
	// nearMargin is how much slower than the quickest mirror another may be, at the
	// least, and still be near. It is wider than the spread within a continent's
	// well-connected hosts, and narrower than an ocean.
	nearMargin = 30 * time.Millisecond
)

// latencies is how quickly mirrors have answered this client, by URL. It is only
// a hint: the file is written without care, and a damaged one counts as empty.
type latencies struct {
	path string

	mu       sync.Mutex
	measured map[string]measurement
}

type measurement struct {
	Latency time.Duration `json:"latency"`
	At      time.Time     `json:"at"`
}

func loadLatencies(path string) *latencies {
	l := &latencies{path: path}
	text, _ := os.ReadFile(path)
	if json.Unmarshal(text, &l.measured) != nil || l.measured == nil {
		l.measured = map[string]measurement{}
	}
	return l
}

func (l *latencies) save() {
	l.mu.Lock()
	defer l.mu.Unlock()
	text, _ := json.Marshal(l.measured)
	_ = os.WriteFile(l.path, text, 0o600)
}

// expire forgets old measurements. The caller holds mu.
func (l *latencies) expire() {
	maps.DeleteFunc(l.measured, func(_ string, m measurement) bool { return time.Since(m.At).Abs() > latencyKept })
}

// quickest returns the URLs that have been measured, quickest first.
func (l *latencies) quickest() []string {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expire()
	return slices.SortedFunc(maps.Keys(l.measured), l.compare)
}

// sample is one request's timing.
type sample struct {
	url     string
	latency time.Duration
	// atLeast says that no answer came, so that latency is only a lower bound.
	atLeast bool
}

// add takes in the samples of one wave of requests.
//
// If even the quickest answer was much slower than these mirrors had led the
// client to expect, it has moved to another network. What it knew of the other
// mirrors is then wrong too, so it starts again as a new client does.
func (l *latencies) add(samples []sample) {
	l.mu.Lock()
	defer l.mu.Unlock()
	expected := hedge.Timeout
	got := hedge.Timeout
	for _, s := range samples {
		if old, ok := l.measured[s.url]; ok {
			expected = min(expected, old.Latency)
			got = min(got, s.latency)
		}
	}
	if got < hedge.Timeout && got > expected+2*nearMargin {
		clear(l.measured)
		return
	}
	for _, s := range samples {
		if s.atLeast {
			s.latency = max(s.latency, l.measured[s.url].Latency)
		}
		l.measured[s.url] = measurement{s.latency, time.Now()}
	}
}

// ranking is a list of mirrors, split by what a client knows of them.
type ranking struct {
	near       []string // in the list's order
	unmeasured []string // in the list's order
	far        []string // quickest first
	stale      []string // those that weren't keeping up, in the list's order
}

// rank splits a shuffled list. Near mirrors stay in their shuffled order: were
// they sorted, all the clients of a city would pile onto the same one.
func (l *latencies) rank(mirrors []trust.Mirror) (r ranking) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expire()
	anyFresh := slices.ContainsFunc(mirrors, func(m trust.Mirror) bool { return m.Fresh })
	var measured []string
	for _, m := range mirrors {
		_, ok := l.measured[m.URL]
		switch {
		case anyFresh && !m.Fresh:
			r.stale = append(r.stale, m.URL)
		case !ok:
			r.unmeasured = append(r.unmeasured, m.URL)
		default:
			measured = append(measured, m.URL)
		}
	}
	if len(measured) == 0 {
		return r
	}

	best := l.measured[slices.MinFunc(measured, l.compare)].Latency
	limit := best + max(nearMargin, best/2)
	for _, url := range measured {
		if l.measured[url].Latency <= limit {
			r.near = append(r.near, url)
		} else {
			r.far = append(r.far, url)
		}
	}
	slices.SortStableFunc(r.far, l.compare)
	return r
}

// compare puts the quicker of two measured mirrors first. The caller holds mu.
func (l *latencies) compare(a, b string) int {
	return cmp.Compare(l.measured[a].Latency, l.measured[b].Latency)
}
