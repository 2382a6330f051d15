package origin

import (
	"context"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/filecheck"
	"github.com/harborline/slipway/internal/origin/state"
)

// tagOnlyContent remembers, for dry runs, the content that mirrors have let go though a tag keeps it here. The zero value is ready.
type tagOnlyContent struct {
	mu      sync.Mutex
	trees   []object.ID // the head's, and then the tags'
	objects objectSet
}

// An objectSet has 8 bytes of each ID, at about 20 bytes each.
type objectSet map[[8]byte]bool

func (s objectSet) has(id object.ID) bool { return s[[8]byte(id[:])] }

// get returns the objects of the files that such a version has and the head lacks. A retained version
// may have some of them too, which only raises an estimate.
func (c *tagOnlyContent) get(ctx context.Context, r *replica) (objectSet, error) {
	trees := view(r, func(s *state.State) []object.ID {
		trees := []object.ID{s.Head().Tree}
		for _, root := range s.Roots() {
			if s.Ledger.IsTagOnly(root.Version) {
				trees = append(trees, root.Tree)
			}
		}
		return trees
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	if slices.Equal(trees, c.trees) {
		return c.objects, nil
	}
	tagOnly := objectSet{}
	note := func(file manifest.Entry, inHead bool) {
		if file.Kind != manifest.File {
			return
		}
		ids, _ := filecheck.Uploaded{Store: r.store}.Objects(ctx, file) // one that is erased or damaged isn't public anyway
		for _, id := range ids {
			if _, known := tagOnly[[8]byte(id[:])]; inHead || !known {
				tagOnly[[8]byte(id[:])] = !inHead
			}
		}
	}
	for _, tagged := range trees[1:] {
		for change, err := range manifest.Diff(ctx, commit.Retained(r.store.Nodes()), tagged, trees[0]) {
			if err != nil {
				return nil, err
			}
			note(change.Old, false)
			note(change.New, true)
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	c.trees, c.objects = trees, tagOnly
	return tagOnly, nil
}
