package plan_test

import (
	"reflect"
	"testing"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/state"
)

func TestARecoveryKeepsPathRulesAndOpenNames(t *testing.T) {
	old := newOrigin(true).publish()
	o := old.clone()
	head := o.Head()
	o.do(state.Command{By: admin, OpenStage: &state.OpenName{Name: "farm"}})
	o.do(state.Command{By: admin, Immutable: &state.AddImmutable{Patterns: []string{"*.iso"}, Head: head.Version}})
	o.do(state.Command{By: admin, Publish: &state.Publish{ID: o.NewRequestID(), Head: head.Version, Patterns: 1, Next: &state.Draft{
		Tree: head.Tree, Size: head.Size, Count: head.Count, Stamp: head.Stamp + 1, Retention: head.Retention,
		Tombstones: []checkpoint.Tombstone{{Path: checkpoint.HashPath("a.iso"), Sum: object.Sum(nil)}},
		SuiteDates: []checkpoint.SuiteDate{{Folder: checkpoint.HashPath("dists/a"), Unix: 7}},
	}}})
	want := must(o.Contents()).Paths
	for source, s := range map[string]*scene{"mirror": onBackup(old.clone()).withMirror(o, o.Head().Version), "backup": onBackup(old.clone()).withBackup(o)} {
		p, questions, err := s.decide()
		if err != nil || len(questions) > 0 {
			t.Fatal(source, questions, err)
		}
		after := s.execute(p)
		if got := must(after.Contents()).Paths; len(got.Tombstones) != 1 || !reflect.DeepEqual(got, want) {
			t.Errorf("from a %s: got %+v, want %+v", source, got, want)
		}
		if stages := after.Stages(); stages.IsOpenName("farm") != (source == "backup") {
			t.Errorf("from a %s, the open names are %v", source, stages.OpenNames)
		}
	}
}
