package plan_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// staged returns a copy with more revisions in stage s, made at a Unix time.
func (o origin) staged(count int, at int64) origin {
	o = o.clone()
	o.addTo("s", count, at)
	return o
}

func (o origin) addTo(stage string, count int, at int64) {
	s := o.Stages().Find(stage)
	group := &state.Staging{Stage: stage, Last: s.Last, From: s.Tree, Takedowns: o.Takedowns().Serial, To: state.StageTrees{Tree: object.Sum([]byte(o.unique("stage")))}}
	for range count {
		group.Additions = append(group.Additions, state.Addition{By: admin, ID: o.NewRequestID(), Made: true})
	}
	o.do(state.Command{Time: time.Unix(at, 1), Staging: group})
}

// landed returns a copy in which a version has landed stage s up to a revision.
func (o origin) landed(revision uint64) origin {
	o = o.clone()
	o.land(must(o.Stages().At(control.StageRevision{Name: "s", Revision: revision})).Landing())
	return o
}

func (o origin) land(landing *state.Landing) {
	next := &state.Draft{Tree: object.Sum([]byte(o.unique("landing"))), Stamp: o.Head().Stamp + 1, Retention: time.Hour}
	o.do(state.Command{Publish: &state.Publish{ID: o.NewRequestID(), Head: o.Head().Version, Takedowns: o.Takedowns().Serial, Next: next, Landing: landing}})
	o.roots[o.Head().ID()] = o.Head()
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
		"and that only the log had":  {onOwnDisks(landed).with("--up-to", "1"), asks},
		"with a backup from before":  {onOwnDisks(landed).withBackup(saved).with("--up-to", "1"), "[1 2 3]"},
		"another history's numbers":  {onBackup(saved).withMirror(first.staged(2, 3).landed(3), 2), "[2 3]"},
		"a drop":                     {onBackup(saved).withMirror(dropped, 1), "[3]"},
		"a thief's":                  {onOwnDisks(saved).withMirror(dropped, 1).with("--stolen"), asks},
		"more than a checkpoint has": {onBackup(saved).withMirror(longAfter, 4), asks},
		"no checkpoint":              {onBackup(saved).edit(onlyRoots), asks},
		"and it is given up":         {onBackup(saved).edit(onlyRoots).with("--without", plan.StageHistory), "[1 2 3]"},
	}.check(t, func(_ plan.Plan, recovered origin) string {
		return numbersOf(recovered.Stages().Find("s"))
	})
}

// recovered returns the origin that a scene makes without a question.
func (s *scene) recovered(t *testing.T) origin {
	t.Helper()
	p, questions, err := s.decide()
	if err != nil || questions != nil {
		t.Fatal(err, questions)
	}
	o := s.execute(p)
	o.roots[o.Head().ID()] = o.Head()
	return o
}

func TestNoLogOrBackupLosesARevision(t *testing.T) {
	bare := newOrigin(true).publish()
	none := bare.empty()
	first := bare.staged(1, 1)
	saved := first.staged(1, 1)
	without := onBackup(none).withMirror(saved, 1).recovered(t)
	afterLanding := onBackup(none).withMirror(saved.landed(1), 2).recovered(t)
	renamed := onOwnDisks(without.staged(1, 1)).withBackup(saved).recovered(t)
	dropped := renamed.clone()
	dropped.do(state.Command{Drop: &control.StageDrop{Name: "s.recovered-1", Through: 2}})
	damage := func(s *scene) { s.Incomplete[saved.Stages().Find("s").Tree] = plan.Damage{} }
	full := bare.clone()
	for i := range checkpoint.MaxStages {
		full.addTo(fmt.Sprint(i), 1, 1)
	}
	rows{
		"a backup from before a recovery":   {onOwnDisks(without).withBackup(saved), "s[1 2]"},
		"beside only a mirror from after":   {onBackup(none).withBackup(saved).withMirror(without, without.Head().Version), "s[1 2]"},
		"less what had landed":              {onOwnDisks(afterLanding).withBackup(saved), "s[2]"},
		"whose name is in use":              {onOwnDisks(without.staged(1, 1)).withBackup(saved), "s[1000000002] s.recovered-1[1 2]"},
		"given a third time":                {onOwnDisks(renamed).withBackup(saved), "s[1000000002] s.recovered-1[1 2]"},
		"once it has been dropped":          {onOwnDisks(dropped).withBackup(saved), "s[1000000002]"},
		"an earlier state of the same":      {onOwnDisks(saved).withBackup(first), "s[1 2]"},
		"two histories within one second":   {onBackup(first.staged(1, 1)).withBackup(saved), "s[1 2] s.recovered-1[2]"},
		"a deposed leader's landing":        {withTail(saved, saved.landed(2)).withMirror(saved.clone().publish(), 2), "s[1 2]"},
		"a damaged stage":                   {onOwnDisks(saved).withBackup(first).edit(damage), "asks [{--without damaged-files}]"},
		"of which an older backup has some": {onOwnDisks(saved).withBackup(first).edit(damage).with("--without", plan.DamagedFiles), "s[1]"},
		"more than there is room for":       {onOwnDisks(full).withBackup(saved), "asks [{--without excess-stages}]"},
	}.check(t, func(_ plan.Plan, recovered origin) string {
		var all []string
		for _, stage := range recovered.Stages().Open {
			all = append(all, stage.Name+numbersOf(stage))
		}
		return strings.Join(all, " ")
	})
}

