package transfer

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/format/object"
)

func TestGatheredVersionsShareTheirRequests(t *testing.T) { gatherVersions(t, false) }

// A follower is pushed the top of a tree, whether or not it has what is beneath.
func TestGatheringLooksBeneathNodesThatAreHeld(t *testing.T) { gatherVersions(t, true) }

func gatherVersions(t *testing.T, holdsTops bool) {
	l := newLibrary(t)
	s := openStore(t, t.TempDir())
	check(t, s.Lease("sync"))
	check(t, Sync(t.Context(), s, l.pool(), l.publish(1, sample()), SyncOptions{}))
	l.asked()
	var trees []object.ID
	for i := range 100 {
		trees = append(trees, l.publish(int64(2+i), map[string][]byte{"a/b/file": fmt.Append(nil, "version ", i)}))
		if holdsTops {
			top, err := l.Get(t.Context(), trees[i])
			check(t, errors.Join(err, s.Put(top)))
		}
	}

	Gather(t.Context(), s, l.pool(), trees)
	for _, tree := range trees {
		check(t, Sync(t.Context(), s, l.pool(), tree, SyncOptions{}))
	}
	if len(l.requests) > len(trees)/2 {
		t.Errorf("%d versions took %d requests", len(trees), len(l.requests))
	}
	asked := l.asked()
	for i, id := range asked {
		if slices.Contains(asked[:i], id) {
			t.Errorf("%s was asked for twice", id)
		}
	}
	l.checkCopy(s)
}
