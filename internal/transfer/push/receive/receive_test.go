package receive

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/shred"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/testutil/testrepo"
)

func freeze(ctx context.Context, _ []byte) { <-ctx.Done() }

var faults = map[string]func(context.Context, []byte){
	"works":    func(context.Context, []byte) {},
	"freezes":  freeze,
	"trickles": func(context.Context, []byte) { time.Sleep(time.Second) },
	"lies":     func(_ context.Context, frames []byte) { frames[len(frames)-1] ^= 1 },
}

func TestOneGoodFeederIsEnough(t *testing.T) {
	for name, fault := range faults {
		t.Run("the other "+name, func(t *testing.T) {
			simulate(t, func(w *world) {
				good, bad := w.start(), w.start()
				relay := w.start(good, bad)
				leaf := w.start(relay)
				bad.tamper.Store(&fault)
				for version := uint64(2); version < 5; version++ {
					ids := w.push(version, w.online, good, bad)
					for _, s := range []*server{relay, leaf} {
						if held, took := w.unpack(s, version, ids); held < len(ids) || took > tick {
							w.Errorf("version %d: %d of %d objects came in %v", version, held, len(ids), took)
						}
					}
				}
			})
		})
	}
}

func TestARelayPassesOnNothingThatItCannotVerify(t *testing.T) {
	simulate(t, func(w *world) {
		liar, forger := w.start(), w.start()
		relay := w.start(liar, forger)
		w.start(relay)
		liar.tamper.Store(new(func(_ context.Context, frames []byte) {
			for i := 1000; i < len(frames); i += 1000 {
				frames[i] ^= 1
			}
		}))
		relay.tamper.Store(new(func(context.Context, []byte) { w.Error("the relay sent a shred") }))
		for _, ids := range [][]object.ID{w.push(2, newSigner(), forger), w.push(2, w.online, liar)} {
			if held, _ := w.unpack(relay, 2, ids); held > 0 {
				w.Errorf("it stored %d objects", held)
			}
		}
	})
}

func TestAPushThatStallsIsSoonLeftToTheSync(t *testing.T) {
	simulate(t, func(w *world) {
		feeder := w.start()
		mirror := w.start(feeder)
		var writes atomic.Int32
		feeder.tamper.Store(new(func(ctx context.Context, frames []byte) {
			if writes.Add(1) > 10 {
				freeze(ctx, frames)
			}
			time.Sleep(time.Millisecond) // so that the lanes take turns, and the first shreds aren't those that freeze
		}))
		ids := w.push(2, w.online, feeder)
		if held, took := w.unpack(mirror, 2, ids); held == 0 || held == len(ids) || took > time.Second {
			w.Errorf("%d of %d objects came in %v", held, len(ids), took)
		}
	})
}

func TestAFeederWithNoBundlesIsWaitedForOnlyOnce(t *testing.T) {
	simulate(t, func(w *world) {
		mirror := w.start(w.start())
		for version, want := range []time.Duration{headStart, 0} {
			if _, took := w.unpack(mirror, uint64(version+2), nil); took != want {
				w.Errorf("it waited %v, not %v", took, want)
			}
		}
	})
}

func TestAFeederCannotFillTheLink(t *testing.T) {
	simulate(t, func(w *world) {
		flooder := w.start()
		mirror := w.start(flooder)
		flooder.repeats.Store(1000)
		w.push(2, w.online, flooder)
		time.Sleep(time.Minute)
		if got := mirror.pool.Received(); got < 2e6 || got > 10e6 {
			w.Errorf("of a bundle of 2 MB, it took %d bytes", got)
		}
	})
}

func TestAMirrorWhosePushesKeepStallingClosesItsLanesForAWhile(t *testing.T) {
	t.Run("they are given up", func(t *testing.T) { testRest(t, 200*time.Millisecond, 2*time.Second) })
	t.Run("they end just before that", func(t *testing.T) { testRest(t, 100*time.Millisecond, 2200*time.Millisecond) })
}

func testRest(t *testing.T, eachWrite, within time.Duration) {
	simulate(t, func(w *world) {
		feeder := w.start()
		relay := w.start(feeder)
		w.start(relay)
		feeder.tamper.Store(new(func(context.Context, []byte) { time.Sleep(eachWrite) }))
		for version, want := range []bool{true, false} {
			w.push(uint64(version+2), w.online, feeder)
			time.Sleep(within)
			if up, down := feeder.hub.HasSubscribers(), relay.hub.HasSubscribers(); up != want || down != want {
				w.Errorf("after %d stalls it has lanes: %v, and gives them: %v", version+1, up, down)
			}
		}
		time.Sleep(firstRest + longestRetry)
		if !feeder.hub.HasSubscribers() || !relay.hub.HasSubscribers() {
			w.Error("its lanes stayed closed")
		}
	})
}

