package pages

import (
	"cmp"
	"slices"

	"github.com/harborline/slipway/internal/origin/fleet"
)

// MirrorState sorts mirrors by how much they need an operator, most first.
type MirrorState int

const (
	silent MirrorState = iota
	stopped
	unlisted
	behind
	current
)

// MirrorStates has each state's name.
var MirrorStates = [...]string{silent: "silent", stopped: "stopped", unlisted: "unlisted", behind: "behind", current: "current"}

func (s MirrorState) String() string { return MirrorStates[s] }

// StateOf says how a mirror is doing.
func StateOf(m fleet.MirrorView) MirrorState {
	switch {
	case !m.Alive:
		return silent
	case m.Stopped:
		return stopped
	case m.Unlisted != "":
		return unlisted
	case m.Lag > 0 || m.Left > 0 || m.Version == 0 || m.Withheld:
		return behind
	}
	return current
}

// FleetSummary is a fleet.View arranged for the page.
type FleetSummary struct {
	Err     error
	Settled bool
	// All is in name order, so that a mirror keeps its place in the grid.
	All []mirrorRow
	// Worst and Rest are all the mirrors again, those in most trouble first.
	Worst, Rest []mirrorRow
	Counts      []stateCount
	Chart       *spreadChart
	Stages      []fleet.StageView
}

type mirrorRow struct {
	fleet.MirrorView
	State MirrorState
}

type stateCount struct {
	State MirrorState
	N     int
}

// worstShown is how many mirrors the page lists before the fold.
const worstShown = 12

// Summarize arranges a view, or the failure to get one.
func Summarize(view fleet.View, err error) *FleetSummary {
	sum := &FleetSummary{Err: err, Settled: view.Settled, Chart: chartSpreads(view.Spreads), Stages: view.Stages}
	var counts [len(MirrorStates)]int
	for _, m := range view.Mirrors {
		sum.All = append(sum.All, mirrorRow{m, StateOf(m)})
		counts[StateOf(m)]++
	}
	for state, n := range slices.Backward(counts[:]) {
		if n > 0 {
			sum.Counts = append(sum.Counts, stateCount{MirrorState(state), n})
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
