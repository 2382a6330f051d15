package fleet

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// usualBacklog stands in for what mirrors have left until one of them has said.
	usualBacklog = 1e9
	// leastSpare is the part of its uplink that a relay which the plan has filled can still give.
	leastSpare = 0.05
	// usable is the part of all the uplinks that a tree can fill, since children come whole.
	usable = 0.8
	// speedDoubt is the factor by which a speed must belie the links before it counts.
	// Speeds swing with every move and backup, and heeding that keeps the tree in flux.
	speedDoubt = 1.7
	// crown is the depth from which leaves no longer give way to relays. Further
	// down that would move many mirrors, and gain nothing.
	crown = 5
)

// runner is a mirror as it stands in an outlook. Rates are in bytes a second.
type runner struct {
	*member
	left     float64 // bytes, by now
	down     float64 // infinite until it is measured
	up       float64 // what the plan leaves of its uplink; zero for a leaf
	parent   *runner
	children []*runner // those that are catching up, slowest first
	standby  int       // mirrors that are catching up with it as a backup

	// These are set by trace.
	depth  int
	finish float64 // seconds from now
	heldUp bool    // by its parent, so that another might do better
	below  bool    // its bytes come by way of the outlook's subject
}

// outlook is the tree that mirrors report, as it would be without one of them
// that is catching up. From it follows when each of the others will finish.
type outlook struct {
	subject *runner
	relays  []*runner // those that could feed it
	top     []*runner // the others under the origin
	// fair is the rate that all who are catching up could have at once. Seeking
	// more would leave others less, and stretch the tree into a chain.
	fair float64
}

func (r *Register) outlookFor(m *member, now time.Time) *outlook {
	all := make([]runner, 0, len(r.sorted))
	runners := make(map[*member]*runner, len(r.sorted))
	var longest, uplinks, takers float64
	for _, other := range r.sorted {
		if other.alive(now) {
			all = append(all, r.runnerFor(other, now))
			n := &all[len(all)-1]
			runners[other], longest = n, max(longest, n.left)
			uplinks, takers = uplinks+n.up, takers+float64(rank(r.catchingUp(other)))
		}
	}
	o := &outlook{subject: runners[m], fair: usable * uplinks / takers}
	for i := range all {
		n := &all[i]
		if n.parent = runners[r.parentOf(n.member)]; n.Version == 0 && n.Left == 0 && n.speed == 0 {
			n.left = cmp.Or(longest, usualBacklog) // it hasn't begun
		}
		if n != o.subject && slices.Contains(r.origins, n.Parent) {
			o.top = append(o.top, n)
		}
		if n == o.subject || !r.catchingUp(n.member) {
			continue
		}
		if p := n.parent; p != nil {
			at, _ := slices.BinarySearchFunc(p.children, n.down, func(c *runner, down float64) int { return cmp.Compare(c.down, down) })
			p.children = slices.Insert(p.children, at, n)
		}
		for _, name := range n.given {
			if backup := runners[r.members[name]]; backup != nil && backup != n.parent {
				backup.standby++
			}
		}
	}
	for i := range all {
		// Nothing says how far one has got that is behind, with no long transfer under way.
		if n := &all[i]; r.canFeed(n.member, m, now) && n.URL != m.URL && (n.copying || !r.behind(n.member)) {
			if o.trace(n); !n.below {
				o.relays = append(o.relays, n)
			}
		}
	}
	return o
}

func (r *Register) runnerFor(m *member, now time.Time) runner {
	n := runner{member: m, down: max(cmp.Or(float64(m.Link.Down), math.Inf(1)), m.speed)}
	if m.copying {
		n.left = max(0, float64(m.Left)-m.speed*now.Sub(m.seen).Seconds())
	}
	if m.relays(now) {
		n.up = relayShare * float64(r.linkOf(m).Up)
	}
	if s := r.plan.seats[m.name]; s != nil {
		n.up = max(n.up-s.load, leastSpare*n.up)
	}
	return n
}

// trace follows n's parents. It can finish no sooner than any of them.
func (o *outlook) trace(n *runner) {
	if n.depth > 0 { // done already, or part of a cycle
		return
	}
	n.depth, n.finish, n.below = 1, max(n.left/n.down, n.observed()), n == o.subject
	if p := n.parent; p != nil && !n.below {
		o.trace(p)
		if n.depth, n.below = p.depth+1, p.below; n.left > 0 {
			fed := max(p.finish, n.left/p.shareFor(n))
			n.finish, n.heldUp = max(n.finish, fed), worthSooner*fed > n.finish
		}
	}
}

// observed is how many seconds n needs at best, going by its recent speed. That
// shows what a probe may miss, such as a slow disk or a core that is busy both ways.
func (n *runner) observed() float64 { return n.left / cmp.Or(speedDoubt*n.speed, math.Inf(1)) }

// shareFor is the most that child can get of n's uplink beside the others. Those
// too slow for an equal part leave it the rest. A relay disregards leaves that
// could as well be fed by it, or they would keep the places that the tree grows from.
func (n *runner) shareFor(child *runner) float64 {
	var downs []float64
	for _, other := range n.children {
		yields := n.depth < crown && other.up == 0 && child.up > 0 && !child.trails(other, parentWait)
		if other != child && !yields {
			downs = append(downs, other.down)
		}
	}
	up := n.up
	for ; len(downs) > 0 && downs[0]*float64(len(downs)+1) < up; downs = downs[1:] {
		up -= downs[0]
	}
	return up / float64(len(downs)+1)
}

// trails reports whether n needs longer than wait to get as far as other has.
func (n *runner) trails(other *runner, wait time.Duration) bool {
	return n.left > other.left+cmp.Or(n.speed, other.speed, n.down)*wait.Seconds()
}

// finishUnder is how many seconds the subject would need with that parent.
func (o *outlook) finishUnder(relay *runner) float64 {
	return max(relay.finish, o.subject.left/min(o.fair, o.subject.down, relay.shareFor(o.subject)))
}
