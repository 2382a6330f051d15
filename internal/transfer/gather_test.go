package transfer

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/object"
)

func TestGatheredVersionsShareTheirRequests(t *testing.T) {
	l := newLibrary(t)
	s := openStore(t, t.TempDir())
	check(t, s.Lease("sync"))
	check(t, Sync(t.Context(), s, l.pool(), l.publish(1, sample()), SyncOptions{}))
	l.asked()
	var trees []object.ID
	for i := range 100 {
		trees = append(trees, l.publish(int64(2+i), map[string][]byte{"a/b/file": fmt.Append(nil, "version ", i)}))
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
