package plan_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/checkpoint"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/recovery/plan"
)

// staged returns a copy with more revisions in stage s, made at a Unix time.
func (o origin) staged(count int, at int64) origin {
	o = o.clone()
	s := o.Stages().Find("s")
	group := &state.Staging{Stage: "s", Last: s.Last, From: s.Tree, Takedowns: o.Takedowns().Serial, To: state.StageTrees{Tree: object.Sum([]byte(o.unique("stage")))}}
	for range count {
		group.Additions = append(group.Additions, state.Addition{By: admin, ID: o.NewRequestID(), Made: true})
	}
	o.do(state.Command{Time: time.Unix(at, 1), Staging: group})
	return o
}

// landed returns a copy in which a version has landed stage s up to a revision.
func (o origin) landed(revision uint64) origin {
	o = o.clone()
	landing := must(o.Stages().At(control.StageRevision{Name: "s", Revision: revision})).Landing()
	next := &state.Draft{Tree: object.Sum([]byte(o.unique("landing"))), Stamp: o.Head().Stamp + 1, Retention: time.Hour}
	o.do(state.Command{Publish: &state.Publish{ID: o.NewRequestID(), Head: o.Head().Version, Takedowns: o.Takedowns().Serial, Next: next, Landing: landing}})
	o.roots[o.Head().ID()] = o.Head()
	return o
}

func TestWhichRevisionsAreKept(t *testing.T) {
	const asks = "asks [{--without stage-history}]"
	first := newOrigin(true).publish().staged(1, 1)
	saved := first.staged(2, 2)
	none := saved.empty()
	landed := saved.landed(1).publish()
	dropped := saved.clone()
	dropped.do(state.Command{Drop: &control.StageDrop{Name: "s", Through: 2}})
	longAfter := landed.staged(checkpoint.Recent, 3).landed(0)
	onlyRoots := func(s *scene) { s.Roots = append(s.Roots, landed.Roots()...) }
	rows{
		"the log":                    {onOwnDisks(landed), "[2 3]"},
		"nothing has landed":         {onBackup(saved).withMirror(saved.clone().publish(), 2), "[1 2 3]"},
		"a landing after a backup":   {onBackup(none).withBackup(saved).withMirror(landed, 3), "[2 3]"},
		"or after an old disk":       {onBackup(saved).withMirror(landed, 3), "[2 3]"},
		"of more than it has":        {onBackup(saved).withMirror(saved.staged(1, 3).landed(4), 2), "[]"},
		"a landing that is given up": {onBackup(saved).withMirror(landed, 3).with("--up-to", "1"), "[1 2 3]"},
		"another history's numbers":  {onBackup(saved).withMirror(first.staged(2, 3).landed(3), 2), "[2 3]"},
		"a drop":                     {onBackup(saved).withMirror(dropped, 1), "[3]"},
		"a thief's":                  {onOwnDisks(saved).withMirror(dropped, 1).with("--stolen"), asks},
		"more than a checkpoint has": {onBackup(saved).withMirror(longAfter, 4), asks},
		"no checkpoint":              {onBackup(saved).edit(onlyRoots), asks},
		"and it is given up":         {onBackup(saved).edit(onlyRoots).with("--without", plan.StageHistory), "[1 2 3]"},
	}.check(t, func(_ plan.Plan, recovered origin) string {
		var numbers []uint64
		for _, r := range recovered.Stages().Find("s").Revisions {
			numbers = append(numbers, r.Number)
		}
		return fmt.Sprint(numbers)
	})
}
