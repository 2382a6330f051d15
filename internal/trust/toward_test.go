package trust_test

import (
	"fmt"
	"testing"

	"github.com/harborline/slipway/internal/trust"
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
