package fleet

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
)

// A cache is checked from outside as a mirror is, and reports in the same form. It is kept apart from
// the mirrors: it is in no plan, no mirror list, and no count of the servers that hold a version.

// CheckInCache records a report from the cache whose granted key has that name.
func (r *Register) CheckInCache(name string, report Report, now time.Time) (Advice, error) {
	report, err := report.bounded()
	if err != nil {
		return Advice{}, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.Contains(r.origins, report.URL) {
		report.URL = ""
	}
	c := r.caches[name]
	if c == nil {
		r.forgetMirror(name)
		c = r.newMember(name)
		c.cache = true
		r.caches[name] = c
	}
	report.Relay, report.Stages = false, nil
	interval := intervalFor(r.size())
	r.noteInRecord(name, report, now)
	c.record(report, interval, now)
	advice := Advice{Unlisted: c.whyUnlisted(), Next: interval}
	if c.awaitsCheck() {
		advice.Next = checkInSoon
	}
	return advice, nil
}

// Running reports whether a mirror or a cache of that name is checking in.
func (r *Register) Running(name string, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	m := r.find(name)
	return m != nil && m.alive(now)
}

// find returns the mirror or the cache of that name, or nil.
func (r *Register) find(name string) *member { return cmp.Or(r.members[name], r.caches[name]) }

func (r *Register) sortedCaches() []*member {
	return slices.SortedFunc(maps.Values(r.caches), func(a, b *member) int { return strings.Compare(a.name, b.name) })
}

// Caches lists, by name, the caches to which redirectors may send readers.
func (r *Register) Caches(now time.Time) (list []trust.Cache) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.caches) == 0 {
		return nil
	}
	taken := map[string]bool{} // a URL is listed once, however many keys claim it
	for _, m := range r.sorted {
		taken[m.URL] = taken[m.URL] || m.listed(now)
	}
	typical := r.typicalRate(now)
	for _, c := range r.sortedCaches() {
		if c.listed(now) && !taken[c.URL] {
			taken[c.URL] = true
			list = append(list, trust.Cache{Name: c.name, URL: c.URL, Uplink: c.weight(typical, 0), Size: c.Size})
		}
	}
	return list
}