func TestHoldersDivideTheSharesOfThoseThatDoNotPush(t *testing.T) {
	simulate(t, func(w *world) {
		origin, holders := w.start(), []*server{w.start(), w.start(), w.start(), w.start(), w.start()}
		for _, old := range holders[2:] {
			old.old.Store(true)
		}
		plan := fleet.Plan{Holders: planned(1, holders...)}
		leaf := w.follow(w.start(), plan)
		for i, holder := range holders[:2] {
			plan.Self = plan.Holders[i].Place
			w.follow(holder, plan, origin)
		}
		for version := uint64(2); version < 5; version++ {
			ids := w.push(version, w.online, origin)
			for _, s := range []*server{leaf, holders[0], holders[1]} {
				w.wantPushed(s, version, ids, 65*time.Millisecond) // the origin paces it over 60 ms
			}
		}
	})
}

func TestHoldersOfAnOriginThatDoesNotPushGiveNoLanes(t *testing.T) {
	simulate(t, func(w *world) {
		origin, holders := w.start(), []*server{w.start(), w.start()}
		origin.old.Store(true)
		for i, holder := range holders {
			relays := planned(1, holders...)
			w.follow(holder, fleet.Plan{Self: relays[i].Place, Holders: relays}, origin)
		}
		if holders[0].hub.Fed() || holders[1].hub.Fed() {
			w.Error("they count on each other")
		}
		origin.old.Store(false)
		time.Sleep(3 * longestRetry)
		w.wantPushed(holders[0], 2, w.push(2, w.online, origin), tick)
	})
}

func TestLanesFitUnderAProxysCap(t *testing.T) {
	for most, want := range map[int32]int32{20: 13, 8: 6, 3: 0} {
		t.Run(fmt.Sprint(most), func(t *testing.T) {
			simulate(t, func(w *world) {
				capped, other := w.start(), w.start()
				capped.mostLanes.Store(most)
				plan := fleet.Plan{Feeders: planned(3, capped)}
				if want == 0 {
					plan.Feeders = planned(3, capped, other)
				}
				mirror := w.follow(w.start(), plan)
				if lanes := capped.lanes.Load(); lanes != want {
					w.Errorf("it has %d lanes, not %d", lanes, want)
				}
				w.wantPushed(mirror, 2, w.push(2, w.online, capped, other), tick)
			})
		})
	}
}

func TestPushesGoOnUnderANewKey(t *testing.T) {
	const stolen = trust.EpochSize - 1
	simulate(t, func(w *world) {
		feeder := w.start()
		mirror := w.start(feeder)
		w.push(stolen, w.online, feeder) // which a thief might sign
		time.Sleep(time.Minute)

		next := newSigner()
		keys := testrepo.Must(w.offline.SignKeyList(trust.FirstKeyList("test", w.online.Public()).Rotate(next.Public(), 1)))
		if held, _ := w.unpack(mirror, 2, w.push(2, next, feeder)); held > 0 {
			w.Errorf("it took %d objects under a key that it doesn't know", held)
		}
		if err := mirror.board.FetchKeyLists(w.Context(), 2, func(context.Context, uint64) ([]byte, error) { return keys, nil }); err != nil {
			w.Fatal(err)
		}
		time.Sleep(time.Minute)
		ids := w.push(3, next, feeder)
		time.Sleep(tick)
		w.wantPushed(mirror, 3, ids, 0)
	})
}

func TestALaneThatOpensLateIsGivenTheBundleUnderWay(t *testing.T) {
	simulate(t, func(w *world) {
		feeder := w.start()
		ids := w.push(2, w.online, feeder)
		w.wantPushed(w.start(feeder), 2, ids, 0)
	})
}

func TestABundleThatTheSyncHasGoneOnWithoutIsDeclined(t *testing.T) {
	simulate(t, func(w *world) {
		feeder := w.start()
		mirror := w.start(feeder)
		feeder.tamper.Store(new(func(context.Context, []byte) { time.Sleep(time.Millisecond) }))
		w.unpack(mirror, 2, nil)
		w.push(2, w.online, feeder)
		time.Sleep(time.Second)
		if got := mirror.pool.Received(); got > 300_000 {
			w.Errorf("it took %d bytes", got)
		}
		w.wantPushed(mirror, 3, w.push(3, w.online, feeder), tick)
	})
}

