// Package simulate runs a fleet too large for one machine, on a simulated clock.
//
// The origin's register is the real one: it takes every check-in, orders every
// probe and makes the plan. Mirrors and links are a model, in which nothing
// fails, no packet is lost, no client reads and no mirror is short of CPU, unless
// a first copy is given [Cold.SendCost].
package simulate

import (
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/lag"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/internal/fleet"
)

const (
	originURL = "http://origin"
	// tick is the step of the clock.
	tick = 2 * time.Millisecond
	// listEvery is how often the origin's leader looks at its list of mirrors.
	listEvery = 500 * time.Millisecond
	// calm is the pause after the last link is measured, for the plan to reach everyone.
	calm = 15 * time.Second
	// unshapedMbit is what a rented machine's link carries each way.
	unshapedMbit = 1200
	// patience bounds both the wait for measurements and that for the last publish.
	patience = time.Hour
)

// Options describes a run. The same options give the same lags.
type Options struct {
	Roster []roster.Mirror
	Seed   uint64
	Count  int // of routine publishes
	// The round trip between any two hosts is drawn evenly from this range.
	Nearest, Farthest time.Duration
	// Regions, if over 1, puts the hosts in that many places along a line instead,
	// with the origin at one end.
	Regions int
	// JoinUnshaped has every link carry unshapedMbit until the first publish.
	JoinUnshaped bool
}

// host is the origin or a mirror.
type host struct {
	roster.Mirror
	index    uint64
	down, up float64 // bytes of content a second
	member
	receiver
	copier
}

type world struct {
	Options
	random    *rand.Rand
	now, step time.Duration
	register  *fleet.Register
	origin    *host
	mirrors   []*host
	byURL     map[string]*host
	changes   []*change // version N is at N-1
	sendCost  float64   // see [Cold]
	moves     int       // in a first copy
	cost      *Phase    // of the phase under way
}

// Run starts every mirror at once, waits until the fast ones have measured
// their links, and then publishes on the standard schedule.
func Run(ctx context.Context, o Options) (Report, error) {
	runtime.LockOSThread() // for the thread's CPU clock
	defer runtime.UnlockOSThread()
	w, report := newWorld(o), Report{Mirrors: len(o.Roster)}

	w.shape(o.JoinUnshaped)
	w.cost = &report.Joining
	err := w.runUntil(ctx, func() bool { return w.everyFast(func(h *host) bool { return h.probes > 0 }) })
	if err != nil {
		return report, err
	}
	w.cost = new(Phase)
	if err := w.runFor(ctx, calm); err != nil {
		return report, err
	}

	w.shape(false)
	w.cost = &report.Publishing
	for range o.Count {
		w.publish()
		if err := w.runFor(ctx, lag.StandardInterval); err != nil {
			return report, err
		}
	}
	err = w.runUntil(ctx, func() bool { return w.everyFast(func(h *host) bool { return h.whole == o.Count }) })
	report.Depths = w.depths()
	report.summarize(w.changes)
	return report, err
}

func newWorld(o Options) *world {
	w := &world{Options: o, step: tick, random: rand.New(rand.NewPCG(o.Seed, 's')), byURL: map[string]*host{}}
	w.register = fleet.NewRegister([]string{originURL}, w.clock())
	w.origin = &host{down: goodput(1000), up: goodput(1000)}
	w.byURL[originURL] = w.origin
	for i, m := range o.Roster {
		m.URL = "http://" + m.Name + ".example.org:8080"
		h := &host{Mirror: m, index: uint64(i + 1)}
		h.parent, h.checkInAt = w.origin, w.jitter(time.Second)
		w.mirrors, w.byURL[m.URL] = append(w.mirrors, h), h
	}
	return w
}

func (w *world) shape(unshaped bool) {
	for _, h := range w.mirrors {
		if h.down, h.up = goodput(h.Mbit), goodput(h.Mbit)/2; unshaped {
			h.down, h.up = goodput(unshapedMbit), goodput(unshapedMbit)
		}
	}
}

// goodput is what TCP carries over a link, at 1,448 bytes in each frame of 1,514.
func goodput(mbit int) float64 { return float64(mbit) * float64(roster.Mbit) * 1448 / 1514 }

func (w *world) runFor(ctx context.Context, length time.Duration) error {
	end := w.now + length
	return w.runUntil(ctx, func() bool { return w.now >= end })
}

func (w *world) runUntil(ctx context.Context, done func() bool) error {
	for giveUp := w.now + patience; !done() && ctx.Err() == nil; w.now += w.step {
		if w.now > giveUp {
			return errors.New("the fleet was still not ready after a simulated hour")
		}
		w.cost.Length += w.step
		if w.now%listEvery == 0 {
			w.timed(func() { w.register.Mirrors(w.clock()) })
		}
		for _, h := range w.mirrors {
			if err := w.attend(h); err != nil {
				return err
			}
		}
		w.flow()
	}
	return ctx.Err()
}

func (w *world) everyFast(holds func(*host) bool) bool {
	for _, h := range w.mirrors {
		if h.Fast() && !holds(h) {
			return false
		}
	}
	return true
}

// depths counts the fast mirrors at each number of hops from the origin.
func (w *world) depths() (counts []int) {
	for _, h := range w.mirrors {
		if !h.Fast() {
			continue
		}
		depth := 0
		for ; h.parent != w.origin && depth < len(w.mirrors); h = h.parent {
			depth++
		}
		counts = append(counts, make([]int, max(0, depth+1-len(counts)))...)
		counts[depth]++
	}
	return counts
}

func (w *world) clock() time.Time { return time.Unix(1e9, 0).Add(w.now) }

func (w *world) jitter(d time.Duration) time.Duration {
	return d*3/4 + time.Duration(w.random.Float64()*float64(d)/2)
}

func (w *world) roundTrip(a, b *host) time.Duration {
	if regions := uint64(w.Regions); regions > 1 {
		apart := max(a.index%regions, b.index%regions) - min(a.index%regions, b.index%regions)
		return w.Nearest + (w.Farthest-w.Nearest)*time.Duration(apart)/time.Duration(regions-1)
	}
	pair := rand.New(rand.NewPCG(w.Seed, min(a.index, b.index)<<32|max(a.index, b.index)))
	return w.Nearest + time.Duration(pair.Float64()*float64(w.Farthest-w.Nearest))
}

// timed charges a call on the register to the phase under way, in real CPU time.
func (w *world) timed(call func()) {
	start := threadTime()
	call()
	took := threadTime() - start
	w.cost.RegisterCPU += took
	w.cost.LongestCall = max(w.cost.LongestCall, took)
}

func threadTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // the clock always exists
	return time.Duration(now.Nano())
}
