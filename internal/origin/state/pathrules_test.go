package state

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

func TestPathRulesOutliveExpiryAndASnapshot(t *testing.T) {
	f := newFixture(t)
	f.must(f.change(admin, ""))
	since, iso := f.Head().Version, object.Sum([]byte("iso"))
	f.fails(Command{By: admin, Immutable: &AddImmutable{Patterns: []string{"*.img"}, Head: since - 1}}, ErrStale)
	f.must(Command{By: admin, Immutable: &AddImmutable{Patterns: []string{"*.iso"}, Head: since, Tombstones: []checkpoint.Tombstone{{Path: checkpoint.HashPath("old.iso"), Sum: iso}}}})
	c := f.change(admin, "")
	c.Publish.Next.Tombstones = []checkpoint.Tombstone{{Path: checkpoint.HashPath("a.iso"), Sum: iso}}
	c.Publish.Next.SuiteDates = []checkpoint.SuiteDate{{Folder: checkpoint.HashPath("dists/a"), Unix: 7}}
	f.must(c)
	f.must(f.change(admin, ""))
	f.must(Command{By: admin, Immutable: &AddImmutable{Patterns: []string{"*.iso"}, Head: f.Head().Version}})
	f.must(f.tick(1000 * time.Hour))

	got := f.restored().Checkpoint()
	sum, _ := got.Tombstone("a.iso")
	old, _ := got.Tombstone("old.iso")
	date, _ := got.SuiteDate("dists/a")
	if sum != iso || old != iso || date != 7 || !slices.Equal(got.Immutable(), []checkpoint.Immutable{{Pattern: "*.iso", Since: since}}) {
		t.Fatalf("got %v, %v and %v", sum, date, got.Immutable())
	}
}

func TestAPublishThatWasJudgedBeforeAPatternIsStale(t *testing.T) {
	f := newFixture(t)
	judged := f.change(admin, "")
	f.must(Command{By: admin, Immutable: &AddImmutable{Patterns: []string{"*.iso"}, Head: f.Head().Version}})
	f.fails(judged, ErrStale)
	f.must(f.change(admin, ""))
}

func TestAViewHasTheRulesOfVersionsThatHaveYetToCommit(t *testing.T) {
	f := newFixture(t)
	c := f.change(admin, "")
	c.Publish.Next.SuiteDates = []checkpoint.SuiteDate{{Folder: checkpoint.HashPath("a"), Unix: 1}, {Folder: checkpoint.HashPath("b"), Unix: 2}}
	f.must(c)
	first := f.Checkpoint().Paths().With(nil, []checkpoint.SuiteDate{{Folder: checkpoint.HashPath("a"), Unix: 3}})
	second := first.With([]checkpoint.Tombstone{{Path: checkpoint.HashPath("x.iso")}}, []checkpoint.SuiteDate{{Folder: checkpoint.HashPath("a"), Unix: 4}})
	date := func(v checkpoint.PathView, folder string) int64 {
		unix, _ := v.SuiteDate(folder)
		return unix
	}
	if got := []int64{date(first, "a"), date(second, "a"), date(second, "b")}; !slices.Equal(got, []int64{3, 4, 2}) {
		t.Errorf("the dates are %v", got)
	}
	_, early := first.Tombstone("x.iso")
	if _, late := second.Tombstone("x.iso"); early || !late {
		t.Errorf("the tombstone is in the first view: %v; in the second: %v", early, late)
	}
}

func TestAVersionWithTooManyTombstonesIsRefused(t *testing.T) {
	f := newFixture(t)
	c := f.change(admin, "")
	c.Publish.Next.Tombstones = make([]checkpoint.Tombstone, roomForPaths/checkpoint.PathRecordSize+1)
	if head := f.Head().Version; f.Apply(c).Err == nil || f.Head().Version != head {
		t.Fatal("it landed")
	}
	f.must(f.change(admin, ""))
}

func TestAnOpenNameOutlivesItsStageUntilItIsClosed(t *testing.T) {
	r := &recorder{fixture: newFixture(t), used: map[string]bool{}}
	for _, name := range []string{"nightly", "farm", "farm"} {
		r.add(Command{By: admin, OpenStage: &OpenName{Name: name}})
	}
	at := r.addRevision("farm", admin, "job")
	r.add(Command{By: admin, Drop: &control.StageDrop{Name: at.Name, Through: at.Revision}})
	if got := r.restored().Staged; !got.IsOpenName("farm") || got.IsOpenName("other") {
		t.Fatalf("the open names are %v", got.OpenNames)
	}
	for range 2 {
		r.add(Command{By: admin, OpenStage: &OpenName{Name: "farm", Close: true}})
	}
	var marks []string
	for _, act := range r.Record.Pending {
		if act.Action == control.OpenedAStage || act.Action == control.ClosedAStage {
			marks = append(marks, string(act.Action)+" "+act.Subject)
		}
	}
	if !slices.Equal(r.Staged.OpenNames, []string{"nightly"}) || !slices.Equal(marks, []string{"open-stage nightly", "open-stage farm", "close-stage farm"}) {
		t.Fatalf("the open names are %v, after %v", r.Staged.OpenNames, marks)
	}
}

func TestAReturningStageIsSuspendedAndOpen(t *testing.T) {
	f := newFixture(t)
	f.must(Command{Staging: &Staging{
		Stage: "returned", Return: &Return{Stage: "returned", Version: 7}, To: StageTrees{Tree: object.Sum(nil)},
		Additions: []Addition{{By: admin, ID: f.NewRequestID(), Made: true}},
	}})
	f.must(Command{Staging: &Staging{Stage: "empty", Return: &Return{Version: 8}}})
	if got := f.restored(); len(got.Returns) != 2 || !slices.Equal(got.Staged.OpenNames, []string{"returned"}) {
		t.Fatalf("the returns are %v, and the open names %v", got.Returns, got.Staged.OpenNames)
	}
	at := &control.StageRevision{Name: "returned", Revision: 1}
	f.fails(Command{By: admin, Spread: at}, control.ErrDenied)
	f.must(Command{By: admin, ResumeStage: at})
	f.must(Command{By: admin, Spread: at})
}

func TestDeclarationsWaitForEveryNodesUpgrade(t *testing.T) {
	f := newFixture(t)
	f.Version = Version7
	f.fails(Command{By: admin, OpenStage: &OpenName{Name: "farm"}}, fail.ErrUnavailable)
	f.fails(Command{By: admin, Immutable: &AddImmutable{Patterns: []string{"*.iso"}, Head: f.Head().Version}}, fail.ErrUnavailable)
}
