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

// maxTagOnly bounds each set of objects, to about 40 MB. Past it, the estimate is too low.
const maxTagOnly = 2 << 20

// tagOnlyContent remembers, for dry runs, the content that mirrors have let go though a tag keeps it here. Each
// such version is compared with the next, once, and the last with the head. The zero value is ready.
type tagOnlyContent struct {
	mu   sync.Mutex
	tags []object.ID // the trees that have been compared, oldest first
	// earlier has what an earlier one has and the last lacks.
	earlier objectSet
	// since has what differs between the last and head: true if that lacks it, and false if it has it.
	since objectSet
	head  object.ID
}

// An objectSet has 8 bytes of each ID, at about 20 bytes each.
type objectSet map[[8]byte]bool

// among reports which objects are of a file that such a version has and the head lacks. A retained version
// may have some of them too, which only raises an estimate.
func (c *tagOnlyContent) among(ctx context.Context, r *replica, ids []object.ID) (tagOnly []bool, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var tags []object.ID
	retained := false
	head := view(r, func(s *state.State) object.ID {
		for _, root := range s.Roots() {
			if s.Ledger.IsTagOnly(root.Version) {
				tags = append(tags, root.Tree)
			}
			retained = retained || root.Tree == c.head
		}
		return s.Head().Tree
	})
	if !retained && len(c.tags) > 0 { // the last head has expired
		c.since, c.head = objectSet{}, c.tags[len(c.tags)-1]
	}
	if err := c.catchUp(ctx, r, tags, head); err != nil {
		return nil, err
	}
	for _, id := range ids {
		lacked, differs := c.since[[8]byte(id[:])]
		tagOnly = append(tagOnly, lacked || (!differs && c.earlier[[8]byte(id[:])]))
	}
	return tagOnly, nil
}

func (c *tagOnlyContent) catchUp(ctx context.Context, r *replica, tags []object.ID, head object.ID) error {
	if len(tags) < len(c.tags) || !slices.Equal(tags[:len(c.tags)], c.tags) { // a tag has been deleted
		c.tags, c.earlier, c.since = nil, nil, nil
	}
	for _, next := range tags[len(c.tags):] {
		if len(c.tags) == 0 {
			c.earlier = objectSet{}
		} else {
			differences, err := compareContent(ctx, r, c.tags[len(c.tags)-1], next, nil)
			if err != nil {
				return err
			}
			for id, lacked := range differences {
				if !lacked {
					delete(c.earlier, id)
				} else if len(c.earlier) < maxTagOnly {
					c.earlier[id] = true
				}
			}
		}
		c.tags, c.since, c.head = append(c.tags, next), objectSet{}, next
	}
	if len(tags) == 0 {
		return nil
	}
	// What the last head loses counts only if a tag had it.
	last := manifest.Tree{Nodes: commit.Retained(r.store.Nodes()), Root: tags[len(tags)-1]}
	tagged := func(path string, file manifest.Entry, ids []object.ID) bool {
		cameBack := func(id object.ID) bool {
			_, known := c.since[[8]byte(id[:])]
			return known
		}
		if c.head == last.Root || slices.ContainsFunc(ids, cameBack) {
			return true
		}
		found, _ := last.Find(ctx, path) // or it counts as new
		return found.Sum == file.Sum
	}
	differences, err := compareContent(ctx, r, c.head, head, tagged)
	if err != nil {
		return err
	}
	for id, lacked := range differences {
		if (lacked || c.since[id] || c.earlier[id]) && len(c.since) < maxTagOnly {
			c.since[id] = lacked
		}
	}
	c.head = head
	return nil
}

// compareContent returns the objects of the files that differ between two trees: false for the newer's, and true for
// the older's others. counts, unless it is nil, chooses among the older's files.
func compareContent(ctx context.Context, r *replica, older, newer object.ID, counts func(string, manifest.Entry, []object.ID) bool) (objectSet, error) {
	differences := objectSet{}
	note := func(path string, file manifest.Entry, lacked bool) {
		if file.Kind != manifest.File {
			return
		}
		ids, _ := filecheck.Uploaded{Store: r.store}.Objects(ctx, file) // one that is erased or damaged isn't public anyway
		if lacked && counts != nil && !counts(path, file, ids) {
			return
		}
		for _, id := range ids {
			if _, known := differences[[8]byte(id[:])]; (known && !lacked) || (!known && len(differences) < maxTagOnly) {
				differences[[8]byte(id[:])] = lacked
			}
		}
	}
	for change, err := range manifest.Diff(ctx, commit.Retained(r.store.Nodes()), older, newer) {
		if err != nil {
			return nil, err
		}
		note(change.Path, change.Old, true)
		note(change.Path, change.New, false)
	}
	return differences, ctx.Err()
}
