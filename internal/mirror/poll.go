package mirror

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	// A mirror asks a relay at random what it holds every probeEveryCutOff while it
	// has reason to think that it is missing news. One with no key has no check-ins
	// to tell it so, and otherwise asks every probeEvery.
	probeEvery       = 10 * time.Second
	probeEveryCutOff = time.Second
	// announcingTime is ample for word of a version to cross the fleet.
	announcingTime = 750 * time.Millisecond
)

// pollForNews finds the news that the mirror's sources don't bring, until ctx ends.
func (m *Mirror) pollForNews(ctx context.Context) {
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { m.pollOrigin(ctx) })

	// Without the origin, nothing else may join the parts of the fleet.
	for last := time.Now(); ctx.Err() == nil; delay.Beat(ctx, probeEveryCutOff) {
		cutOff := m.cutOff()
		if cutOff || (m.fleet == nil && time.Since(last) > probeEvery) {
			last = time.Now()
			beside.Go(func() { m.probeOneOf(ctx, m.otherRelays()) })
		}
		if cutOff { // those in repo.toml may be all that it can reach, whatever the signed list says
			beside.Go(func() { m.probeOneOf(ctx, m.configuredMirrors()) })
		}
	}
}

// pollOrigin asks the origin for its head whenever there is reason to doubt the relays' silence, until
// ctx ends. Relays that are frozen, cut off, or listening only to each other look just like relays with no news.
func (m *Mirror) pollOrigin(ctx context.Context) {
	var told uint64 // the version that a check-in had spoken of by the last turn
	pollAt, pingAt := time.Now().Add(jitter(probeEvery)), delay.NextBeat(pingEvery)
	for delay.Beat(ctx, time.Second) {
		doubt := m.board.State().Newest.Version < told
		if now := time.Now(); now.After(pollAt) { // which stands in for check-ins while there are none
			pollAt = now.Add(jitter(probeEvery))
			doubt = doubt || m.fleet == nil || m.health.failing(checkingIn)
		}
		if !time.Now().Before(pingAt) {
			pingAt = delay.NextBeat(pingEvery)
			doubt = doubt || m.announcerSilent(ctx)
		}
		if doubt {
			m.askOrigin(ctx, told)
		}
		if m.fleet != nil {
			told = m.fleet.newest.Load()
		}
	}
}

// askOrigin asks the origin's nodes in turn, until one answers and the mirror knows of a
// version. Any may be frozen or cut off too, so each has only a moment before the next is asked.
func (m *Mirror) askOrigin(ctx context.Context, version uint64) {
	ctx, answered := context.WithCancel(ctx)
	defer answered()
	var requests sync.WaitGroup
	defer requests.Wait()
	origins := m.sources.origins()
	for _, i := range rand.Perm(len(origins)) {
		asking, ended := context.WithTimeout(ctx, askTimeout)
		requests.Go(func() {
			defer ended()
			if _, err := m.askHead(asking, origins[i], false); err == nil && m.board.State().Newest.Version >= version {
				answered()
			}
		})
		if delay.For(asking, announcingTime); ctx.Err() != nil {
			return
		}
	}
}

// cutOff reports whether the origin, every source or a known version is out of reach.
func (m *Mirror) cutOff() bool {
	originFails := func(s fetch.SourceStats) bool { return s.Failures >= 2 && m.sources.isOrigin(s.Source.String()) }
	return m.health.failing(listening, syncing, checkingIn) || slices.ContainsFunc(m.sources.pool.Stats(), originFails)
}

// probeOneOf makes a source of one relay, if that holds something worth having.
func (m *Mirror) probeOneOf(ctx context.Context, relays []trust.Mirror) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	known := m.board.State()
	for _, url := range trust.Draw(relays, 1, rand.ExpFloat64) {
		root, err := m.askHead(ctx, wire.NewClient(url, m.sources.relayHTTP), false)
		if err == nil && (root.Version > known.Newest.Version || (root.Version > m.version() && m.health.failing(syncing))) {
			m.sources.setFound(url)
		}
	}
}
