package transfer

import (
	"errors"
	"slices"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store"
)

// A publisher can upload any chain of nodes, and one long enough would overflow the stack.
func TestAWalkStopsAtANodeThatIsNestedTooDeep(t *testing.T) {
	l, s := newLibrary(t), openStore(t, t.TempDir())
	top := object.Sum([]byte("beyond the limit"))
	for range store.MaxDepth + 10 {
		o := object.New(slices.Concat([]byte{1, 'c', 1}, top[:], []byte{100})) // a chunk list of height 1, with one link
		check(t, s.Put(o))
		top = o.ID
	}
	for name, err := range map[string]error{
		"Sync":   Sync(t.Context(), s, l.pool(), top, SyncOptions{}),
		"Survey": ScanMissing(t.Context(), s, l.pool(), trust.Root{Tree: top}, func(manifest.Ref) {}),
	} {
		if !errors.Is(err, fail.ErrCorrupt) {
			t.Errorf("%s gave %v", name, err)
		}
	}
	if asked := l.asked(); len(asked) > 0 {
		t.Errorf("it walked to the end, and asked for %v", asked)
	}
}
