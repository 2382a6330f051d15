package fleet

import (
	"maps"
	"time"
)

const (
	// grudge is how long a mirror is kept away from a source that failed it.
	grudge = 2 * time.Minute
	// maxGrudges bounds what one mirror's complaints can cost the others.
	maxGrudges = 6
	// A relay is suspended when this many mirrors complain of it. It takes more
	// if it has a complaint of its own, since a stall passes down the tree.
	suspendAt        = 3
	suspendExcusedAt = 8
)

// complain records the sources that have failed m. One mirror's word only moves
// that mirror elsewhere; it takes several to suspend a relay.
func (r *Register) complain(m *member, now time.Time) {
	for _, url := range m.Trouble {
		accused := r.byURL[url]
		if accused == nil || accused == m || len(m.shuns) >= maxGrudges {
			continue
		}
		m.shuns[url], accused.accusers[m.name] = now, now
	}
	if len(m.Trouble) > 0 {
		m.troubled = now
	}
	m.Trouble = nil
}

func (m *member) suspended(now time.Time) bool {
	if now.Sub(m.troubled) < grudge {
		return len(m.accusers) >= suspendExcusedAt
	}
	return len(m.accusers) >= suspendAt
}

// forgive drops the complaints by and about m that are old.
func (m *member) forgive(now time.Time) {
	old := func(_ string, made time.Time) bool { return now.Sub(made) > grudge }
	maps.DeleteFunc(m.shuns, old)
	maps.DeleteFunc(m.accusers, old)
}