func TestTheStandbyMakesUpForALoneFeeder(t *testing.T) {
	for name, fault := range faults {
		t.Run("that "+name, func(t *testing.T) {
			simulate(t, func(w *world) {
				holder, standby := w.start(), w.start()
				mirror := w.follow(w.start(), fleet.Plan{Holders: planned(1, holder), Standby: planned(1, standby)})
				holder.tamper.Store(&fault)
				if name == "works" {
					standby.tamper.Store(new(func(context.Context, []byte) { w.Error("the standby sent a shred") }))
				}
				w.wantPushed(mirror, 2, w.push(2, w.online, holder, standby), 6*tick)
			})
		})
	}
}

func TestHoldersFetchAFrozenOnesShareOnce(t *testing.T) {
	simulate(t, func(w *world) {
		origin, holders := w.start(), []*server{w.start(), w.start(), w.start(), w.start(), w.start(), w.start()}
		plan := fleet.Plan{Holders: planned(1, holders...)}
		leaf := w.follow(w.start(), plan)
		for _, frozen := range holders[3:] {
			frozen.tamper.Store(new(freeze))
		}
		for i, holder := range holders[:3] {
			plan.Self = plan.Holders[i].Place
			w.follow(holder, plan, origin)
		}
		var sent atomic.Int64
		origin.tamper.Store(new(func(_ context.Context, frames []byte) { sent.Add(int64(len(frames))) }))
		ids := w.push(2, w.online, origin)
		for _, s := range []*server{leaf, holders[0], holders[1], holders[2]} {
			w.wantPushed(s, 2, ids, 8*tick)
		}
		if sent.Load() > 2.7e6 {
			w.Errorf("of a bundle of 2 MB, the origin sent %d bytes", sent.Load())
		}
	})
}

func TestASealedBundleSpreadsAndItsKeyFollows(t *testing.T) {
	simulate(t, func(w *world) {
		origin := w.start()
		leaf := w.start(w.start(origin))
		ids, b, shreds := code(2, 0, w.online)
		origin.hub.Open(testrepo.Must(w.online.SignBundle(b.Sealed())), shreds)
		time.Sleep(time.Second)
		if held, _ := w.unpack(leaf, 2, ids); held > 0 {
			w.Errorf("with no key it stored %d objects", held)
		}
		origin.tamper.Store(new(func(context.Context, []byte) { w.Error("a shred was sent again") }))
		origin.hub.Unseal(testrepo.Must(w.online.SignBundle(b)))
		time.Sleep(time.Millisecond)
		w.wantPushed(leaf, 2, ids, 0)
	})
}

func TestAWrongGuessGivesWayToItsVersionsBundle(t *testing.T) {
	simulate(t, func(w *world) {
		origin := w.start()
		leaf := w.start(w.start(origin))
		origin.tamper.Store(new(func(context.Context, []byte) { time.Sleep(10 * time.Millisecond) }))
		for version := uint64(2); version < 6; version++ {
			_, refused, shreds := code(version, 0, w.online)
			origin.hub.Open(testrepo.Must(w.online.SignBundle(refused.Sealed())), shreds)
			time.Sleep(20 * time.Millisecond)
			w.wantPushed(leaf, version, w.push(version, w.online, origin), 6*tick)
		}
	})
}

func TestASyncThatTriesAgainDoesNotWaitForABundle(t *testing.T) {
	simulate(t, func(w *world) {
		feeder, mirror := w.start(), w.start()
		w.unpack(mirror, 2, nil)
		w.follow(mirror, fleet.Plan{Feeders: planned(1, feeder)})
		if _, took := w.unpack(mirror, 2, nil); took > 0 {
			w.Errorf("it waited %v", took)
		}
	})
}

func TestAHolderThatPassesNothingOnTakesOnlyItsShareFromTheOrigin(t *testing.T) {
	simulate(t, func(w *world) {
		origin, holders := w.start(), []*server{w.start(), w.start(), w.start()}
		plan := fleet.Plan{Holders: planned(1, holders...)}
		for i, holder := range holders {
			if i > 0 {
				holder.tamper.Store(new(freeze))
			}
			plan.Self = plan.Holders[i].Place
			w.follow(holder, plan, origin)
		}
		var sent atomic.Int64
		origin.tamper.Store(new(func(_ context.Context, frames []byte) { sent.Add(int64(len(frames))) }))
		ids := w.push(2, w.online, origin)
		for _, s := range holders {
			w.wantPushed(s, 2, ids, 12*tick)
		}
		if sent.Load() > 3.9e6 { // the three shares, and what the holder that works lacks
			w.Errorf("of a bundle of 2 MB, the origin sent %d bytes", sent.Load())
		}
	})
}

