package plan_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin/state"
)

// afterJobs returns a copy in which more ids have been used, by publishes that changed nothing.
func (o origin) afterJobs(count int, first ...string) origin {
	o = o.clone()
	for range count {
		first = append(first, o.unique("job"))
	}
	for names := range slices.Chunk(first, 2000) {
		var c state.Command
		c.Group = slices.Grow(c.Group, len(names))[:len(names)]
		for i, name := range names {
			c.Group[i].By = admin
			c.Group[i].Publish = state.Publish{ID: o.NewRequestID(), Name: name, Head: o.Head().Version, Takedowns: o.Takedowns().Serial}
		}
		o.do(c)
	}
	return o
}

func TestAnOldIDDoesNotLandAgainAfterARecovery(t *testing.T) {
	fromMirror := func(o origin) *scene {
		o.roots[o.Head().ID()] = o.Head()
		return onBackup(o.empty()).withMirror(o, o.Head().Version)
	}
	busy := newOrigin(true).publish().afterJobs(checkpoint.Recent, "old")
	first := fromMirror(busy)
	recovered := first.execute(must(plan.Decide(first.Evidence, first.Choices)))
	upgradedAfter := func(count int) origin {
		o := newOrigin(false)
		o.do(state.Command{Raise: state.Version6})
		o = o.publish().afterJobs(count, "old")
		o.do(state.Command{Raise: state.Version7})
		return o
	}
	staged := newOrigin(true).publish()
	staged.do(state.Command{Staging: &state.Staging{
		Stage: "s", Takedowns: staged.Takedowns().Serial, To: state.StageTrees{Tree: object.Sum(nil)},
		Additions: []state.Addition{{By: admin, ID: staged.NewRequestID(), Name: "old", Made: true}},
	}})
	forged := func(s *scene) { s.Accounts[0].OldIDs = bytes.Repeat([]byte{0xff}, len(s.Accounts[0].OldIDs)) }
	rows{
		"displaced from the ring":      {fromMirror(busy), "refused"},
		"a second recovery":            {fromMirror(recovered), "refused"},
		"displaced before the upgrade": {fromMirror(upgradedAfter(checkpoint.Recent)), "refused"},
		"forgotten before the upgrade": {fromMirror(upgradedAfter(state.MaxRequests)), "refused"},
		"forgotten in its stage":       {fromMirror(staged.afterJobs(state.MaxRequests).landed(0)), "refused"},
		"a thief's filter of every id": {fromMirror(busy).edit(forged).with("--up-to", "1", "--stolen"), "reported"},
	}.check(t, func(p plan.Plan, after origin) string {
		switch {
		case after.fateOf("new") != state.Dropped:
			return "a new id is refused"
		case p.IDsUnknown > 0:
			return "reported"
		case after.fateOf("old") == state.Dropped:
			return "lands again"
		}
		return "refused"
	})
}
