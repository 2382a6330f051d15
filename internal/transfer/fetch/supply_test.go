package fetch

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

// originWait is the longest that a starved mirror waits before it asks the origin for everything.
const originWait = 3 * time.Second

// tiny is the least size at which the fixture's objects differ.
const tiny = 10

func (f *fixture) servers(names ...string) (servers []*server) {
	for _, name := range names {
		servers = append(servers, f.server(name))
	}
	return servers
}

func asSources(servers []*server) (sources []Source) {
	for _, s := range servers {
		sources = append(sources, s)
	}
	return sources
}

// usePeers makes the fixture a mirror whose peers hold the version.
func (f *fixture) usePeers(peers []*server, origins ...*server) {
	f.version = 1
	f.pool.Use(Sources{Peers: asSources(peers), LastResorts: asSources(origins)})
}

// useEmptyRelay makes the fixture a mirror whose one peer has nothing.
func (f *fixture) useEmptyRelay() (relay *server) {
	relay = &server{name: "relay", objects: map[object.ID]object.Record{}, roundTrip: 10 * time.Millisecond}
	f.pool.Use(Sources{Peers: []Source{relay}, LastResorts: []Source{f.server("origin")}})
	return relay
}

// give has a relay receive some of the objects.
func (f *fixture) give(relay *server, items []Item) {
	relay.mu.Lock()
	for _, item := range items {
		relay.objects[item.ID] = f.records[item.ID]
	}
	relay.mu.Unlock()
}

func discard(object.Object) error { return nil }

// fetchWithin asks for some of a version's objects, and gives up after limit.
func (f *fixture) fetchWithin(limit time.Duration, version uint64, items ...Item) error {
	ctx, cancel := context.WithTimeout(f.Context(), limit)
	defer cancel()
	return f.pool.Stream(ctx, Batch{Items: items, Version: version}, discard)
}

// fetchLevels asks for so many objects at a time, as for the levels of a manifest.
// All must come within one wait for the origin.
func (f *fixture) fetchLevels(size int, between func()) {
	f.Helper()
	start := time.Now()
	for level := range slices.Chunk(f.items, size) {
		between()
		if err := f.fetchWithin(time.Minute, 1, level...); err != nil {
			f.Error(err)
		}
	}
	if took := time.Since(start); took > originWait+time.Second {
		f.Errorf("took %v", took)
	}
}

func TestAStarvedMirrorWaitsOnceForAllTheLevelsOfAManifest(t *testing.T) {
	scenario(t, 48, tiny, func(f *fixture) {
		f.useEmptyRelay()
		f.fetchLevels(16, func() {})
	})
}

// In a storm the relays have scraps, and each version has several levels of nodes.
func TestAMirrorThatWasJustRescuedDoesNotWaitAsLongAgain(t *testing.T) {
	scenario(t, 8, tiny, func(f *fixture) {
		relay, origin := f.useEmptyRelay(), f.server("origin")
		origin.roundTrip = 5 * relay.roundTrip
		f.usePeers([]*server{relay}, origin)
		start := time.Now()
		for i, item := range f.items {
			if i%2 == 1 {
				f.give(relay, f.items[i:i+1])
			}
			if err := f.fetchWithin(time.Minute, 1, item); err != nil {
				f.Error(err)
			}
		}
		if took := time.Since(start); took > 2*originWait {
			f.Errorf("took %v", took)
		}
	})
}

func TestResettingBackoffsDoesNotStartTheWaitAgain(t *testing.T) {
	scenario(t, 8, tiny, func(f *fixture) {
		f.useEmptyRelay()
		f.fetchLevels(1, f.pool.ResetBackoffs)
	})
}

// Relays that were cut off together are rescued together.
func TestARescueThatARelayHelpsToFinishDoesNotStartTheWaitAgain(t *testing.T) {
	for late := originWait / 2; late < originWait+300*time.Millisecond; late += 50 * time.Millisecond {
		scenario(t, 6, tiny, func(f *fixture) {
			relay := f.useEmptyRelay()
			defer time.AfterFunc(late, func() { f.give(relay, f.items[:2]) }).Stop()
			f.fetchLevels(5, func() {})
		})
	}
}

