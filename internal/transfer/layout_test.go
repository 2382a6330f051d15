package transfer

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

func TestTheStepsOfALongCopyHaveWholeFiles(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		const count, size = 5, 1500_000
		files := map[string][]byte{}
		for i := range count {
			files[fmt.Sprint(i)] = noise(byte(i), size)
		}
		l := newLibrary(t)
		tree := l.publish(1, files)
		from := fetcher{store: openStore(t, t.TempDir()), pool: l.pool()}
		w := &walker{fetcher: from, ahead: newLookahead(from.window, SyncOptions{}), fetched: new(atomic.Uint64), cutoff: 1,
			planned: 2 * minAhead, group: new(errgroup.Group), steps: make(chan step, maxSteps)}
		w.requested.keys = map[requestKey]bool{}
		check(t, from.withPrefetch(t.Context(), tree, func(ctx context.Context, nodes *nodeLoader) error {
			w.nodes = nodes
			_, err := w.visit(ctx, &refInfo{Ref: manifest.Ref{ID: tree, Node: true}}, 0)
			check(t, err)
			check(t, w.flush(ctx))
			return w.group.Wait()
		}))
		close(w.steps)
		var runs []int // the bytes of each that one request may bring
		for s := range w.steps {
			for i, blob := range s.blobs {
				if i == 0 || !blob.Continues {
					runs = append(runs, 0)
				}
				runs[len(runs)-1] += blob.Size
			}
		}
		if !slices.Equal(runs, slices.Repeat([]int{size}, count)) {
			t.Errorf("the files were planned in runs of %v bytes", runs)
		}
	})
}