// starve gives a server an uplink that sends one write at a time, of so many bytes a second.
// A change of the rate that it returns holds for the writes that are waiting too.
func starve(s *server, bytesPerSecond int64) *atomic.Int64 {
	turn, rate := make(chan struct{}, 1), new(atomic.Int64)
	rate.Store(bytesPerSecond)
	s.tamper.Store(new(func(ctx context.Context, frames []byte) {
		select {
		case turn <- struct{}{}:
			time.Sleep(time.Duration(len(frames)) * time.Second / time.Duration(rate.Load()))
			<-turn
		case <-ctx.Done():
		}
	}))
	return rate
}

// starvedGroup returns six holders whose uplinks are slow, and the origin that feeds them.
func starvedGroup(w *world) (origin *server, holders []*server, uplinks []*atomic.Int64) {
	origin = w.start()
	for range 6 {
		holders = append(holders, w.start())
	}
	plan := fleet.Plan{Holders: planned(1, holders...)}
	for i, holder := range holders {
		uplinks = append(uplinks, starve(holder, 60e3))
		plan.Self = plan.Holders[i].Place
		w.follow(holder, plan, origin)
	}
	return origin, holders, uplinks
}

func TestHoldersWhoseUplinksAreAllStarvedFinishTheirPush(t *testing.T) {
	simulate(t, func(w *world) {
		origin, holders, _ := starvedGroup(w)
		var sent atomic.Int64
		origin.tamper.Store(new(func(_ context.Context, frames []byte) { sent.Add(int64(len(frames))) }))
		ids := w.push(2, w.online, origin)
		for _, s := range holders {
			w.wantPushed(s, 2, ids, 40*time.Second)
		}
		if sent.Load() > 2.7e6 {
			w.Errorf("of a bundle of 2 MB, the origin sent %d bytes", sent.Load())
		}
	})
}

func TestAStarvedHolderGivesUpWhenItsFellowsAllButStop(t *testing.T) {
	simulate(t, func(w *world) {
		origin, holders, uplinks := starvedGroup(w)
		ids := w.push(2, w.online, origin)
		time.Sleep(12 * time.Second)
		for _, fellow := range uplinks[1:] {
			fellow.Store(5e3)
		}
		if held, took := w.unpack(holders[0], 2, ids); held == len(ids) || took > 12*time.Second {
			w.Errorf("%d of %d objects came in %v", held, len(ids), took)
		}
	})
}

func TestARelayThatTakesNoMorePushesSendsWhatItOwes(t *testing.T) {
	simulate(t, func(w *world) {
		relay := w.start()
		mirror := w.start(relay)
		starve(relay, 5e6)
		ids := w.push(2, w.online, relay)
		relay.hub.SetFed(false)
		w.wantPushed(mirror, 2, ids, time.Second)
		if time.Sleep(time.Second); relay.hub.HasSubscribers() {
			w.Error("its lanes stayed open")
		}
	})
}

func TestAPushThatHasNearlyEnoughOutlastsAPause(t *testing.T) {
	simulate(t, func(w *world) {
		feeder := w.start()
		mirror := w.start(feeder)
		var sent atomic.Int64
		resumes := time.Now().Add(1200 * time.Millisecond)
		feeder.tamper.Store(new(func(_ context.Context, frames []byte) {
			if sent.Add(int64(len(frames))) > 1.8e6 {
				time.Sleep(time.Until(resumes))
			}
		}))
		w.wantPushed(mirror, 2, w.push(2, w.online, feeder), 1200*time.Millisecond)
	})
}

func TestStallsThatAreAFeedersFaultCostNoRest(t *testing.T) {
	simulate(t, func(w *world) {
		feeder := w.start()
		mirror := w.start(feeder)
		for version := uint64(2); version < 5; version++ {
			_, b, _ := code(version, 0, w.online)
			feeder.hub.Open(testrepo.Must(w.online.SignBundle(b)), shred.NewSet(int(b.Size), b.Shreds))
			time.Sleep(2 * time.Second)
		}
		w.wantPushed(mirror, 5, w.push(5, w.online, feeder), tick)
	})
}

func TestAFeederThatMissedABundleHasNoSlotsUntilItIsHeardAgain(t *testing.T) {
	simulate(t, func(w *world) {
		live, frozen := w.start(), w.start()
		mirror := w.follow(w.start(), fleet.Plan{Feeders: planned(3, live, frozen)})
		w.wantPushed(mirror, 2, w.push(2, w.online, live), 2*tick)
		time.Sleep(time.Second)
		w.wantPushed(mirror, 3, w.push(3, w.online, live), 0)
		w.push(3, w.online, frozen)
		if time.Sleep(time.Second); mirror.absent()[frozen.client.String()] {
			w.Error("it is still taken to be absent")
		}
	})
}
