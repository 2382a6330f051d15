package serve

import (
	"cmp"
	"slices"

	"github.com/harborline/slipway/internal/fleet"
)

// mirrorState sorts mirrors by how much they need an operator, most first.
type mirrorState int

const (
	silent mirrorState = iota
	stopped
	unlisted
	behind
	current
)

var mirrorStates = [...]string{silent: "silent", stopped: "stopped", unlisted: "unlisted", behind: "behind", current: "current"}

func (s mirrorState) String() string { return mirrorStates[s] }

func stateOf(m fleet.MirrorView) mirrorState {
	switch {
	case !m.Alive:
		return silent
	case m.Stopped:
		return stopped
	case m.Unlisted != "":
		return unlisted
	case m.Lag > 0 || m.Left > 0 || m.Version == 0:
		return behind
	}
	return current
}

// fleetSummary is a fleet.View arranged for the page.
type fleetSummary struct {
	Err     error
	Settled bool
	// All is in name order, so that a mirror keeps its place in the grid.
	All []mirrorRow
	// Worst and Rest are all the mirrors again, those in most trouble first.
	Worst, Rest []mirrorRow
	Counts      []stateCount
	Chart       *spreadChart
}

type mirrorRow struct {
	fleet.MirrorView
	State mirrorState
}

type stateCount struct {
	State mirrorState
	N     int
}

// worstShown is how many mirrors the page lists before the fold.
const worstShown = 12

func summarize(view fleet.View, err error) *fleetSummary {
	sum := &fleetSummary{Err: err, Settled: view.Settled, Chart: chartSpreads(view.Spreads)}
	var counts [len(mirrorStates)]int
	for _, m := range view.Mirrors {
		sum.All = append(sum.All, mirrorRow{m, stateOf(m)})
		counts[stateOf(m)]++
	}
	for state, n := range slices.Backward(counts[:]) {
		if n > 0 {
			sum.Counts = append(sum.Counts, stateCount{mirrorState(state), n})
		}
	}
	sorted := slices.SortedStableFunc(slices.Values(sum.All), func(a, b mirrorRow) int {
		return cmp.Or(cmp.Compare(a.State, b.State), cmp.Compare(b.Lag, a.Lag))
	})
	fold := min(len(sorted), worstShown)
	sum.Worst = sorted[:fold]
	sum.Rest = sorted[fold:]
	return sum
}
