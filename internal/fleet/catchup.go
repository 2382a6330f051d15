package fleet

import (
	"math"
	"slices"
	"time"
)

// A mirror that is catching up has no seat in the plan, which is for changes that
// everyone begins together. It goes wherever it would finish soonest. That weighs
// a relay's uplink, its other children, its ancestors and how far it has got.

const (
	// A move must make the finish sooner by this factor, and by leastSaved besides.
	worthSooner, leastSaved = 1.1, 3 * time.Second
	// A mirror stays for firstStay with its first parent, and twice as long with each
	// next. So wrong figures can move it only five times in its first five minutes.
	firstStay, longestStay = 6 * time.Second, 10 * time.Minute
	// A new parent may need parentWait to reach the mirror's place, which is well
	// short of the drought that would send the mirror to the origin.
	parentWait, backupWait = 5 * time.Second, 3 * time.Second
	// A relay takes a place under the origin from a mirror whose uplink is this many
	// times weaker. The origin sends the gap between the two twice, so that may be
	// at most widestGap of what is left.
	muchStronger, widestGap = 4, 0.05
	// Weighing a mirror's sources takes a pass over the fleet. While they work, that
	// waits for this long for each mirror in it.
	reviewPerMirror = 10 * time.Millisecond
	// loyalty favours the backups that a mirror has, whose connections are open.
	loyalty = 1.5
)

// progress is a mirror's way through a long transfer.
type progress struct {
	speed     float64       // at which what it has left shrinks
	stay      time.Duration // with its present parent
	staysTill time.Time
	reviewed  time.Time
}

// noteProgress takes a report, before that replaces m's last. A standstill says
// nothing of speed: the whole fleet may be waiting, and a mirror deals with a stalled source itself.
func (m *member) noteProgress(report Report, now time.Time) {
	m.copying = report.Version == 0 || report.Left > longTransfer || m.copying && report.Left > 0 && report.Version == m.Version
	if took := now.Sub(m.seen); !m.copying {
		m.progress = progress{}
	} else if report.Left > 0 && report.Left < m.Left && took > time.Second {
		m.speed = (m.speed + float64(m.Left-report.Left)/took.Seconds()) / float64(1+rank(m.speed > 0))
	}
}

// catchingUp reports whether m is in its first copy, or in a long transfer that
// half of the fleet has finished.
func (r *Register) catchingUp(m *member) bool { return m.copying && r.behind(m) }

// steer returns the sources of a mirror that is catching up, or none if it keeps its own.
func (r *Register) steer(m *member, now time.Time) (urls []string) {
	if now.Sub(m.reviewed) < time.Duration(len(r.sorted))*reviewPerMirror && r.parentOf(m) != nil && r.isFed(m, now) && r.givenWork(m, now) {
		return nil
	}
	m.reviewed = now
	o := r.outlookFor(m, now)
	var chosen []*runner
	if parent := r.chooseParent(o, now); parent != nil {
		chosen = append(chosen, parent)
	} else if len(r.origins) > 0 {
		first := slices.Index(r.origins, m.Parent)
		if first < 0 {
			first = len(o.top) // the nodes share the copies
		}
		urls = originsFrom(r.origins, first, len(o.top))
	}
	for range backups {
		chosen = append(chosen, o.chooseBackup(chosen))
	}
	m.given = nil
	for _, relay := range chosen {
		if relay != nil {
			urls, m.given = append(urls, relay.URL), append(m.given, relay.name)
		}
	}
	if len(urls) > 0 && urls[0] != m.Parent {
		m.stay = max(firstStay, min(2*m.stay, longestStay))
		m.Parent, m.staysTill, r.steered = urls[0], now.Add(m.stay), now
	}
	return urls
}

// chooseParent returns the relay that the subject should copy from, or nil for the origin.
func (r *Register) chooseParent(o *outlook, now time.Time) *runner {
	s := o.subject
	direct, fed := slices.Contains(r.origins, s.Parent), slices.Contains(o.relays, s.parent)
	// Once any mirror is current, the origin has sent its copies, and is for those with no relay at all.
	cold := !slices.ContainsFunc(r.sorted, func(m *member) bool { return m.alive(now) && !r.behind(m) })
	if (direct || s.up > 0 && cold) && o.rivals(direct) < originFanOut {
		return nil
	}
	var staying float64
	if fed {
		staying = max(o.finishUnder(s.parent), s.observed())
		// If the hold-up is further up, one move there does for all that are below it.
		if now.Before(s.staysTill) || s.parent.heldUp && staying < worthSooner*s.parent.finish {
			return s.parent
		}
	}
	// A relay that is still to be measured may look good only by what is assumed of it.
	best := lowest(o.relays, func(relay *runner) cost {
		return cost{o.finishUnder(relay), float64(relay.depth), -relay.shareFor(s)}
	}, func(relay *runner) bool { return !fed || relay.Link.Up > 0 && !relay.trails(s, parentWait) })
	if fed && (best == nil || worthSooner*o.finishUnder(best)+leastSaved.Seconds() > staying) {
		return s.parent
	}
	return best
}

// rivals counts the mirrors under the origin that have a better claim to be there
// than the subject. direct says that it is there too.
func (o *outlook) rivals(direct bool) (count int) {
	s := o.subject
	for _, other := range o.top {
		if direct {
			count += rank(other.left == 0 || other.strength() >= s.strength()) // one that is whole has had its copy
		} else {
			weaker := other.up == 0 || s.Link.Up > 0 && other.strength()*muchStronger < s.up
			count += rank(!weaker || s.left-other.left > widestGap*s.left)
		}
	}
	return count
}

// strength is n's claim to a place under the origin, which no relay loses unmeasured.
func (n *runner) strength() float64 {
	if n.up > 0 && n.Link.Up == 0 {
		return math.Inf(1)
	}
	return n.up
}

// chooseBackup returns a relay that is ahead and has room, or the next best. A
// long transfer draws on its backups for what they hold already.
func (o *outlook) chooseBackup(taken []*runner) *runner {
	return lowest(o.relays, func(relay *runner) cost {
		room := relay.up / float64((1+len(relay.children))*(1+relay.standby))
		if slices.Contains(o.subject.given, relay.name) {
			room *= loyalty
		}
		return cost{float64(rank(relay.trails(o.subject, backupWait))), -room}
	}, func(relay *runner) bool { return !slices.Contains(taken, relay) })
}
