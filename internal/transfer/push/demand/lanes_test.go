package demand

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/testutil/testbug"
)

// belowHolders is the position of a mirror that is that far from each of eight holders.
func belowHolders(distance time.Duration) Position {
	p := Position{Plan: fleet.Plan{Self: fleet.Place{Level: 2, Seed: 99}}, Distances: map[string]time.Duration{}}
	for seed := range uint64(8) {
		url := fmt.Sprint("holder-", seed)
		p.Plan.Holders = append(p.Plan.Holders, fleet.Relay{URL: url, Place: fleet.Place{Level: 1, Weight: 1, Seed: seed + 1}})
		p.Distances[url] = distance
	}
	return p
}

func TestARelayThatWasSlowToAnswerGetsNoMoreLanesThanItsRegionExplains(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		distance, toOrigin time.Duration
		lanes              int
	}{
		{600 * ms, 1 * ms, 6},
		{40 * ms, 10 * ms, 5},
		{150 * ms, 150 * ms, 17},
		{600 * ms, 600 * ms, maxRelayLanes},
	} {
		p := belowHolders(c.distance)
		p.ToOrigin = c.toOrigin
		if got := p.Feeders()[0].Lanes; got != c.lanes {
			t.Errorf("%v from a holder and %v from the origin, it opens %d lanes, not %d", c.distance, c.toOrigin, got, c.lanes)
		}
	}
}

// In a fleet that is short of CPU feeders come and go all the time, and the handshakes take what the others need.
func TestKnownAFeederThatFallsBehindCostsNoNewLanesAtTheOthers(t *testing.T) {
	p := belowHolders(30 * time.Millisecond)
	before := p.Feeders()
	p.Absent = map[string]bool{before[0].URL: true}
	reopened := 0
	for i, feeder := range p.Feeders() {
		if !feeder.Absent && !before[i].Suits(feeder) {
			reopened += feeder.Lanes
		}
	}
	var fault error
	if reopened > 0 {
		fault = fmt.Errorf("%d lanes are closed and opened again", reopened)
	}
	testbug.Known(t, "fleet-short-of-cpu-is-slow", fault)
}
