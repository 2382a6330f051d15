package fleet

import (
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/object"
)

// keptSpreads is how many recent versions have their spread recorded.
const keptSpreads = 40

// spread records how one version reached the fleet.
type spread struct {
	version   uint64
	published time.Time
	lags      []time.Duration // one for each mirror that has it or a later one
}

// Published notes that a version was committed just now.
func (r *Register) Published(version uint64, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := len(r.spreads); version <= r.head.Version || (n > 0 && r.spreads[n-1].version >= version) {
		return
	}
	r.age(now)
	r.spreads = append(r.spreads[max(0, len(r.spreads)+1-keptSpreads):], &spread{version: version, published: now})
}

// recordArrival credits a mirror with the versions above those it had before.
func (r *Register) recordArrival(before uint64, report Report, now time.Time) {
	for _, s := range r.spreads {
		if before < s.version && s.version <= report.Version {
			held := report.Held
			for version, since := range report.Earlier {
				if version >= s.version {
					held = max(held, since)
				}
			}
			s.lags = append(s.lags, max(0, now.Sub(s.published)-held))
		}
	}
}

// View is the fleet as the status command and page show it.
type View struct {
	// Settled is false while a new leader may not have heard every mirror.
	Settled bool `json:"settled"`
	// Unheard counts the mirrors that it is waiting to hear. Once it has settled
	// they are among Mirrors, as silent.
	Unheard int          `json:"unheard,omitempty"`
	Mirrors []MirrorView `json:"mirrors"`
	Spreads []SpreadView `json:"spreads"`
	Stages  []StageView  `json:"stages,omitempty"` // that are spreading
	// Caches and Absent count for no version. The absent have keys, but never came or have long been silent.
	Caches []MirrorView `json:"caches,omitempty"`
	Absent []MirrorView `json:"absent,omitempty"`
	// CacheList is the signed note, on its way from the leader to the node that gives it out.
	CacheList []byte `json:"cache_list,omitempty"`
}

// MirrorView is one mirror's or cache's state.
type MirrorView struct {
	Name    string `json:"name"`
	URL     string `json:"url,omitempty"`
	Version uint64 `json:"version"`
	// Lag is how long ago the oldest recorded version that it lacks was
	// published, or zero if it is current.
	Lag   time.Duration `json:"lag"`
	State State         `json:"state,omitempty"`
	Cache bool          `json:"cache,omitempty"`
	// Withheld, Spent and Paused are as in its [Report].
	Withheld bool `json:"withheld,omitempty"`
	Spent    bool `json:"spent,omitempty"`
	Paused   bool `json:"paused,omitempty"`
	// Sponsor and Country are from its [Profile]. Uptime, a share, and Sent are over the last [RecordDays].
	Sponsor string  `json:"sponsor,omitempty"`
	Country string  `json:"country,omitempty"`
	Uptime  float64 `json:"uptime,omitempty"`
	Sent    uint64  `json:"sent,omitempty"`
	// Seen is how long ago it checked in, and Alive whether that is recent.
	Seen    time.Duration `json:"seen"`
	Alive   bool          `json:"alive"`
	Left    uint64        `json:"left,omitempty"`
	Stopped bool          `json:"stopped,omitempty"`
	// Problem, Release and Stages are the mirror's own claim.
	Stages  map[string]StageProgress `json:"stages,omitempty"`
	Problem string                   `json:"problem,omitempty"`
	Release string                   `json:"release,omitempty"`
	// Erased and ErasedNote are as in its [Report].
	Erased     uint64    `json:"erased,omitempty"`
	ErasedNote object.ID `json:"-"`
	// Listed says that it is offered to clients, with that Weight. If the admin or a check from
	// outside keeps it off the list, Unlisted says why.
	Listed   bool       `json:"listed"`
	Weight   units.Rate `json:"weight,omitempty"`
	Unlisted string     `json:"unlisted,omitempty"`
	Relay    bool       `json:"relay"`
	Link     Link       `json:"link"`
	// Level is that of its [Place], if it feeds fast mirrors, and Rating how fast it is trusted to send.
	Level  uint8      `json:"level,omitempty"`
	Rating units.Rate `json:"rating,omitempty"`
}

// SpreadView is how long one version took to reach the mirrors that have it.
type SpreadView struct {
	Version   uint64        `json:"version"`
	Published time.Time     `json:"published"`
	Reached   int           `json:"reached"`
	Median    time.Duration `json:"median"`
	P90       time.Duration `json:"p90"`
	Slowest   time.Duration `json:"slowest"`
}

// View returns the mirrors by name and the recent spreads, oldest first.
func (r *Register) View(now time.Time) View {
	r.mu.Lock()
	defer r.mu.Unlock()
	view := View{Settled: r.settled(now)}
	weights := r.weights(now)
	for _, m := range r.sorted {
		v := r.viewOf(m, weights[m], now)
		if n := r.planner.nodes[m.name]; n.level < fedLevel {
			v.Level, v.Rating = n.level, n.rating.rate()
		} else if m.Relay {
			v.Rating = n.rating.rate()
		}
		view.Mirrors = append(view.Mirrors, v)
	}
	typical := r.typicalRate(now)
	for _, c := range r.sortedCaches() {
		view.Caches = append(view.Caches, r.viewOf(c, c.weight(typical, 0), now))
	}
	if view.Settled {
		for name, version := range r.unheard {
			view.Mirrors = append(view.Mirrors, r.withRecord(MirrorView{Name: name, Version: version, Lag: r.lag(version, now), Seen: now.Sub(r.started)}, now))
		}
		slices.SortFunc(view.Mirrors, func(a, b MirrorView) int { return strings.Compare(a.Name, b.Name) })
	} else {
		view.Unheard = len(r.unheard)
	}
	for _, s := range r.spreads {
		v := SpreadView{Version: s.version, Published: s.published, Reached: len(s.lags)}
		slices.Sort(s.lags)
		if v.Reached > 0 {
			v.Median = s.lags[v.Reached/2]
			v.P90 = s.lags[v.Reached*9/10]
			v.Slowest = s.lags[v.Reached-1]
		}
		view.Spreads = append(view.Spreads, v)
	}
	return view
}

func (r *Register) viewOf(m *member, weight units.Rate, now time.Time) MirrorView {
	v := MirrorView{
		Name: m.name, URL: m.URL, Version: m.Version, Withheld: m.Withheld, Lag: r.lag(m.Version, now), Seen: now.Sub(m.seen), Alive: m.alive(now),
		Stages: m.Stages, Left: m.Left, Stopped: m.Stopped, Problem: m.Problem, Release: m.Release, Erased: m.Erased, ErasedNote: m.ErasedNote,
		Listed: m.listed(now), Unlisted: m.whyUnlisted(), Relay: m.Relay, Link: m.Link, Cache: m.cache, Spent: m.Spent, Paused: m.Paused,
	}
	if v.Listed {
		v.Weight = weight
	}
	return r.withRecord(v, now)
}

// lag returns how long ago the oldest known version after that one was published.
func (r *Register) lag(version uint64, now time.Time) time.Duration {
	if version < r.head.Version { // a stamp may run ahead of the clock
		return max(now.Sub(time.Unix(r.head.Stamp, 0)), now.Sub(r.started))
	}
	for _, s := range r.spreads {
		if version < s.version {
			return now.Sub(s.published)
		}
	}
	return 0
}
