package fleet

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// forgetAfter is when a silent mirror no longer counts as one of the fleet. Its record stays.
const forgetAfter = 7 * 24 * time.Hour

// Register is the leader's record of the fleet. It is safe for concurrent use.
type Register struct {
	started time.Time
	head    trust.Root // the origin's newest version at that time

	mu      sync.Mutex
	origins []string
	members map[string]*member // by name
	sorted  []*member          // the same, in order of name
	unheard Told               // mirrors known only from an earlier leader
	spreads []*spread          // of the latest versions, oldest first
	due     uint64             // the newest version that every mirror has had time to get

	caches   map[string]*member // by name, which no mirror has
	records  Records
	unlisted map[string]bool // by the admin

	planner *planner
	// tooOld names the mirrors that [Register.Admit] has refused.
	tooOld map[string]bool
	// relayDue is when every relay that has lately appeared should be in use.
	relayDue time.Time
	// inherited says that some mirror had advice from an earlier leader.
	inherited bool
}

// NewRegister starts a register. origins are the origin nodes' public URLs, head
// is the newest version, and told and memory are what the last leader's register had.
func NewRegister(origins []string, head trust.Root, told Told, memory Memory, now time.Time) *Register {
	planner := newPlanner(memory, told, now)
	return &Register{
		planner: planner, started: now, head: head, due: head.Version, origins: origins,
		members: map[string]*member{}, tooOld: map[string]bool{}, unheard: maps.Clone(told),
		caches: map[string]*member{}, records: Records{},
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
	report, err := report.bounded()
	if err != nil {
		return Advice{}, err
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.Contains(r.origins, report.URL) {
		report.URL = ""
	}
	m := r.members[name]
	if m == nil {
		m = r.add(name)
		r.inherited = r.inherited || report.Advised
	}
	r.noteInRecord(name, report, now)
	r.recordArrival(m.told, report, now)
	r.recordSources(m, report)
	m.record(report, intervalFor(r.size()), now)
	return r.advise(m, report, now), nil
}

func (r *Register) add(name string) *member {
	delete(r.caches, name)
	m := r.newMember(name)
	m.told = r.unheard[name]
	delete(r.unheard, name)
	r.members[name] = m
	at, _ := slices.BinarySearchFunc(r.sorted, name, func(m *member, name string) int { return strings.Compare(m.name, name) })
	r.sorted = slices.Insert(r.sorted, at, m)
	return m
}

// Forget drops a mirror or a cache whose key has been revoked.
func (r *Register) Forget(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forgetMirror(name)
	delete(r.caches, name)
	delete(r.records, name)
}

func (r *Register) forgetMirror(name string) {
	r.drop(func(m *member) bool { return m.name == name })
	delete(r.unheard, name)
	r.planner.forget(name)
}

func (r *Register) drop(gone func(*member) bool) {
	r.sorted = slices.DeleteFunc(r.sorted, func(m *member) bool {
		if gone(m) {
			delete(r.members, m.name)
			r.planner.forget(m.name)
			return true
		}
		return false
	})
}

// Settled reports whether every running mirror has had time to check in.
func (r *Register) Settled(now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.settled(now)
}

func (r *Register) settled(now time.Time) bool { return now.Sub(r.started) > roundFor(r.size()) }

// age applies the passing of time.
func (r *Register) age(now time.Time) {
	r.drop(func(m *member) bool {
		irrevocable := m.name == string(credential.Admin) // so nothing else would end a wait for it
		return now.Sub(m.seen) > forgetAfter || (irrevocable && !m.alive(now))
	})
	if now.Sub(r.started) > forgetAfter {
		for name := range r.unheard {
			r.planner.forget(name)
		}
		clear(r.unheard)
	}
	for _, s := range r.spreads {
		if now.Sub(s.published) > roundFor(r.size()) {
			r.due = max(r.due, s.version)
		}
	}
}
