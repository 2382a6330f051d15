package simulate

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
	"github.com/harborline/slipway/internal/units"
)

const (
	// seedTick is the step of the clock during a first copy.
	seedTick = 25 * time.Millisecond
	// A connection's rate may grow by speedUp in a tick, from leastGrant bytes.
	speedUp, leastGrant = 1.05, 500

	// A probe in mid-copy takes probeShare of the link, and reads up to probeError low.
	probeShare, probeError = 0.7, 0.3

	// These follow the real mirror.
	copyLanes     = 4
	progressEvery = 500 * time.Millisecond
	raceAfter     = 500 * time.Millisecond
	droughtAfter  = 9400 * time.Millisecond
	notAheadRest  = 2 * time.Second
	fullRest      = 10 * time.Second
)

// Cold describes a first copy by the whole fleet.
type Cold struct {
	Tree    units.Bytes
	Stagger time.Duration // the mirrors' starts are spread over this time
	// SendCost, if set, makes each mirror's rate one for both directions together,
	// of which a byte sent takes that many times as much as a byte received.
	SendCost float64
}

// Seeded is the outcome of a first copy.
type Seeded struct {
	Took    sample.Spread // by the mirrors on 100 Mbit/s or more, or by all if their rates are shared
	Alone   sample.Spread // what those would each take with the origin to themselves
	Copies  float64       // from the origin
	Moves   int           // to another parent in mid-copy
	Mirrors int
	Cost    Phase
}

func (s Seeded) String() string {
	return fmt.Sprintf("%d mirrors from cold, simulated: %v\neach alone: %v\norigin sent %.2f copies; %d moves in mid-copy\nregister: %v\n",
		s.Mirrors, s.Took, s.Alone, s.Copies, s.Moves, s.Cost)
}

// copier is a host's progress through its first copy.
type copier struct {
	held     []float64 // bytes of each batch; nil once it has them all
	next     int       // the first batch that it hasn't asked for
	left     float64
	told     uint64 // left, as its reports give it
	starts   time.Duration
	fed      time.Duration
	serving  int // connections, in the last tick
	pulls    []*pull
	backups  []*host
	restsFor map[*host]time.Duration // when each backup may be drawn on again
	carried  []*lane                 // both ways, in this tick
}

// pull is a connection that carries one batch after another.
type pull struct {
	lane
	from   *host
	batch  int
	rate   float64 // bytes in a tick
	began  time.Duration
	before float64 // what its mirror had left then
}

// Seed starts every mirror with nothing, and runs until those that count are whole.
func Seed(ctx context.Context, o Options, cold Cold) (Seeded, error) {
	runtime.LockOSThread() // for the thread's CPU clock
	defer runtime.UnlockOSThread()
	w, report := newWorld(o), Seeded{Mirrors: len(o.Roster)}
	w.shape(false)
	w.sendCost = cold.SendCost
	w.cost, w.step = &report.Cost, seedTick
	w.register.Published(version(0), w.clock())
	batches := int(math.Ceil(float64(cold.Tree) / batchBytes))
	size := float64(batches) * batchBytes
	var counted []*host
	for i, h := range w.mirrors {
		h.checkInAt += cold.Stagger * time.Duration(i) / time.Duration(len(w.mirrors))
		h.copier = copier{held: make([]float64, batches), left: size, starts: h.checkInAt, fed: h.checkInAt, restsFor: map[*host]time.Duration{}}
		if h.Fast() || cold.SendCost > 0 {
			counted = append(counted, h)
		}
	}
	err := w.runUntil(ctx, func() bool {
		w.copy()
		return !slices.ContainsFunc(counted, func(h *host) bool { return h.held != nil })
	})
	var took, alone []sample.Seconds
	for _, h := range counted {
		took, alone = append(took, sample.Of(h.switched)), append(alone, sample.Seconds(size/h.down))
	}
	report.Took, report.Alone = sample.Summarize(took), sample.Summarize(alone)
	report.Copies, report.Moves = float64(report.Cost.ContentBytes)/size, w.moves
	return report, err
}

