package mirror

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

func TestMirrorsWithNoKeyOrNoAddressFetchFromRelays(t *testing.T) {
	simulateFleet(t, 0, func(t *testing.T, f *flotilla) {
		f.originSends(0, func() {
			keyless := &volunteer{settings: Config{Repo: f.repo, Data: t.TempDir()}}
			f.leaves = []*volunteer{keyless.start(t), f.keyed("behind-nat").start(t)}
			f.await()
		})
		f.originSends(topRelays, func() { f.publish(); f.await() })
	})
}

func TestARestartedFleetLeavesTheOriginToItsTopRelays(t *testing.T) {
	simulateFleet(t, 4, func(t *testing.T, f *flotilla) {
		for _, v := range f.all() {
			v.stop()
		}
		f.publish()
		f.originSends(topRelays, func() {
			for _, leaf := range f.leaves {
				leaf.start(t)
			}
			for _, leaf := range f.leaves {
				eventually(t, "a leaf to find no relay", func() bool {
					return slices.ContainsFunc(leaf.sources.pool.Stats(), func(s fetch.SourceStats) bool { return s.Failures > 0 })
				})
			}
			time.Sleep(2 * firstAdviceWait)
			for _, relay := range f.relays {
				relay.start(t)
			}
			back := time.Now()
			f.await()
			if took := time.Since(back); took > 500*time.Millisecond {
				t.Errorf("the leaves were whole %v after their relays were back", took)
			}
		})
	})
}

func TestAMirrorWhoseRelaysAllStallTurnsToTheOrigin(t *testing.T) {
	simulateFleet(t, 1, func(t *testing.T, f *flotilla) {
		leaf := f.leaves[0]
		leaf.stop()
		f.publish()
		const stallTime = 10 * time.Second
		stall := func([]byte) { time.Sleep(stallTime) }
		for _, relay := range f.relays {
			relay.await(f.version)
		}
		for _, relay := range f.relays {
			relay.spoil.Store(&stall)
		}
		start := time.Now()
		leaf.start(t).await(f.version)
		if took := time.Since(start); took < 1500*time.Millisecond || took >= 4*time.Second {
			t.Errorf("it turned to the origin after %v", took)
		}
		time.Sleep(stallTime) // for the relays' answers to end
	})
}

func TestARestartedOriginIsHeardAgainAndFeedsOnlyItsTopRelays(t *testing.T) {
	simulateFleet(t, 4, func(t *testing.T, f *flotilla) {
		origin := f.Nodes[0]
		origin.Stop()
		for _, relay := range f.relays {
			eventually(t, "a relay to give up on the origin", func() bool { return relay.watching() != origin.URL })
		}
		time.Sleep(3 * time.Second) // long enough for a second try to fail
		origin.Start()
		origin.AwaitVersion(f.version)
		back := time.Now()
		eventually(t, "a relay to listen to the origin", func() bool { return f.relays[2].watching() == origin.URL })
		if time.Since(back) > wire.MaxWait/2 {
			t.Error("it didn't until its watch on another relay had run out")
		}
		f.originSends(topRelays, func() { f.publish(); f.await() })
	})
}

func TestMirrorsCatchUpFromOneRelayWhileTheOriginIsDown(t *testing.T) {
	simulateFleet(t, 2, func(t *testing.T, f *flotilla) {
		others := f.all()[1:]
		for _, v := range others {
			eventually(t, "the mirror list", func() bool { return len(v.board.State().Mirrors.Mirrors) > 0 })
			v.stop()
		}
		f.publish()
		f.relays[0].await(f.version)
		f.Nodes[0].Stop()
		for _, v := range others {
			v.start(t)
		}
		f.await()
	})
}

func TestWithoutTheOriginAVersionCrossesToAnotherBranch(t *testing.T) {
	simulate(t, func(t *testing.T, u *upstream) {
		holder := start(t, u.config())
		holder.await(u.publish(files{"file": []byte("one")}))
		u.refuse()
		u.CloseClientConnections()
		first, second := start(t, u.config()), start(t, u.config())
		m := start(t, u.config(), u.URL, first.url, second.url)
		list := trust.MirrorList{Repository: "test", Time: time.Now(), Mirrors: []trust.Mirror{{Name: "holder", URL: holder.url, Relay: true}}}
		check(t, m.board.PostMirrors(must(u.online.SignMirrors(list))))
		m.await(1)
	})
}

func TestMirrorsFollowTheOriginToNewMembers(t *testing.T) {
	simulateFleet(t, 0, func(t *testing.T, f *flotilla) {
		old, added := f.Nodes[0], f.AddMember()
		for _, v := range f.relays {
			eventually(t, "the new list", func() bool { return slices.Contains(v.board.State().Mirrors.Origins, added.URL) })
			v.stop()
		}
		check(t, f.Admin.RemoveMember(t.Context(), old.Address))
		f.Repo.Origins = []string{added.Address} // for the publisher
		old.Stop()
		f.publish()
		for _, v := range f.relays {
			v.start(t)
		}
		f.await()
		eventually(t, "a check-in with the new member", func() bool { return f.relays[0].fleet.newest.Load() == f.version })
	})
}

func TestACheckInTellsOfAVersionThatNoSourceAnnounces(t *testing.T) {
	simulateFleet(t, 1, func(t *testing.T, f *flotilla) {
		for _, relay := range f.relays {
			relay.silent.Store(true)
		}
		f.publish()
		published := time.Now()
		f.leaves[0].fleet.checkInSoon()
		if f.await(); time.Since(published) > wire.MaxWait/2 {
			t.Error("the leaf didn't hear of it until its watches had run out")
		}
	})
}
