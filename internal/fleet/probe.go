package fleet

import (
	"slices"
	"time"

	"github.com/harborline/slipway/internal/trust"
)

const (
	// References is how many servers a mirror measures its link against, all at
	// once. Between them they outdo it, even if their own figures are wrong.
	References = 8
	// One mirror in mirrorsPerProbe may be measuring at a time.
	mirrorsPerProbe = 3
	// probeLease is how long a mirror counts as measuring if it never reports back.
	probeLease = 20 * time.Second
	// spotChecks is how many links are checked for each that has risen by half.
	spotChecks = 8
	// If one link in upheavalShare, and at least fewestFallen, lose half of their
	// rate within upheavalTime, then the cause probably reaches the others too.
	upheavalShare, fewestFallen = 30, 4
	upheavalTime                = time.Minute
)

// probing is where a mirror stands in the queue to measure its link.
type probing struct {
	waiting bool
	busy    bool      // its turn has come, and it hasn't reported since
	probed  time.Time // when its turn last came
	fell    time.Time // when its figures last halved
	rough   bool      // its figures were taken in the midst of a copy
	// outdated says that its figures are from before an upheaval. Were they
	// believed, those that are most wrong would rise to the top of the tree.
	outdated bool
}

func (p *probing) measuring(now time.Time) bool { return p.busy && now.Sub(p.probed) < probeLease }

// dueForProbe reports whether m's link should be measured. In a long transfer a
// probe slows the copy and itself reads low. So only a first copy has one, without
// which nothing would be known of a cold fleet, and it is made again at the end.
func (m *member) dueForProbe() bool {
	if m.copying {
		return m.Measure && m.Version == 0 && m.Left > longTransfer && !m.rough
	}
	return m.waiting || m.Measure || m.outdated || m.rough
}

// noteLink takes a mirror's new report of its link.
func (r *Register) noteLink(m *member, link Link, now time.Time) {
	if m.busy && !m.rough && m.Link.Up > 0 && link.Up > m.Link.Up*3/2 && link.Down > m.Link.Down*3/2 {
		r.spotCheck(now)
	}
	if !m.rough && link.Up < m.Link.Up/2 && link.Down < m.Link.Down {
		m.fell = now
	}
	if m.busy {
		if m.busy, m.outdated, m.rough = false, false, m.copying && link != m.Link; m.rough {
			r.steered = now
		}
	}
}

// spotCheck has a few relays measure their links, after another's has risen. A
// plan for slow links hides fast ones. If these have risen too, the checks spread.
func (r *Register) spotCheck(now time.Time) {
	asked := 0
	for _, i := range r.random.Perm(len(r.sorted)) {
		if m := r.sorted[i]; asked < spotChecks && !m.waiting && m.relays(now) && now.Sub(m.probed) > shortestTrust/2 {
			m.waiting = true
			asked++
		}
	}
}

// noteUpheaval outdates every older figure once many have proved far too high.
func (r *Register) noteUpheaval(now time.Time) {
	if now.Sub(r.upheaval) < upheavalTime {
		return
	}
	fallen, began := 0, now
	for _, m := range r.members {
		if now.Sub(m.fell) < upheavalTime {
			if fallen++; m.probed.Before(began) {
				began = m.probed
			}
		}
	}
	if fallen < max(fewestFallen, len(r.members)/upheavalShare) {
		return
	}
	r.upheaval = now
	for _, m := range r.members {
		m.outdated = m.probed.Before(began)
	}
}

// turn orders those who wait: first those of whom nothing is known, and among
// equals the relays, since the plan depends on them most.
func (m *member) turn() int { return 2*rank(m.Link.Down > 0 && !m.outdated) + rank(!m.Relay) }

// references returns the servers that m should measure its link against, or
// nothing if it must wait.
func (r *Register) references(m *member, now time.Time) []string {
	room := 1 + len(r.members)/mirrorsPerProbe
	for _, other := range r.sorted {
		room -= rank(other != m && (other.measuring(now) || other.waiting && other.turn() < m.turn() && other.alive(now)))
	}
	if room <= 0 {
		return nil
	}
	var relays []trust.Mirror
	for _, other := range r.sorted {
		if other != m && other.Reference && !other.measuring(now) && r.canFeed(other, m, now) {
			// A probe at the root of the tree would hold up most mirrors, and one that is
			// copying has little to spare. Either beats the origin, whose bytes are counted.
			s := r.plan.seats[other.name]
			relays = append(relays, trust.Mirror{URL: other.URL, Uplink: r.linkOf(other).Up, Fresh: !other.copying && (s == nil || s.depth > 1)})
		}
	}
	urls := Draw(relays, References, r.random.ExpFloat64)
	if len(urls) < References && len(r.origins) > 0 {
		urls = slices.Insert(urls, 0, r.origins[0])
	}
	return urls
}
