package quota

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testnet"
)

func TestAWrongClockLosesNoneOfTheMonthsCount(t *testing.T) {
	now := time.Date(2027, 3, 10, 0, 0, 0, 0, time.UTC)
	for _, wrong := range []time.Time{now.AddDate(0, 0, -40), now.AddDate(0, 0, 40), time.Unix(0, 0)} {
		var l ledger
		l.add(5e6, 0, 1e9, now)
		l.add(10, 0, 1e9, wrong)
		if used := l.add(0, 0, 1e9, now).Used; used < 5e6 {
			t.Errorf("after a start at %v the count is %d", wrong, used)
		}
		if used := l.add(0, 0, 1e9, now.AddDate(0, 1, 0)).Used; used > 10 {
			t.Errorf("after a start at %v the next month begins with %d", wrong, used)
		}
	}
}

func TestTrafficWhileTheClockIsInAnEarlierMonthCounts(t *testing.T) {
	now := time.Date(2027, 3, 10, 0, 0, 0, 0, time.UTC)
	for _, wrong := range []time.Time{now.AddDate(0, 0, -20), time.Unix(0, 0)} {
		var l ledger
		l.add(9e6, 0, 1e9, now.AddDate(0, -1, 0))
		l.add(5e6, 0, 1e9, now)
		l.add(1e6, 1e6, 1e9, wrong)
		if used := l.add(0, 0, 1e9, now.Add(time.Hour)).Used; used != 7e6 {
			t.Errorf("after an hour at %v the count is %d", wrong, used)
		}
	}
}

func TestAClockThatWasAheadCarriesNothingIntoTheNextMonth(t *testing.T) {
	april := time.Date(2027, 4, 1, 0, 0, 0, 0, time.UTC)
	for name, c := range map[string]struct{ wrong, stopped time.Time }{
		"running": {wrong: april, stopped: april.Add(-time.Minute)},
		"stopped": {wrong: april.AddDate(0, 0, 20), stopped: april.AddDate(0, 0, -5)},
	} {
		var l ledger
		l.add(0, 0, 1e9, c.wrong)
		l.add(5e6, 0, 1e9, april.AddDate(0, 0, -20))
		l.add(5e6, 0, 1e9, c.stopped)
		if used := l.add(0, 0, 1e9, april.Add(time.Minute)).Used; used != 0 {
			t.Errorf("%s at the month's end, it begins the next with %d", name, used)
		}
	}
}

func TestTheCountBeginsWhenALimitIsSet(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		m, err := Open(t.TempDir(), 0)
		if err != nil {
			t.Fatal(err)
		}
		var sent atomic.Uint64
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		running.Go(func() {
			m.Run(ctx, func() (uint64, uint64) { return sent.Load(), 0 }, func() {}, slog.New(slog.DiscardHandler))
		})
		sent.Add(30e6)
		m.SetLimit(20e6)
		time.Sleep(time.Second)
		sent.Add(1000)
		if time.Sleep(time.Second); m.Standing().Used != 1000 {
			t.Errorf("it has counted %d", m.Standing().Used)
		}
	})
}

func TestRoomToKeepFreeNeedsAUnit(t *testing.T) {
	if CheckLimits(0, 50) == nil || CheckLimits(0, 50e6) != nil || CheckLimits(0, 0) != nil {
		t.Error("only the first should be refused")
	}
}

func TestHoursNeedAZoneThatCanBeRead(t *testing.T) {
	night := Hours{22 * 60, 6 * 60}
	for tz, refused := range map[string]bool{"JST-9": true, "Europe/Berlim": true, "": false, "UTC": false, ":UTC": false} {
		if err := night.CheckZone(tz, time.UTC); (err != nil) != refused {
			t.Errorf("TZ=%s: %v", tz, err)
		}
	}
	if night.CheckZone("Asia/Tokyo", time.FixedZone("Asia/Tokyo", 9*3600)) != nil || (Hours{}).CheckZone("JST-9", time.UTC) != nil {
		t.Error("a zone that was read, or isn't needed, is refused")
	}
}
