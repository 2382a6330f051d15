package plan

import (
	"cmp"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/origin/state"
)

// mergeReturns keeps what the logs and backups know of earlier recoveries: the nodes that those left behind, and what has come back.
// It forgets a return whose stage loses a revision, so that its versions are fetched again.
func (d *decision) mergeReturns(saved []Account, ended endings) {
	kept := &d.plan.Unmirrored
	kept.MissedIDs = map[string]uint64{}
	for _, a := range saved {
		maps.Copy(kept.MissedIDs, a.Unmirrored.MissedIDs)
		kept.Stages.AddLostEndings(a.Unmirrored.Stages.LostEndings)
		for _, node := range a.Unmirrored.LeftBehind {
			if !slices.ContainsFunc(kept.LeftBehind, func(n state.LeftNode) bool { return n.Address == node.Address }) {
				kept.LeftBehind = append(kept.LeftBehind, node)
			}
		}
		for _, back := range a.Unmirrored.Returns {
			stage := a.Unmirrored.Stages.Find(back.Stage)
			known := slices.ContainsFunc(kept.Returns, func(r state.Return) bool { return r.Stage == back.Stage && r.Tree == back.Tree })
			if known || len(ended.trim(stage, nil).Revisions) > len(kept.Stages.Find(back.Stage).Revisions) {
				continue
			}
			back.LandedIn = cmp.Or(back.LandedIn, ended.landingOf(stage))
			kept.Returns = append(kept.Returns, back)
		}
	}
}

// landingOf returns the version that has landed all of a saved stage, or 0.
func (e endings) landingOf(stage state.Stage) uint64 {
	if len(stage.Revisions) == 0 || stage.Revisions[0].Number != stage.Opened {
		return 0
	}
	first, final := e.certain[stage.Revisions[0].Hash()], e.certain[last(stage.Revisions).Hash()]
	if first.Dropped || final.Dropped || first.Version != final.Version {
		return 0
	}
	return first.Version
}
