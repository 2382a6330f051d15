package fleet

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/units"
)

func TestPaceLeavesOutSlowStartStallsAndBursts(t *testing.T) {
	var trace Trace
	now, count := time.Unix(1e9, 0), uint64(0)
	for _, bytes := range []uint64{0, 200, 1, 2, 4, 10, 50, 100, 100, 100, 100, 100, 100, 100, 100, 0, 0, 0, 0, 0, 0, 100, 5, 5} {
		now, count = now.Add(time.Second), count+bytes
		trace.Add(now, count)
	}
	if pace := trace.Pace(); pace != 100 {
		t.Errorf("the pace is %d", pace)
	}
	if pace := new(Trace).Pace(); pace != 0 {
		t.Errorf("the pace of nothing is %d", pace)
	}
}

func settledGauge(link Link, now time.Time) *Gauge {
	g := new(Gauge)
	g.Record(link, now)
	return g
}

func TestTransfersRaiseDoubtEitherWay(t *testing.T) {
	now := time.Unix(1e9, 0)
	for pace, want := range map[units.Rate]int{10: 1, 45: 1, 65: 2, 80: 0, 120: 0, 150: 2, 300: 1} {
		g, transfers := settledGauge(Link{100 * mbit, 50 * mbit}, now), 0
		for i := 1; i <= 5 && transfers == 0; i++ {
			g.Transferred(pace*mbit, 100*mbit)
			transfers = i * rank(g.Doubts(now.Add(time.Minute)))
		}
		if transfers != want {
			t.Errorf("%d Mbit/s raised doubt after %d transfers, want %d", pace, transfers, want)
		}
	}
}

func TestALinkThatProvesRightIsSeldomMeasured(t *testing.T) {
	now, link, readings := time.Unix(1e9, 0), Link{100 * mbit, 50 * mbit}, 0
	g := settledGauge(link, now)
	for range 600 { // an hour under a slow parent
		now = now.Add(6 * time.Second)
		if g.Transferred(10*mbit, 100*mbit); g.Doubts(now) {
			g.Record(link, now)
			readings++
		}
	}
	if readings < 5 || readings > 12 {
		t.Errorf("it made %d readings", readings)
	}
}

func TestAnUplinkFarBelowItsDownlinkIsReadOnceMore(t *testing.T) {
	now, low := time.Unix(1e9, 0), Link{900 * mbit, 100 * mbit}
	for _, second := range []Link{low, {900 * mbit, 500 * mbit}, {900 * mbit, 30 * mbit}} {
		var g Gauge
		if g.Record(low, now); !g.Doubts(now.Add(time.Minute)) {
			t.Fatal("it was believed at once")
		}
		if g.Record(second, now); g.Link != second || g.Doubts(now.Add(time.Hour)) {
			t.Errorf("after %+v the link stands at %+v", second, g.Link)
		}
	}
}

func TestProbesThatSlowTransfersDoNotCallForMore(t *testing.T) {
	now, link, readings := time.Unix(1e9, 0), Link{100 * mbit, 50 * mbit}, 0
	g := settledGauge(link, now)
	for i := range 12 {
		now = now.Add(2 * time.Second)
		if g.Transferred(units.Rate(10+i%2*90)*mbit, 100*mbit); g.Doubts(now) {
			g.Record(link, now)
			readings++
		}
	}
	if readings != 1 {
		t.Errorf("it made %d readings", readings)
	}
}

func TestOnlyARateThatHasStoppedGrowingIsLevel(t *testing.T) {
	var trace Trace
	now, count := time.Unix(1e9, 0), uint64(0)
	for i := range 16 {
		now, count = now.Add(time.Second), count+min(uint64(1)<<i, 512)
		trace.Add(now, count)
		if rate, level := trace.Level(1500 * time.Millisecond); level != (i >= 12) || level && rate != 512 {
			t.Errorf("after %d s the rate is %d, and level is %v", i, rate, level)
		}
	}
}
