package state

import (
	"reflect"
	"testing"

	"github.com/harborline/slipway/internal/format/checkpoint"
)

func TestAnOldCheckpointBringsBackNothingThatTheRingsHaveLetGo(t *testing.T) {
	restart := Restart{LacksFrom: 6}
	for i := range uint64(checkpoint.Recent) {
		restart.Reverted = append(restart.Reverted, checkpoint.Reverted{Version: 5, Path: i + 1})
	}
	before := newFixture(t)
	before.must(Command{Raise: Version9})
	f := before.inNextEpoch(restart)
	endings := []checkpoint.Ending{{Revision: checkpoint.RevisionHash{1}, Version: 3}, {Revision: checkpoint.RevisionHash{2}, Version: 5, Dropped: true}}
	reverted := []checkpoint.Reverted{{Version: 3, Path: 1}, {Version: 6, Path: 1}}
	found := LateEnds{endings, reverted}
	commands := f.LateEnds(found)
	if want := []Command{{LateEnds: &LateEnds{Endings: endings[1:]}}, {LateEnds: &LateEnds{Reverted: reverted[1:]}}}; !reflect.DeepEqual(commands, want) {
		t.Fatalf("it would take in %+v", commands)
	}
	for _, c := range commands {
		f.must(c)
	}
	if again := f.LateEnds(found); len(again) > 0 {
		t.Errorf("it would take in %+v again", again)
	}
}
