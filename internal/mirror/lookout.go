package mirror

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

const (
	// A mirror asks a relay at random what it holds every probeEveryCutOff while it
	// has reason to think that it is missing news. One with no key has no check-ins
	// to tell it so, and otherwise asks every probeEvery.
	probeEvery       = 10 * time.Second
	probeEveryCutOff = time.Second
	// announcingTime is ample for word of a version to cross the mesh.
	announcingTime = 750 * time.Millisecond
)

// probeRelays finds versions that none of the mirror's sources has, until ctx
// ends. Without the origin, nothing else may join the parts of the mesh.
func (m *Mirror) probeRelays(ctx context.Context) {
	for last := time.Now(); ctx.Err() == nil; delay.For(ctx, jitter(probeEveryCutOff)) {
		if m.cutOff() || (m.fleet == nil && time.Since(last) > probeEvery) {
			last = time.Now()
			m.probeOneOf(ctx, m.otherRelays())
		}
	}
}

// probeConfigured is probeRelays for the mirrors in repo.toml, while this one is cut off.
// They may be all that it can reach, whatever the signed list says.
func (m *Mirror) probeConfigured(ctx context.Context) {
	for delay.For(ctx, jitter(probeEveryCutOff)) {
		if m.cutOff() {
			m.probeOneOf(ctx, m.configuredMirrors())
		}
	}
}

// askOriginIfUnannounced asks the origin for a version that a check-in has told of and no
// source has announced, until ctx ends. Sources that work can still be silent, as
// when two leaders' advice has left some mirrors listening only to each other.
func (m *Mirror) askOriginIfUnannounced(ctx context.Context) {
	for told := uint64(0); delay.For(ctx, announcingTime); told = m.fleet.newest.Load() {
		for _, origin := range m.sources.origins() {
			if m.board.State().Newest.Version >= told {
				break
			}
			asking, cancel := context.WithTimeout(ctx, announcingTime+3*m.sources.pool.RoundTrip())
			_, _ = m.askHead(asking, origin, false) // the next node may answer
			cancel()
		}
	}
}

// pollOrigin stands in for check-ins while there are none, until ctx ends. Relays that are cut
// off from the origin look just like relays with no news, and would keep a takedown from the mirror.
func (m *Mirror) pollOrigin(ctx context.Context) {
	for delay.For(ctx, jitter(probeEvery)) {
		if m.fleet != nil && !m.health.failing(checkingIn) {
			continue
		}
		origins := m.sources.origins()
		for _, i := range rand.Perm(len(origins)) { // any one may be cut off too
			asking, cancel := context.WithTimeout(ctx, askTimeout)
			_, err := m.askHead(asking, origins[i], false)
			cancel()
			if err == nil {
				break
			}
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
