package pages

import (
	"cmp"
	"slices"

	"github.com/harborline/slipway/internal/origin/fleet"
)

// FleetSummary is a fleet.View arranged for the page.
type FleetSummary struct {
	Err     error
	Settled bool
	// Mirrors and Caches count those that are of the fleet. All has the absent too.
	Mirrors, Caches int
	// All is in name order, so that a mirror keeps its place in the grid.
	All []fleet.MirrorView
	// Worst and Rest are all the mirrors again, those in most trouble first.
	Worst, Rest []fleet.MirrorView
	Counts      []stateCount
	Chart       *spreadChart
	Stages      []fleet.StageView
}

type stateCount struct {
	State fleet.State
	N     int
}

// worstShown is how many mirrors the page lists before the fold.
const worstShown = 12

// Summarize arranges a view, or the failure to get one.
func Summarize(view fleet.View, err error) *FleetSummary {
	sum := &FleetSummary{Err: err, Settled: view.Settled, Chart: chartSpreads(view.Spreads), Stages: view.Stages}
	sum.All, sum.Mirrors, sum.Caches = view.Everyone(), len(view.Mirrors), len(view.Caches)
	counts := map[fleet.State]int{}
	for i, m := range sum.All {
		sum.All[i].State = fleet.StateOf(m) // a leader on release 0.7.0 gives none
		counts[sum.All[i].State]++
	}
	for _, state := range slices.Backward(fleet.States) {
		if counts[state] > 0 {
			sum.Counts = append(sum.Counts, stateCount{state, counts[state]})
		}
	}
	sorted := slices.SortedStableFunc(slices.Values(sum.All), func(a, b fleet.MirrorView) int {
		return cmp.Or(cmp.Compare(slices.Index(fleet.States, a.State), slices.Index(fleet.States, b.State)), cmp.Compare(b.Lag, a.Lag))
	})
	fold := min(len(sorted), worstShown)
	sum.Worst = sorted[:fold]
	sum.Rest = sorted[fold:]
	return sum
}
