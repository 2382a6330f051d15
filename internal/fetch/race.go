package fetch

import (
	"context"
	"errors"
	"slices"
	"time"
)

// minSample is the shortest time over which a rate is believed: less shows
// only how fast a socket's buffer empties.
const minSample = 50 * time.Millisecond

// worthwhile is the factor by which a rival must raise the pool's rate. Short of
// that it only takes its share of a full link.
const worthwhile = 1.5

var (
	errSlow   = errors.New("lost a race")
	errBehind = errors.New("lost a race for objects that it may still be receiving")
)

// window is the stretch of time over which a job's attempts are compared. A
// new one opens at each review and whenever an attempt starts.
type window struct {
	opened    time.Time
	poolMoved uint64
	relayed   int64
}

// reading is a meter's state at one moment.
type reading struct {
	moved uint64
	held  time.Duration
}

func (j *job) openWindow() {
	j.window = window{time.Now(), j.pool.moved.Load(), j.pool.relayed.Load()}
	for _, a := range j.running {
		now := reading{a.moved.Load(), a.timeHeld()}
		if now != a.seen {
			a.seen, a.lastMoved = now, j.window.opened
		}
	}
}

// gain is the bytes that a has moved in the current window.
func (a *attempt) gain() uint64 { return a.moved.Load() - a.seen.moved }

// stake is what a has received of an unfinished object.
func (a *attempt) stake() uint64 {
	whole := a.whole.Load() // first, or it might overtake
	return a.moved.Load() - whole
}

// heldUp reports whether this process, and not the source, set a's pace for a
// fair part of the window.
func (j *job) heldUp(a *attempt) bool {
	return a.timeHeld()-a.seen.held > time.Since(j.window.opened)/clearMargin
}

// review cancels attempts that have stopped, and adds a rival if the link has
// room to spare. It returns when to look again.
func (j *job) review(ctx context.Context) time.Duration {
	patience, length := j.pool.patience(), time.Since(j.window.opened)
	total := float64(j.pool.moved.Load()-j.window.poolMoved) / max(length, minSample).Seconds()
	byOrigin := slices.ContainsFunc(j.running, func(a *attempt) bool { return a.member.origin && a.gain() > 0 })
	// Trickles prove nothing while a source remains untried, unless one is the origin's.
	var telling bool
	var glance time.Duration
	j.pool.withLink(func(l *link) { telling, glance = byOrigin || total > trickleRate && !l.starved(total), l.glance() })
	inVain := len(j.running) > 1 && slices.ContainsFunc(j.running, func(a *attempt) bool { return a.toBeat > 0 && a.gain() > 0 && !j.helped(a) })
	futile := inVain && telling
	if length < patience {
		// A slow link's long patience is for blaming sources. All that time a race
		// would fill it with parts of objects, which are then thrown away.
		if length >= glance {
			j.prune(futile)
		}
		return j.nextLook(patience - length)
	}
	j.judgeRace()
	heldUp := slices.ContainsFunc(j.running, j.heldUp)
	moving := slices.ContainsFunc(j.running, func(a *attempt) bool { return a.gain() > 0 })
	drawn := len(j.running) > 1 && !slices.ContainsFunc(j.running, func(a *attempt) bool { return a.beaten || a.gain() == 0 })
	straggling := !heldUp && j.straggles()
	j.noteFlow(float64(j.pool.relayed.Load()-j.window.relayed)/length.Seconds(), moving && !straggling)
	rival, ids := j.nextSource()
	// While it is unknown whether the link or the sources are slow, those that make
	// no difference give way to the untried, and don't pile up while the origin is awaited.
	untried, its := j.nextOf(func(h *history) bool { return !h.gaveWay })
	awaited := slices.ContainsFunc(j.running, func(a *attempt) bool { return a.member.origin })
	if (untried != nil || awaited) && total > trickleRate && !telling {
		if rival, ids = untried, its; inVain {
			j.giveWay()
		}
	}
	j.prune(futile)
	j.openWindow()
	for _, a := range j.running {
		if time.Since(a.lastMoved) > j.pool.idleTimeout+j.wait {
			a.cancel(errIdle)
		}
	}

	if straggling && len(j.running) == 1 && j.mayRelieve(rival) {
		j.running[0].cancel(errStraggled)
		return patience
	}
	age := time.Since(j.running[0].started)
	race := false
	j.pool.withLink(func(l *link) {
		l.sawRate(total)
		if futile || drawn && (rival == nil || telling) {
			l.sawDraw(total, byOrigin)
		}
		race = rival != nil && !heldUp && (straggling && moving || l.worthRacing(total, age, rival.lastResort))
	})
	if race && j.mayAsk(rival) {
		if moving && len(j.running)%2 == 1 {
			slices.Reverse(ids) // the two meet in the middle, so a false alarm wastes next to nothing
		}
		j.start(ctx, rival, ids, false)
		j.running[len(j.running)-1].toBeat = total
	}
	return j.nextLook(patience)
}