func numbersOf(stage state.Stage) string {
	var numbers []uint64
	for _, r := range stage.Revisions {
		numbers = append(numbers, r.Number)
	}
	return fmt.Sprint(numbers)
}

// stepStages is the model's step for stages. It notes how each revision ends.
func (d *disaster) stepStages(o origin) {
	open := o.Stages().Open
	if o.Checkpoint() == nil {
		return
	}
	if len(open) == 0 || d.chance(50) {
		o.addTo(pick(d, []string{"s", "t"}), 1, 1)
		return
	}
	stage := pick(d, open)
	at := &stage.Landing().StageRevision
	stage.Revisions = stage.Revisions[:1+d.random.IntN(len(stage.Revisions))]
	stage.Last = stage.Revisions[len(stage.Revisions)-1].Number
	switch {
	case stage.Suspended && d.chance(70):
		o.do(state.Command{ResumeStage: at})
	case d.chance(30):
		o.do(state.Command{Drop: &control.StageDrop{Name: stage.Name, Through: stage.Last}})
		for _, r := range stage.Revisions {
			d.dropped[r.Request] = true
		}
	case o.CheckLanding(stage.Landing()) != nil:
	case d.chance(30):
		o.do(state.Command{Spread: at})
	default:
		o.land(stage.Landing())
		for _, r := range stage.Revisions {
			d.landedIn[r.Request] = append(d.landedIn[r.Request], o.Head().ID())
		}
	}
}

// A saved revision is kept once, unless it was dropped or the head has it. None that the head
// has comes back without a question, and nothing that comes back can spread or land by itself.
func (d *disaster) checkStages(p plan.Plan, after origin) error {
	inHead := func(r state.Revision) bool {
		return slices.ContainsFunc(d.landedIn[r.Request], func(root object.ID) bool { return d.descends(p.Content, root) })
	}
	d.doubtedStages = d.doubtedStages || slices.Contains(d.Without, plan.StageHistory)
	kept := map[string]bool{}
	for _, stage := range after.Stages().Open {
		if stage.Spreading || after.CheckLanding(stage.Landing()) == nil {
			return fmt.Errorf("stage %s is spreading, or may land", stage.Name)
		}
		for _, r := range stage.Revisions {
			if kept[r.Request] || (inHead(r) && !d.doubtedStages) {
				return fmt.Errorf("%s@%d would land twice", stage.Name, r.Number)
			}
			kept[r.Request] = true
		}
	}
	for _, saved := range append([]plan.Account{d.Log.Committed.Account, d.Log.Ends[0].Account}, d.Accounts...) {
		if saved.Unmirrored == nil {
			continue
		}
		for _, stage := range saved.Unmirrored.Stages.Open {
			for _, r := range stage.Revisions {
				if !kept[r.Request] && !d.dropped[r.Request] && !inHead(r) {
					return fmt.Errorf("%s@%d is lost", stage.Name, r.Number)
				}
			}
		}
	}
	return nil
}

func TestLostRevisionsAreCountedEvenUnderEmbargo(t *testing.T) {
	saved := newOrigin(true).publish().staged(2, 1)
	later := saved.staged(3, 2)
	rows{
		"the log has all":        {onBackup(later).withMirror(later, 1), "0"},
		"only a mirror":          {onBackup(later.empty()).withMirror(later, 1), "5"},
		"a backup has some":      {onBackup(saved).withMirror(later, 1), "3"},
		"those have landed":      {onBackup(saved).withMirror(later.landed(2), 2), "3"},
		"in a version given up":  {onBackup(saved).withMirror(later.landed(2), 2).with("--up-to", "1"), "3"},
		"the lost ones have too": {onBackup(saved).withMirror(later.landed(0), 2), "0"},
	}.check(t, func(p plan.Plan, _ origin) string { return fmt.Sprint(p.LostRevisions) })
}

func TestVersionsOfWhichNothingIsFoundMayHaveRevertedAnything(t *testing.T) {
	backup := newOrigin(true).publish()
	lost := backup.clone().publish().publish().publish()
	anything := []checkpoint.Reverted{{Version: 3, Path: checkpoint.AnyPath}}
	if got := onBackup(backup).withOldMirror(lost, 3, 4).recovered(t).Checkpoint().Reverted(); !slices.Equal(got, anything) {
		t.Errorf("with no checkpoint, the reverts are %v", got)
	}
	if got := onBackup(backup).withMirror(lost, 3, 4).recovered(t).Checkpoint().Reverted(); len(got) > 0 {
		t.Errorf("with a checkpoint, the reverts are %v", got)
	}
}
