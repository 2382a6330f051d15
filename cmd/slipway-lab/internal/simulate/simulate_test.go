package simulate

import (
	"testing"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
	"github.com/harborline/slipway/cmd/slipway-lab/internal/sample"
)

func run(t *testing.T, o Options) Report {
	t.Helper()
	o.Seed, o.Count = 1, 2
	report, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestALoneMirrorTakesWhatItsLinkAllows(t *testing.T) {
	lone := []roster.Mirror{{Name: "lone", Mbit: 100}}
	floor := sample.Of(commitTime+switchTime) + sample.Seconds(payload/goodput(100))
	near := run(t, Options{Roster: lone})
	if near.Lag.Count != 2 || near.Lag.P50 < floor-0.005 || near.Lag.Max > floor+0.01 || near.Copies() < 0.999 || near.Copies() > 1.01 {
		t.Errorf("the floor is %v and one copy, but got:\n%v", floor, near)
	}
	far := run(t, Options{Roster: lone, Nearest: 100 * time.Millisecond, Farthest: 100 * time.Millisecond})
	if extra := far.Lag.Max - near.Lag.Max; extra < 0.15 || extra > 0.8 {
		t.Errorf("a round trip and a half, and slow start, added %v", extra)
	}
}

func TestAnUplinkIsSharedFairly(t *testing.T) {
	small, large, larger := &lane{grant: 10}, &lane{grant: 60}, &lane{grant: 90}
	share([]*lane{larger, small, large}, 100)
	if small.grant != 10 || large.grant != 45 || larger.grant != 45 {
		t.Errorf("the shares are %v, %v and %v", small.grant, large.grant, larger.grant)
	}
}

func TestTheStandardFleetMeetsItsTargetsRepeatably(t *testing.T) {
	o := Options{Roster: roster.Standard(100, 1)}
	first, second := run(t, o), run(t, o)
	if first.Lag.Count != 2*70 || first.Lag.P99 > 2 || first.Copies() > 5 {
		t.Errorf("got:\n%v", first)
	}
	if first.Lag != second.Lag {
		t.Errorf("the lag was %v, and then %v", first.Lag, second.Lag)
	}
}

func TestTheTreeRecoversInTwoPublishesWhenEveryLinkChanges(t *testing.T) {
	o := Options{Roster: roster.Standard(100, 1), Seed: 1, Count: 4, Nearest: 10 * time.Millisecond, Farthest: 150 * time.Millisecond, Regions: 3, JoinUnshaped: true}
	report, err := Run(t.Context(), o)
	// A tree that ignores distance takes over 2.5 s.
	if err != nil || report.Each[0] < 3 || report.Each[2] > 2.2 || report.Each[3] > 2.2 {
		t.Errorf("got %v:\n%v", err, report)
	}
}

func TestALoneFirstCopyTakesWhatItsLinkAllows(t *testing.T) {
	got, err := Seed(t.Context(), Options{Roster: []roster.Mirror{{Name: "lone", Mbit: 100}}}, Cold{Tree: 150e6})
	if err != nil || got.Took.Max < got.Alone.Max || got.Took.Max > got.Alone.Max+3 || got.Copies < 0.99 || got.Copies > 1 {
		t.Errorf("got %v:\n%v", err, got)
	}
}

func TestAColdFleetDoesNotWaitBehindItsWeakRelays(t *testing.T) {
	got, err := Seed(t.Context(), Options{Roster: roster.Standard(40, 1), Seed: 1}, Cold{Tree: 1e9})
	// Planned as if its links were equal, it takes 2.5 times what its slowest mirrors need alone.
	if err != nil || got.Took.Max > 1.4*got.Alone.Max || got.Copies > 5 || got.Moves > 2*got.Mirrors {
		t.Errorf("got %v:\n%v", err, got)
	}
}
