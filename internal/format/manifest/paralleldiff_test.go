package manifest

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

// sharedLoader is safe for concurrent use, and lacks one node.
type sharedLoader struct {
	store *memory
	lost  object.ID
	loads atomic.Int64
}

func (l *sharedLoader) Load(_ context.Context, id object.ID) (*Node, error) {
	l.loads.Add(1)
	if id == l.lost {
		return nil, fail.ErrNotFound
	}
	return Decode(l.store.objects[id].Plain)
}

// unevenTree has folders that are far smaller than a batch, about as large, and far larger.
func unevenTree(random *rand.Rand) model {
	tree := model{}
	for range 20_000 {
		name := fmt.Sprintf("%d/%d/%d", random.IntN(1+random.IntN(12)), random.IntN(1+random.IntN(40)), random.IntN(200))
		tree[name], tree[path.Dir(name)], tree[path.Dir(path.Dir(name))] = file(fmt.Sprint(random.IntN(2))), dir, dir
	}
	tree[fmt.Sprint("a-", random.IntN(2))] = dir
	return tree
}

func untilError(changes iter.Seq2[Change, error]) (all []Change, _ error) {
	for c, err := range changes {
		if err != nil {
			return all, err
		}
		all = append(all, c)
	}
	return all, nil
}

func TestAParallelDiffYieldsWhatDiffDoes(t *testing.T) {
	random, store := rand.New(rand.NewPCG(1, 2)), newMemory()
	first, second := unevenTree(random), unevenTree(random)
	var empty object.ID
	before := store.apply(t, empty, 1, model{}.changesTo(first)...)
	after := store.apply(t, before, 2, first.changesTo(second)...)
	nodes := slices.SortedFunc(maps.Keys(store.reach(after, map[object.ID]bool{})), func(a, b object.ID) int { return slices.Compare(a[:], b[:]) })

	for _, lost := range append([]object.ID{empty, after}, nodes[:4]...) {
		loader := &sharedLoader{store: store, lost: lost}
		for _, trees := range [][2]object.ID{{empty, after}, {before, after}, {after, empty}} {
			want, wantErr := untilError(Diff(t.Context(), loader, trees[0], trees[1]))
			got, err := untilError(ParallelDiff(t.Context(), loader, trees[0], trees[1]))
			if !slices.Equal(got, want) || errors.Is(err, fail.ErrNotFound) != (wantErr != nil) {
				t.Errorf("without node %v: %d changes and %v; want %d and %v", lost, len(got), err, len(want), wantErr)
			}
		}
	}
}

func TestAParallelDiffReadsAheadButNotFar(t *testing.T) {
	tree, store := model{}, newMemory()
	const folders = 2 * diffBatchesAhead * diffBatchEntries // of two entries each
	for i := range folders {
		tree[fmt.Sprint(i)], tree[fmt.Sprint(i, "/file")] = dir, file(fmt.Sprint(i))
	}
	root := store.apply(t, object.ID{}, 1, model{}.changesTo(tree)...)
	testnet.Bubble(t, func(t *testing.T) {
		loader := &sharedLoader{store: store}
		for _, err := range ParallelDiff(t.Context(), loader, object.ID{}, root) {
			if err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
			break
		}
		if loads := loader.loads.Load(); loads < folders/4 || loads > folders/3 {
			t.Errorf("it loaded %d nodes by the first change, want just over a quarter of the %d folders'", loads, folders)
		}
	})
}