// nextLook shortens the wait for a review while there is a race.
func (j *job) nextLook(wait time.Duration) time.Duration {
	if len(j.running) > 1 {
		j.pool.withLink(func(l *link) { wait = min(wait, l.glance()) })
	}
	return wait
}

// helped reports whether the pool has been faster in this window than before a joined.
func (j *job) helped(a *attempt) bool {
	return float64(j.pool.moved.Load()-j.window.poolMoved) > worthwhile*a.toBeat*time.Since(j.window.opened).Seconds()
}

// trails reports whether a is sending an object that another has already brought.
func (j *job) trails(a *attempt) bool {
	next := a.next.Load()
	j.mu.Lock()
	defer j.mu.Unlock()
	return next != nil && !j.wanted[*next] && a.stake()+a.gain() > 0
}

// shadows reports whether a is sending the same object as another, which will
// have it sooner. One that is plainly outrun is left for [job.judgeRace].
func (j *job) shadows(a *attempt) bool {
	next := a.next.Load()
	return next != nil && a.gain() > 0 && slices.ContainsFunc(j.running, func(other *attempt) bool {
		its := other.next.Load()
		if other == a || its == nil || *its != *next || other.gain() == 0 {
			return false
		}
		mine, theirs := a.stake()+a.gain(), other.stake()+other.gain()
		if other.started.After(a.started) {
			return theirs > mine && other.gain() <= clearMargin*a.gain()
		}
		return theirs >= mine
	})
}

// leader is the attempt to keep: the earliest, unless it only trickles beside a
// later one or would lose far less by being cancelled. On a full link lost packets
// silence each in turn, so one may lead that has lately stopped in mid-object.
func (j *job) leader() (leader *attempt) {
	for _, a := range j.running {
		alive := a.gain() > 0 || a.stake() > 0 && time.Since(a.lastMoved) < maxPatience
		if alive && !j.trails(a) && (leader == nil || a.gain()+a.stake() > clearMargin*leader.gain()+leader.stake()) {
			leader = a
		}
	}
	return leader
}

// giveWay cancels the attempts that are sending beside the leader.
func (j *job) giveWay() {
	leader := j.leader()
	for _, a := range j.running {
		if leader != nil && a != leader && a.gain() > 0 {
			j.history(a.member).gaveWay = true
			a.cancel(errOutrun)
		}
	}
}

// prune cancels the attempts that only waste the link: all but one of a futile
// race, and any that follows in another's tracks. They may be asked again.
func (j *job) prune(futile bool) {
	leader := j.leader()
	if leader == nil {
		// One that is left alone behind a rival's work is asked afresh for the rest.
		if a := j.running[0]; len(j.running) == 1 && j.trails(a) {
			a.cancel(errOutrun)
		}
		return
	}
	if futile {
		leader.toBeat = 0 // or its next rival would be judged before it had sent anything
	}
	for _, a := range j.running {
		if futile && a != leader || !futile && (j.trails(a) && a.gain() <= clearMargin*leader.gain() || j.shadows(a)) {
			a.cancel(errOutrun)
		}
	}
}

// replace follows the end of one attempt among several. Those left were
// already too slow to go unraced, so they are not given fresh patience. It
// returns when to review.
func (j *job) replace(ctx context.Context) time.Duration {
	if !slices.ContainsFunc(j.running, func(a *attempt) bool { return a.gain() > 0 && !a.beaten }) {
		if m, ids := j.nextSource(); m != nil && j.mayAsk(m) {
			j.start(ctx, m, ids, false)
		}
	}
	return 0
}

// judgeRace benches each source that a later one has plainly outrun with
// verified objects. The loser runs on, since it may hold what the winner lacks.
func (j *job) judgeRace() {
	for i, a := range j.running {
		outruns := func(rival *attempt) bool {
			return rival.delivered.Load() > 0 && rival.gain() > clearMargin*a.gain() && j.helped(rival)
		}
		if !a.beaten && !j.heldUp(a) && slices.ContainsFunc(j.running[i+1:], outruns) {
			a.beaten = true
			cause := errSlow
			if j.wait > 0 && !a.member.lastResort {
				cause = errBehind
			}
			j.pool.bench(a.member, cause)
		}
	}
}
