package mirror

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

const (
	// reviewPeersEvery is how often a mirror asks whether it has the right peers.
	reviewPeersEvery = 2 * time.Second
	// headStart is how long the announcer has to bring a version that a peer has
	// spoken of, before that peer is asked. Each further peer waits as long again.
	headStart = 100 * time.Millisecond

	// A source's offers are read no faster than so many a second, so one that floods costs little.
	offerRate  = 50
	offerBurst = 800

	// A distant holder keeps mostWarm connections open to each origin node, for what isn't pushed.
	// A new one would cost a round trip. Proxies commonly close one that has been idle for a minute.
	mostWarm  = 8
	warmEvery = 50 * time.Second
)

// followOffers listens to the offers of whichever sources the mirror follows,
// until ctx ends.
func (m *Mirror) followOffers(ctx context.Context) {
	m.sources.sparing.fedByRelays.Store(true) // until it is known to follow the origin
	m.awaitPlanIfNew(ctx)
	var listeners sync.WaitGroup
	defer listeners.Wait()
	stops := map[*wire.Client]context.CancelFunc{}
	for reviewAt := delay.NextBeat(reviewPeersEvery); ; {
		followed := m.sources.followed()
		origins := m.sources.origins()
		m.sources.sparing.fedByRelays.Store(!slices.ContainsFunc(followed, func(source *wire.Client) bool { return slices.Contains(origins, source) }))
		for source, stop := range stops {
			if !slices.Contains(followed, source) {
				stop()
				delete(stops, source)
			}
		}
		for _, source := range followed {
			if stops[source] == nil {
				listening, stop := context.WithCancel(ctx)
				stops[source] = stop
				listeners.Go(func() { m.listen(listening, source) })
			}
		}

		select {
		case <-m.sources.rearranged:
		case <-time.After(time.Until(reviewAt)):
			reviewAt = delay.NextBeat(reviewPeersEvery)
			m.reviewSources()
		case <-ctx.Done():
			return
		}
	}
}

// listen hears of versions from one source's offers, and tells the pool whether it is alive, until ctx ends.
func (m *Mirror) listen(ctx context.Context, source *wire.Client) {
	pool := m.sources.pool
	var newest atomic.Uint64
	spoke := make(chan struct{}, 1)
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { m.askAfterNews(ctx, source, &newest, spoke) })
	if m.sources.isOrigin(source.String()) {
		beside.Go(func() { m.keepWarm(ctx, source) })
	}

	retry := backoff{longest: 2 * time.Second}
	pace := rate.NewLimiter(offerRate, offerBurst)
	for {
		began := time.Now()
		streaming, end := context.WithCancelCause(ctx)
		opened := sync.OnceFunc(func() {
			pool.Recovered(source)
			beside.Go(func() { m.giveWay(streaming, source, end) })
		})
		err := source.Offers(m.timing(streaming, source), func(offer wire.Offer) {
			opened()
			if newest.Swap(offer.Newest) != offer.Newest {
				select {
				case spoke <- struct{}{}:
				default:
				}
			}
			_ = pace.Wait(ctx) // fails only once ctx has ended
		})
		end(nil)
		if ctx.Err() != nil {
			return
		}
		if errors.Is(context.Cause(streaming), errGaveWay) {
			delay.For(ctx, giveWayFor)
			continue
		}
		if time.Since(began) > retry.longest {
			retry.reset()
		}
		m.log.Debug("a source's offers broke off", "source", source.String(), "error", err)
		pause := retry.next()
		if !errors.Is(err, wire.ErrBusy) { // the mirror's own requests may have filled a cap
			pool.BackOff(source, err)
			if m.needsPeer(source) {
				pause = min(pause, jitter(pauseWhileBehind))
			}
		}
		delay.For(ctx, pause)
	}
}

// giveWayFor is how long a stream of offers stays closed, to leave its connection to other requests.
const giveWayFor = 20 * time.Second

var errGaveWay = errors.New("its connection is needed")

// giveWay ends an open stream of offers when the mirror's only source turns a request away. The stream and the
// watch may be all the connections that it allows, and the watch, which can't move, brings the same news.
func (m *Mirror) giveWay(streaming context.Context, source *wire.Client, end context.CancelCauseFunc) {
	select {
	case <-source.Capped(): // from before the stream
	default:
	}
	for {
		select {
		case <-source.Capped():
			if len(m.sources.ranked()) == 1 {
				end(errGaveWay)
			}
		case <-streaming.Done():
			return
		}
	}
}

// pauseWhileBehind is the longest pause between tries of a peer while the mirror lacks a version.
// A longer one would leave a peer that is back unused, while the mirror turned to the origin.
const pauseWhileBehind = 200 * time.Millisecond

// needsPeer reports whether source is a peer, and the mirror lacks the newest version.
func (m *Mirror) needsPeer(source *wire.Client) bool {
	state := m.board.State()
	return state.Whole < state.Newest.Version && !m.sources.isOrigin(source.String())
}

// timing returns a context in which a request that is answered at once tells the
// pool how far away the source is.
func (m *Mirror) timing(ctx context.Context, source *wire.Client) context.Context {
	return withRoundTrips(ctx, func(took time.Duration) { m.sources.pool.SawRoundTrip(source, took) })
}

// askAfterNews asks a source for each version that it speaks of and the announcer
// doesn't bring in time, until ctx ends. So no one source can keep a version from
// the mirror, and yet it usually receives each announcement once.
func (m *Mirror) askAfterNews(ctx context.Context, source *wire.Client, newest *atomic.Uint64, spoke <-chan struct{}) {
	heard := func(s *bulletin.State) bool { return s.Newest.Version >= newest.Load() }
	for {
		select {
		case <-spoke:
		case <-ctx.Done():
			return
		}
		turn := m.awaitingNews.Add(1)
		waiting, cancel := context.WithTimeout(ctx, time.Duration(turn)*headStart)
		_, late := m.board.Wait(waiting, heard)
		cancel()
		m.awaitingNews.Add(-1)
		if late != nil {
			before := m.sources.watches.Load()
			err := m.hear(ctx, source, time.Millisecond) // if that fails, another source will speak of it too
			if err == nil && heard(m.board.State()) && m.sources.watches.Load() == before {
				m.sources.preferForNews(source)
			}
		}
	}
}

// keepWarm keeps connections to an origin node open, until ctx ends.
func (m *Mirror) keepWarm(ctx context.Context, origin *wire.Client) {
	var warmed time.Time
	for open := 0; delay.Beat(ctx, reviewPeersEvery); {
		wanted := min(1+m.sources.pool.FeedConnections(), mostWarm)
		if wanted <= open && time.Since(warmed) < warmEvery {
			continue
		}
		var pings sync.WaitGroup
		for range wanted {
			pings.Go(func() { _ = origin.Ping(m.timing(ctx, origin)) }) // a fetch will find out as much
		}
		pings.Wait()
		open = wanted
		warmed = time.Now()
	}
}
