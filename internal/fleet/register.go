package fleet

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/units"
)

const (
	// checkInEvery is how often an idle mirror reports.
	checkInEvery = 10 * time.Second
	// checkInUnsure replaces it while a mirror's place is in doubt.
	checkInUnsure = checkInEvery / 3
	// silentAfter is when a mirror stops being offered to anyone.
	silentAfter = 3 * checkInEvery
	// forgetAfter is when a silent mirror leaves the status page.
	forgetAfter = 7 * 24 * time.Hour
	// behindAfter is how long a mirror may lack what half the fleet has.
	behindAfter = 15 * time.Second
)

// Register is the leader's record of the fleet. It is safe for concurrent use.
type Register struct {
	mu        sync.Mutex
	started   time.Time
	origins   []string
	members   map[string]*member   // by name
	sorted    []*member            // the same, in order of name
	claimants map[string][]*member // by URL, earliest first
	random    *rand.Rand
	spreads   []*spread // of the latest versions, oldest first
	common    uint64    // the newest version that half the fleet has had for behindAfter

	landmarks     []string
	plan          *plan
	planned       time.Time  // when the plan was last checked against the fleet
	reshaped      time.Time  // when much of it last changed
	steered       time.Time  // when a mirror that is catching up was last moved or measured
	upheaval      time.Time  // when every figure was last outdated
	assumedUplink units.Rate // of an unmeasured relay
	inherited     bool       // some mirror was placed by an earlier leader
}

type member struct {
	Report
	name string
	seen time.Time
	told uint64
	// copying is true during a first copy, and to the very end of a long transfer.
	copying bool

	planned standing   // as the current plan took it
	given   []string   // the names of the sources in its last advice
	rate    units.Rate // in its last advice
	pace    units.Rate // the last that it reported
	paced   time.Time  // when; zero if it has had another parent since
	probing
	progress
	audit

	troubled time.Time            // last complained
	shuns    map[string]time.Time // its complaints, by URL
	accusers map[string]time.Time // complaints about it, by name
}

// NewRegister starts an empty register. origins are the origin nodes' public URLs.
func NewRegister(origins []string, now time.Time) *Register {
	return &Register{
		plan: newPlan(nil), started: now, origins: origins, random: rand.New(rand.NewPCG(uint64(now.UnixNano()), 0)),
		members: map[string]*member{}, claimants: map[string][]*member{},
	}
}

// SetOrigins follows a change in the origin's membership.
func (r *Register) SetOrigins(origins []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.origins = origins
}

// CheckIn records a report from the mirror whose granted key has that name.
func (r *Register) CheckIn(name string, report Report, now time.Time) (Advice, error) {
	if report.URL = strings.TrimRight(report.URL, "/"); report.URL != "" {
		if err := trust.CheckURL(report.URL); err != nil {
			return Advice{}, err
		}
	}
	if report.Root = nil; len(report.RoundTrips) > landmarkCount {
		report.RoundTrips = nil
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	m := r.members[name]
	if m == nil {
		m = &member{name: name, shuns: map[string]time.Time{}, accusers: map[string]time.Time{}}
		r.members[name] = m
		at, _ := slices.BinarySearchFunc(r.sorted, name, func(m *member, name string) int { return strings.Compare(m.name, name) })
		r.sorted = slices.Insert(r.sorted, at, m)
		r.inherited = r.inherited || report.Parent != ""
	}
	if slices.Contains(r.origins, report.URL) {
		report.URL = ""
	}
	r.claim(m, report.URL)
	r.noteLink(m, report.Link, now)
	if report.Pace > 0 {
		m.pace, m.paced = report.Pace, now
	}
	r.recordArrival(m.told, report, now)
	report.Earlier = nil
	m.noteProgress(report, now)
	m.Report, m.seen, m.told = report, now, max(m.told, report.Version)
	r.complain(m, now)
	advice := r.advise(m, now)
	// Relays that can't be traced to the origin may be listening only to each
	// other, and then check-ins are all that tells them of a version.
	if m.Relay && r.reportedDepth(m) == deepest {
		advice.Next = min(advice.Next, checkInUnsure)
	}
	return advice, nil
}

// Forget drops a mirror whose key has been revoked.
func (r *Register) Forget(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if m := r.members[name]; m != nil {
		r.drop(m)
	}
}

func (r *Register) drop(m *member) {
	delete(r.members, m.name)
	r.sorted = slices.DeleteFunc(r.sorted, func(other *member) bool { return other == m })
	r.claim(m, "")
}

// claim moves m to the claimants of url, or to none if that is empty.
func (r *Register) claim(m *member, url string) {
	if url == m.URL {
		return
	}
	if r.claimants[m.URL] = slices.DeleteFunc(r.claimants[m.URL], func(c *member) bool { return c == m }); len(r.claimants[m.URL]) == 0 {
		delete(r.claimants, m.URL)
	}
	if m.URL = url; url != "" {
		r.claimants[url] = append(r.claimants[url], m)
	}
}

// Settled reports whether every running mirror has had time to check in. Until
// then the register's lists are partial, and should not replace an earlier one.
func (r *Register) Settled(now time.Time) bool { return now.Sub(r.started) > 3*checkInEvery/2 }

// Mirrors lists, by name, the mirrors to offer to clients.
func (r *Register) Mirrors(now time.Time) (list []trust.Mirror) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.age(now)
	for _, m := range r.sorted {
		if m.URL != "" && m.alive(now) && !m.suspended(now) {
			list = append(list, trust.Mirror{Name: m.name, URL: m.URL, Uplink: m.uplink(), Relay: m.Relay, Fresh: !r.behind(m)})
		}
	}
	return list
}

// age applies the passing of time.
func (r *Register) age(now time.Time) {
	for _, m := range r.members {
		if m.forgive(now); now.Sub(m.seen) > forgetAfter {
			r.drop(m)
		}
	}
	for _, s := range r.spreads {
		if !s.halfway.IsZero() && now.Sub(s.halfway) > behindAfter {
			r.common = max(r.common, s.version)
		}
	}
}

func (m *member) alive(now time.Time) bool { return now.Sub(m.seen) < silentAfter }

func (r *Register) behind(m *member) bool { return m.Stopped || m.Version < max(1, r.common) }

func (m *member) relays(now time.Time) bool {
	return m.Relay && m.URL != "" && !m.Stopped && !m.suspended(now)
}

// uplink is what m has measured, unless its children have shown that to be too much.
func (m *member) uplink() units.Rate { return min(m.Link.Up, cmp.Or(m.ceiling, m.Link.Up)) }
