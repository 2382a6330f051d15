package fleet

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
)

func nthObject(n int) object.ID { return object.Sum(fmt.Append(nil, n)) }

func holdersOf(level uint8, weights ...uint16) (holders []Relay) {
	for i, weight := range weights {
		url := fmt.Sprintf("http://h%d-%d", level, i)
		holders = append(holders, Relay{url, Place{level, weight, hashOf(url)}})
	}
	return holders
}

func TestEachObjectHasOneHolderInProportionToWeight(t *testing.T) {
	const objects = 20_000
	holders := holdersOf(1, 1, 4, 8, 8, 16)
	held := map[string]float64{}
	for n := range objects {
		first := Plan{Holders: holders}.Route(nthObject(n))[0]
		held[first]++
		for _, h := range holders {
			plan := Plan{Self: h.Place, Holders: holders}
			if holds := plan.Holds(nthObject(n)); holds != (h.URL == first) || holds != (len(plan.Route(nthObject(n))) == 0) {
				t.Fatalf("object %d is asked of %s, and %s holds it: %v", n, first, h.URL, holds)
			}
		}
	}
	for _, h := range holders {
		if want := (Plan{Self: h.Place, Holders: holders}).Share(); math.Abs(held[h.URL]/objects-want) > 0.01 {
			t.Errorf("%s holds %.3f of the objects, want %.3f", h.URL, held[h.URL]/objects, want)
		}
	}
}

func TestARouteGoesByFeedersAndThenStandby(t *testing.T) {
	plan := Plan{Feeders: holdersOf(2, 8, 8), Standby: holdersOf(1, 8, 8)}
	route := plan.Route(nthObject(0))
	slices.Sort(route[:2])
	slices.Sort(route[2:])
	if want := urlsIn(slices.Concat(plan.Feeders, plan.Standby)); !slices.Equal(route, want) {
		t.Errorf("route %v, want %v", route, want)
	}
}

func TestAHolderThatLeavesMovesOnlyItsOwnObjects(t *testing.T) {
	holders := holdersOf(1, 8, 4, 8, 2)
	for n := range 1000 {
		want := slices.DeleteFunc(Plan{Holders: holders}.Route(nthObject(n)), func(url string) bool { return url == holders[0].URL })
		if got := (Plan{Holders: holders[1:]}).Route(nthObject(n)); !slices.Equal(got, want) {
			t.Fatalf("object %d: route %v, want %v", n, got, want)
		}
	}
}

func TestNoRelaysCanWaitInACycleWhateverTheirPlaces(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for n := range 20_000 {
		ring := make([]Place, 1+random.IntN(4))
		for i := range ring {
			ring[i] = Place{uint8(1 + random.IntN(2)), uint16(1 + random.IntN(3)), random.Uint64N(3)}
		}
		waits := 0
		for i, p := range ring {
			if ring[(i+1)%len(ring)].Above(p, nthObject(n)) {
				waits++
			}
		}
		if waits == len(ring) {
			t.Fatalf("%v all wait for object %d", ring, n)
		}
	}
}

func FuzzParsePlace(f *testing.F) {
	for _, text := range []string{"0.0.0", "1.8.ff", "1.0.1", "256.1.1", "1.1.1x", "01.1.1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		p, err := ParsePlace(text)
		if err != nil {
			return
		}
		if p.String() != text || (p != Place{} && math.IsInf(p.rank(object.ID{}).score, 0)) {
			t.Errorf("%q was read as %s", text, p)
		}
	})
}

func TestAPlaceIsReadAsItWasWritten(t *testing.T) {
	for _, want := range []Place{{}, {LastLevel, math.MaxUint16, math.MaxUint64}} {
		if got, err := ParsePlace(want.String()); got != want || err != nil {
			t.Errorf("%s was read as %s: %v", want, got, err)
		}
	}
}