func TestChangingTargetsDoesNotPutTheOriginOff(t *testing.T) {
	for name, scraps := range map[string]bool{"with nothing from the relay": false, "with scraps of each": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, 50, tiny, func(f *fixture) {
				relay := f.useEmptyRelay()
				for try := range 2 {
					items := slices.Clone(f.items[2:])
					if scraps {
						f.give(relay, f.items[try:try+1])
						items = append(items, f.items[try])
					}
					err := f.fetchWithin(2*time.Second, uint64(1+try), items...)
					if (err == nil) != (try == 1) {
						f.Errorf("try %d: %v", try, err)
					}
				}
			})
		})
	}
}

func TestARelayThatLacksEverythingDoesNotPutTheOriginOff(t *testing.T) {
	scenario(t, 1000, 100, func(f *fixture) {
		relay := f.useEmptyRelay()
		relay.pipe = &pipe{rate: 1e6}
		if err := f.fetchWithin(originWait+time.Second, 1, f.items...); err != nil {
			f.Error(err)
		}
	})
}

func TestPeersThatAllTrickleDoNotPutTheOriginOff(t *testing.T) {
	const rate = 12.5e6
	scenario(t, 100, 256<<10, func(f *fixture) {
		servers := f.servers("a", "b", "c", "origin")
		own := &pipe{rate: rate}
		for _, s := range servers {
			s.pipe = own
			s.roundTrip = 10 * time.Millisecond
		}
		f.usePeers(servers[:3], servers[3])
		usual := f.fetchAll()
		for _, s := range servers[:3] {
			s.pipe = &pipe{rate: rate / 200}
		}
		for range 3 {
			time.Sleep(time.Minute)
			if took := f.fetchAll(); took > 2*usual+2*originWait {
				f.Errorf("took %v, against %v", took, usual)
			}
		}
	})
}

func TestAPeerThatHoldsWhatItNeverOfferedSparesTheOrigin(t *testing.T) {
	scenario(t, 100, 100_000, func(f *fixture) {
		relay := f.server("relay")
		relay.roundTrip = 50 * time.Millisecond
		origin := f.server("origin")
		f.pool.Use(Sources{Peers: []Source{relay}, LastResorts: []Source{origin}})
		f.version = 1
		f.fetchAll()
		if origin.requests.Load() > 0 {
			f.Errorf("the origin got %d requests", origin.requests.Load())
		}
	})
}

func TestAHostThatCapsConnectionsIsNotLeftForTheOrigin(t *testing.T) {
	for _, limit := range []int64{1, 2, 5} {
		scenario(t, 100, 100_000, func(f *fixture) {
			relay := f.server("relay")
			relay.roundTrip = 20 * time.Millisecond
			relay.pipe = &pipe{rate: 12.5e6}
			relay.cap = limit
			origin := f.server("origin")
			f.usePeers([]*server{relay}, origin)
			f.fetchAll()
			refused := relay.refused.Load()
			if origin.requests.Load() > 0 || refused > 16 {
				f.Errorf("with a cap of %d, it refused %d requests and the origin got %d", limit, refused, origin.requests.Load())
			}
			f.expectThrift(f.pool.Received(), 100*100_000)
		})
	}
}

func TestAHostThatIsBusyForAMomentIsAskedAgain(t *testing.T) {
	scenario(t, 10, 100_000, func(f *fixture) {
		relay := f.server("relay")
		relay.roundTrip = 20 * time.Millisecond
		relay.cap = 1
		relay.running.Store(1) // someone else at this address
		time.AfterFunc(time.Second/2, func() { relay.running.Add(-1) })
		origin := f.server("origin")
		f.pool.SetSources([]Source{relay}, origin)
		f.fetchAll()
		if origin.requests.Load() > 0 || relay.refused.Load() > 16 {
			f.Errorf("it refused %d requests, and the origin got %d", relay.refused.Load(), origin.requests.Load())
		}
	})
}
