package trust_test

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/format/trust"
)

func TestEveryEarlierKeyListFollowsFromTheLast(t *testing.T) {
	const steps = 5
	for choices := range 1 << (2 * steps) { // for each step, rotate or recover, with the key used or not
		lists := []trust.KeyList{trust.FirstKeyList("repo", "first")}
		for i := range steps {
			last := lists[i]
			next := last.Rotate
			if choices>>(2*i)&1 == 1 {
				next = last.Recover
			}
			var head uint64
			if choices>>(2*i)&2 == 2 {
				head = last.Current().First + 7
			}
			lists = append(lists, next(fmt.Sprint("key-", i), head))
		}
		for i := range steps {
			if got := lists[i].Toward(lists[steps]); got.ID() != lists[i+1].ID() {
				t.Fatalf("got %+v, want %+v", got, lists[i+1])
			}
		}
	}
}

func TestARecoveryThatGivesUpAnEarlierKeysVersionsFollowsFromALaterList(t *testing.T) {
	first := trust.FirstKeyList("repo", "a")
	rotated := first.Rotate("b", 5)
	recovered := rotated.Recover("c", 3).UpTo(3)
	last := recovered.Rotate("d", trust.EpochSize+4)
	if first.Toward(last).ID() != rotated.ID() || rotated.Toward(last).ID() != recovered.ID() {
		t.Errorf("got %+v and %+v", first.Toward(last), rotated.Toward(last))
	}
	if kept := last.Before(trust.EpochSize); kept != 3 {
		t.Errorf("version %d is still valid", kept)
	}
}
