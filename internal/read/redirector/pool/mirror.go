package pool

import (
	"context"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/read/session/serverset"
)

const (
	// pollFor is the longest that a poll waits for news, and so how soon a new mirror list is heard of.
	pollFor = 5 * time.Second
	// A poll that brings nothing is repeated after leastPause at the soonest, and one that fails after up to longestPause.
	leastPause   = 100 * time.Millisecond
	longestPause = 2 * time.Second
)

// A Mirror is one server of a pool.
type Mirror struct {
	Name, URL string
	// Number is unique in its pool.
	Number uint64
	https  bool
	pool   *Pool
	remote session.Remote
	stop   context.CancelFunc

	state atomic.Pointer[state] // nil while it is down, or has no version
	// returned is when it last answered after it had been down, in Unix nanoseconds.
	returned atomic.Int64
	asked    atomic.Bool // its first poll has ended
	place    atomic.Pointer[place]
	lacks    atomic.Int32 // a family
	probes   prober
	samples  sampler
	resumes  atomic.Pointer[resumeTrial]
}

// state is what a server last said.
type state struct {
	root      trust.SignedRoot // its newest whole version
	takedowns uint64
	// unreadableUntil is when that version's manifest is next worth trying, in Unix nanoseconds.
	unreadableUntil atomic.Int64
}

func (p *Pool) watch(name, url string) *Mirror {
	m := &Mirror{Name: name, URL: url, Number: p.watched.Add(1), https: !serverset.IsPlain(url), pool: p, remote: p.Reader.Remote(url)}
	m.place.Store(&place{})
	m.probes.mirror, m.samples.mirror = m, m
	ctx, stop := context.WithCancel(p.running)
	m.stop = stop
	p.work.Go(func() { m.poll(ctx) })
	p.work.Go(func() { m.locate(ctx) })
	return m
}

// poll keeps the mirror's state current until ctx ends.
func (m *Mirror) poll(ctx context.Context) {
	pause, changes := leastPause, rate.NewLimiter(rate.Every(leastPause/10), 100)
	for ctx.Err() == nil {
		began, last := time.Now(), m.state.Load()
		next, err := m.ask(ctx, last)
		if last == nil && next != nil && m.asked.Load() {
			m.returned.Store(time.Now().UnixNano())
		}
		m.state.Store(next)
		changed := next != last
		if !m.asked.Swap(true) || changed {
			signal(m.pool.news)
		}
		switch {
		case err != nil || next == nil:
			delay.For(ctx, pause)
			pause = min(2*pause, longestPause)
		case !changed:
			pause = leastPause
			delay.For(ctx, leastPause-time.Since(began))
		default: // a death goes unseen between polls, so only a server that keeps changing its story is kept waiting
			_ = changes.Wait(ctx)
		}
	}
}

// ask waits for news since the last state, which it returns if there is none.
func (m *Mirror) ask(ctx context.Context, last *state) (*state, error) {
	watch := wire.Watch{After: math.MaxInt64, Wait: time.Millisecond}
	if last != nil {
		watch.Whole, watch.Takedowns = last.root.Version+1, last.takedowns+1
		watch.Wait = pollFor - rand.N(pollFor/4) // or a fleet's polls would all end at once, and hold readers up
	}
	ctx, cancel := context.WithTimeout(ctx, watch.Wait+pollFor)
	defer cancel()
	began := time.Now()
	a, err := m.remote.Watch(ctx, watch)
	if err != nil {
		return nil, err
	}
	if last == nil {
		m.probes.reset(time.Since(began))
	}
	m.remote.CatchUp(ctx, a)
	if m.pool.listHasChanged() {
		signal(m.pool.relist)
	}
	m.pool.Heard(ctx, m.remote.Client, a)
	if a.Whole == 0 {
		return nil, nil
	}
	// It is believed to have only the orders that some server has shown.
	next := &state{takedowns: min(a.Takedowns, m.pool.Reader.KnownTakedowns().Serial)}
	if last != nil && a.Whole == last.root.Version {
		if next.takedowns == last.takedowns {
			return last, nil
		}
		next.root = last.root
		return next, nil
	}
	next.root, err = m.remote.OpenRoot(ctx, a.Whole, a.Root)
	if err != nil {
		return nil, err
	}
	return next, nil
}
