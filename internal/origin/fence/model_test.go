package fence

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/origin/consensus/replica"
)

// The model tries every order of pauses, cuts, check-ins and a recovery, in steps of 5 s. The old majority
// is one unit that runs the real rule. It loses a voter at the start, and notices that a step late.
// A restart is left out, since a pause keeps more of what lets a node go on.

const (
	step           = 5 * time.Second
	heartbeatEvery = 30 * time.Second
	longAgo        = WatchTime + step
)

// A design is the recovery's side of the rule.
type design struct {
	watch                      time.Duration
	handsKeyList, repliesCarry bool // the heartbeat
}

var actual = design{WatchTime, true, true}

// A fleet has mirrors that the recovery doesn't hear. Those always check in with the old nodes, which is the worst that they can do.
type fleet struct{ size, unheard int }

type phase int

const (
	idle phase = iota
	watching
	signing // between the last look and the key list's arrival
	recovered
)

type world struct {
	phase    phase
	inPhase  time.Duration
	absence  time.Duration
	paused   time.Duration
	beatAge  time.Duration
	checkIn  time.Duration // since that of the mirrors which the recovery hears
	unseen   bool          // there is a heartbeat that those lack
	ran      bool          // the old nodes ran during the watch
	steady   bool          // and all through it, in touch with those mirrors
	lastLook bool          // those checked in after the last look
}

type move struct{ runs, linked, checksIn, recovers bool }

// next returns false if the old nodes have stopped for good, or the recovery has been refused.
func (w world) next(d design, f fleet, m move) (_ world, goesOn bool) {
	older := func(age time.Duration) time.Duration { return min(age+step, longAgo) }
	w.absence, w.inPhase = older(w.absence), older(w.inPhase)
	w.beatAge, w.checkIn = min(w.beatAge+step, heartbeatEvery), min(w.checkIn+step, witnessLife)
	if w.paused += step; m.runs {
		w.paused = 0
	} else if w.paused >= replica.MarkLifetime {
		return w, false
	}
	if m.runs && w.beatAge == heartbeatEvery {
		w.beatAge, w.unseen = 0, true
	}
	inTouch := m.runs && m.linked && f.size > f.unheard
	if inTouch && (m.checksIn || w.checkIn == witnessLife) {
		carries := w.unseen && d.repliesCarry
		if (w.phase == watching && carries) || (w.phase == recovered && d.handsKeyList) {
			return w, false
		}
		w.checkIn, w.unseen, w.lastLook = 0, w.unseen && !carries, w.lastLook || w.phase == signing
	}
	switch w.phase {
	case idle:
		if w.inPhase = 0; m.recovers {
			w.phase, w.steady = watching, true
		}
	case watching:
		w.ran, w.steady = w.ran || m.runs, w.steady && inTouch
		if w.inPhase >= d.watch {
			w.phase, w.inPhase = signing, 0
		}
	case signing:
		w.phase, w.inPhase = recovered, 0
	case recovered:
		w.inPhase = min(w.inPhase, witnessLife)
	}
	return w, true
}

// broken names a promise that old nodes which run now would break.
func (w world) broken(f fleet) string {
	a := absence{age: w.absence, fleet: f.size, witnesses: f.unheard}
	if w.checkIn < witnessLife {
		a.witnesses = f.size
	}
	if w.phase != recovered || w.paused > 0 || a.stopsPublishing() {
		return ""
	}
	explained := CouldWitness(f.unheard, f.size) || (w.lastLook && w.inPhase < witnessLife)
	switch {
	case !w.ran:
		return "nodes that were paused through the watch acknowledge"
	case w.steady:
		return "the recovery went on beside nodes that its mirrors heard"
	case f.size >= witnessShare && !explained:
		return "a large fleet's old nodes acknowledge without a tenth of it"
	case a.excused() && !explained:
		return "publishers don't wait, though no mirror is a witness"
	}
	return ""
}

// explore returns the promises that some run breaks, and how many states there are.
func explore(d design, f fleet) (broken map[string]world, states int) {
	broken = map[string]world{}
	seen := map[world]bool{}
	var queue []world
	for beatAge := time.Duration(0); beatAge < heartbeatEvery; beatAge += step {
		queue = append(queue, world{absence: -step, beatAge: beatAge})
	}
	for ; len(queue) > 0; queue = queue[1:] {
		for bits := range 16 {
			w, goesOn := queue[0].next(d, f, move{bits&1 != 0, bits&2 != 0, bits&4 != 0, bits&8 != 0})
			if !goesOn || seen[w] {
				continue
			}
			seen[w] = true
			queue = append(queue, w)
			if promise := w.broken(f); promise != "" {
				broken[promise] = w
			}
		}
	}
	return broken, len(seen)
}

func TestOldNodesAcknowledgeAfterARecoveryOnlyAsTheRuleAdmits(t *testing.T) {
	for _, f := range []fleet{{0, 0}, {1, 0}, {9, 1}, {10, 0}, {10, 1}, {600, 59}, {600, 60}} {
		broken, states := explore(actual, f)
		t.Logf("%+v: %d states", f, states)
		for promise, w := range broken {
			t.Errorf("%+v: %s, in %+v", f, promise, w)
		}
	}
}

func TestTheRuleNeedsEachOfItsParts(t *testing.T) {
	for _, d := range []design{{WatchTime - 3*step, true, true}, {WatchTime, false, true}, {WatchTime, true, false}} {
		t.Run(fmt.Sprintf("%+v", d), func(t *testing.T) {
			broken, _ := explore(d, fleet{600, 59})
			if len(broken) == 0 {
				t.Error("the model finds nothing wrong without it")
			}
			for promise := range broken {
				t.Log(promise)
			}
		})
	}
}

func TestPublishingStopsOnlyWhenALargeFleetLosesNineTenths(t *testing.T) {
	for size := range 601 {
		for alive := range size + 1 {
			a := absence{age: time.Hour, fleet: size, witnesses: alive}
			if want := size >= 10 && float64(alive) < float64(size)/10; a.stopsPublishing() != want {
				t.Fatalf("with %d of %d mirrors, it stops: %v", alive, size, !want)
			}
		}
	}
}
