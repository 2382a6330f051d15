package demand

import (
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/shred"
)

// transfer has each feeder send a shred every so many ms, or never for 0. It returns the ms that took, and what each sent.
func transfer(t *testing.T, feeders []Feeder, every ...int) (ms int, sent []int) {
	t.Helper()
	layout := shred.LayoutOf(10e6)
	weights := slices.Repeat([]int{1}, len(feeders))
	queues := make([][]int, len(feeders))
	for i, slots := range Divide(shred.AllSlots, weights) {
		feeders[i].Slots = slots
		for index := range layout.Count() {
			if layout.In(slots, index) {
				queues[i] = append(queues[i], index)
			}
		}
	}
	d, has := New(layout, feeders, time.UnixMilli(0)), map[int]bool{}
	for ; !d.Enough(); ms++ {
		if ms > 10_000 {
			t.Fatal("the transfer is stuck")
		}
		now := time.UnixMilli(int64(ms))
		if ms > 0 && int64(ms)%Tick.Milliseconds() == 0 {
			d.Review(relayRate, now)
		}
		for i := range feeders {
			if every[i] > 0 && ms%every[i] == 0 && len(queues[i]) > 0 {
				d.Got(i, queues[i][0], !has[queues[i][0]], now)
				has[queues[i][0]], queues[i] = true, queues[i][1:]
			}
			queues[i] = append(queues[i], d.Rebalance(i, now)...)
		}
	}
	for i := range feeders {
		sent = append(sent, d.Account(i).Shreds)
	}
	return ms, sent
}

func TestFeedersThatWorkAreNeverLeftIdle(t *testing.T) {
	const needed = 726
	for _, every := range [][]int{{1, 1, 1, 1}, {1, 1, 1, 0}, {1, 0, 0, 0}, {1, 50, 50, 1}} {
		perMS := 0.0
		for _, ms := range every {
			if ms > 0 {
				perMS += 1 / float64(ms)
			}
		}
		took, _ := transfer(t, slices.Repeat([]Feeder{{Lanes: 2}}, 4), every...)
		if floor := needed / perMS; float64(took) > 1.1*floor {
			t.Errorf("with feeders at %v it took %d ms; the floor is %.0f", every, took, floor)
		}
	}
}

func TestTheOriginSendsMoreThanItsShareOnlyForARelayThatLags(t *testing.T) {
	const share = 456
	if _, sent := transfer(t, []Feeder{{Origin: true}, {Lanes: 2}}, 1, 2); sent[0] > share {
		t.Errorf("beside a relay that works, the origin sent %d", sent[0])
	}
	if _, sent := transfer(t, []Feeder{{Origin: true}, {Lanes: 2}}, 1, 0); sent[0] <= share {
		t.Errorf("beside a frozen relay, the origin sent %d", sent[0])
	}
}

func TestDivideDealsEverySlotOnceByWeight(t *testing.T) {
	var all shred.Slots
	var counts []int
	for _, slots := range Divide(shred.AllSlots, []int{8, 4, 4}) {
		all ^= slots
		counts = append(counts, bits.OnesCount64(uint64(slots)))
	}
	if all != shred.AllSlots || !slices.Equal(counts, []int{32, 16, 16}) {
		t.Errorf("it dealt %v, which make %x", counts, all)
	}
}

func TestMostSlotsStayPutWhenAHolderGoes(t *testing.T) {
	var holders []party
	for i := range uint64(16) {
		holders = append(holders, party{weight: 8, seed: i + 1})
	}
	all := deal(shred.AllSlots, holders)
	var stayed float64
	for gone := range holders {
		var kept, dealt shred.Slots
		before := slices.Delete(slices.Clone(all), gone, gone+1)
		for i, share := range deal(shred.AllSlots, slices.Delete(slices.Clone(holders), gone, gone+1)) {
			kept, dealt = kept|share&before[i], dealt^share
		}
		if fraction(kept) < 0.75 || dealt != shred.AllSlots {
			t.Errorf("without holder %d, %.2f of the slots stayed, and %.2f were dealt", gone, fraction(kept), fraction(dealt))
		}
		stayed += fraction(kept) / float64(len(holders))
	}
	if stayed < 0.8 {
		t.Errorf("on average %.2f of the slots stayed", stayed)
	}
}

// Holders whose plans differ may each expect a shred from another.
func TestAHolderTakesFromTheOriginWhatNoFellowHas(t *testing.T) {
	layout := shred.LayoutOf(10e6)
	var feeders []Feeder
	for i, slots := range Divide(shred.AllSlots, slices.Repeat([]int{1}, 16)) {
		feeders = append(feeders, Feeder{Slots: slots, Lanes: 2, Distance: 20 * time.Millisecond, Holder: uint64(i + 1), Origin: i == 0})
	}
	const fetchedByNobody = shred.Slots(0x3fff) << 17
	queues := make([][]int, len(feeders))
	for i, feeder := range feeders {
		for index := range layout.Count() {
			if layout.In(feeder.Slots, index) {
				queues[i] = append(queues[i], index)
			}
		}
	}
	d, has := New(layout, feeders, time.UnixMilli(0)), map[int]bool{}
	for ms := int64(5); !d.Enough(); ms += 5 {
		now := time.UnixMilli(ms)
		if ms > 800 || (ms%Tick.Milliseconds() == 0 && d.Review(relayRate, now)) {
			t.Fatalf("after %d ms it lacks %d shreds", ms, d.lacks())
		}
		for i := range feeders {
			queues[i] = slices.DeleteFunc(queues[i], func(index int) bool { return i > 0 && layout.In(fetchedByNobody, index) })
			if len(queues[i]) > 0 {
				d.Got(i, queues[i][0], !has[queues[i][0]], now)
				has[queues[i][0]], queues[i] = true, queues[i][1:]
			}
			queues[i] = append(queues[i], d.Rebalance(i, now)...)
		}
	}
}

func TestAHolderThatIsShortOfCPUSparesTheOrigin(t *testing.T) {
	layout := shred.LayoutOf(10e6)
	shares := Divide(shred.AllSlots, []int{1, 1})
	d := New(layout, []Feeder{{Slots: shares[0], Lanes: 2, Holder: 1, Origin: true}, {Slots: shares[1], Lanes: 2, Holder: 2}}, time.UnixMilli(0))
	for index := range layout.Count() {
		if layout.In(shares[0], index) {
			d.Got(0, index, true, time.UnixMilli(100))
		}
	}
	now := time.UnixMilli(0)
	for range 30 {
		if now = now.Add(4 * Tick); d.Review(relayRate, now) || len(d.Rebalance(0, now)) > 0 {
			t.Fatalf("after %d ms it gave up, or asked the origin", now.UnixMilli())
		}
	}
	asked := 0
	for range 30 {
		now = now.Add(Tick)
		d.Review(relayRate, now)
		asked += len(d.Rebalance(0, now))
	}
	if asked == 0 {
		t.Error("with CPU to spare, it still didn't ask")
	}
}