// copy moves first copies on by one tick.
func (w *world) copy() {
	seconds := seedTick.Seconds()
	for _, h := range w.mirrors {
		if h.held == nil || h.reported == "" {
			continue
		}
		w.ask(h)
		for _, p := range h.pulls {
			p.grant = min(p.rate*speedUp+leastGrant, max(0, p.from.has(p.batch)-h.held[p.batch]))
			p.from.sending, h.carried = append(p.from.sending, &p.lane), append(h.carried, &p.lane)
		}
		share(h.carried, h.down*seconds*w.unprobed(h))
	}
	share(w.origin.sending, w.origin.up*seconds)
	w.origin.sending = w.origin.sending[:0]
	for _, h := range w.mirrors {
		if w.sendCost == 0 {
			share(h.sending, h.up*seconds*w.unprobed(h))
		} else {
			scale(h.sending, w.sendCost)
			share(append(h.carried, h.sending...), h.down*seconds*w.unprobed(h))
			scale(h.sending, 1/w.sendCost)
		}
		h.serving = len(h.sending)
		h.sending, h.carried = h.sending[:0], h.carried[:0]
	}
	for _, h := range w.mirrors {
		w.take(h)
	}
}

// unprobed is the part of h's link that a probe leaves to its copy.
func (w *world) unprobed(h *host) float64 {
	if w.now < h.probing {
		return 1 - probeShare
	}
	return 1
}

func scale(lanes []*lane, by float64) {
	for _, l := range lanes {
		l.grant *= by
	}
}

func (h *host) has(batch int) float64 {
	if h.held == nil {
		return batchBytes
	}
	return h.held[batch]
}

// ask gives each idle connection the next batch. A backup takes one at a time, if
// it holds it already. A mirror that gets nothing turns to them, and then to the origin.
func (w *world) ask(h *host) {
	for len(h.pulls) < copyLanes {
		h.pulls = append(h.pulls, &pull{batch: -1})
	}
	for _, p := range h.pulls {
		if p.batch < 0 && h.next < len(h.held) {
			p.from, p.batch, p.began, p.before = w.sourceFor(h, h.next), h.next, w.now, h.left
			h.next++
		}
	}
	h.pulls = slices.DeleteFunc(h.pulls, func(p *pull) bool { return p.batch < 0 })
	for _, p := range h.pulls {
		if dry := w.now - h.fed; dry > droughtAfter {
			p.from = w.origin
		} else if dry > raceAfter {
			for _, other := range append(h.backups, h.parent) {
				if other.has(p.batch) > p.from.has(p.batch) {
					p.from = other
				}
			}
		}
	}
}

func (w *world) sourceFor(h *host, batch int) *host {
	for _, b := range h.backups {
		if h.parent == w.origin || w.now < max(h.restsFor[b], h.starts+notAheadRest) {
			continue
		}
		if b.has(batch) == batchBytes {
			h.restsFor[b] = math.MaxInt64
			return b
		}
		h.restsFor[b] = w.now + notAheadRest
	}
	return h.parent
}

// take stores what h's connections carried in this tick.
func (w *world) take(h *host) {
	if h.held == nil || h.reported == "" {
		return
	}
	for _, p := range h.pulls {
		if p.from == w.origin {
			w.cost.ContentBytes += units.Bytes(p.grant)
		}
		if p.grant > 0 {
			p.rate, h.fed = max(p.grant, p.rate/speedUp), w.now
		}
		h.left -= p.grant
		if h.held[p.batch] += p.grant; h.held[p.batch] < batchBytes-1 {
			continue
		}
		h.held[p.batch], p.batch = batchBytes, -1
		for b, until := range h.restsFor {
			// A backup that was slower than the other sources is full, and is left to its own children.
			if until == math.MaxInt64 && !slices.ContainsFunc(h.pulls, func(other *pull) bool { return other.from == b && other.batch >= 0 }) {
				if h.restsFor[b] = w.now; p.before-h.left > copyLanes*batchBytes {
					h.restsFor[b] += max(fullRest, 10*(w.now-p.began))
				}
			}
		}
	}
	if w.now%progressEvery == 0 {
		h.told = uint64(max(1, h.left))
	}
	if h.next == len(h.held) && !slices.ContainsFunc(h.pulls, func(p *pull) bool { return p.batch >= 0 }) {
		h.copier, h.switched = copier{}, w.now
		h.checkInAt = min(h.checkInAt, w.now+w.jitter(afterSwitch))
	}
}
