package manifest

import (
	"cmp"
	"context"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
)

// MinCopy is the fewest entries that make a directory worth treating as a copy of another.
const MinCopy = 1000

// MostlyNew reports whether a directory has over twice the entries that its path had before.
func MostlyNew(before, dir Entry) bool { return before.Count < dir.Count/2 }

// LikelyCopy reports whether a tree has gained a large directory that has a
// lookalike in the tree before it.
func LikelyCopy(ctx context.Context, nodes Loader, from, to object.ID) (found bool, _ error) {
	d := differ{nodes: nodes, opened: func(object.ID) error { return nil }}
	d.differs = func(c Change) error {
		if found || c.New.Count < MinCopy {
			return nil
		}
		if MostlyNew(c.Old, c.New) {
			lookalikes, err := Tree{nodes, from}.Lookalikes(ctx, c.New)
			found = len(lookalikes) > 0
			if err != nil {
				return err
			}
			if found {
				return nil
			}
		}
		return d.compare(ctx, c.Path, c.Old.subtree(), c.New.Tree)
	}
	err := d.compare(ctx, "", from, to)
	return found, err
}

// Restamp builds the nodes that a directory would have if it were published
// afresh, as a rename or a copy is: the same entries, all with one stamp. It
// passes them to put, children first, and returns the top one.
func (t Tree) Restamp(ctx context.Context, dir Entry, stamp int64, put func(object.Object) error) (object.ID, error) {
	out := builder{put: put}
	err := t.list(ctx, dir.subtree(), anyHeight, "", func(e Entry) (err error) {
		e.Stamp = stamp
		if e.Kind == Dir {
			e.Tree, err = t.Restamp(ctx, e, stamp, put)
		}
		out.addEntry(&e)
		return cmp.Or(err, out.err)
	})
	if err != nil {
		return object.ID{}, err
	}
	top, err := out.finish()
	return top.ID, err
}

// Lookalikes returns the directories that hold as many entries as dir, give or
// take a tenth, nearest in size first. It reads only nodes that lead to that many.
func (t Tree) Lookalikes(ctx context.Context, dir Entry) ([]Entry, error) {
	least := dir.Count - dir.Count/10
	most := dir.Count + dir.Count/10
	var found []Entry
	for pending := []object.ID{t.Root}; len(pending) > 0; pending = pending[1:] {
		if pending[0].IsZero() {
			continue
		}
		n, err := load(ctx, t.Nodes, pending[0], false, anyHeight)
		if err != nil {
			return nil, err
		}
		for _, link := range n.Links {
			if link.Count >= least {
				pending = append(pending, link.ID)
			}
		}
		for _, e := range n.Entries {
			if e.Kind != Dir || e.Count < least {
				continue
			}
			pending = append(pending, e.Tree)
			if e.Count <= most {
				found = append(found, e)
			}
		}
	}
	distance := func(e Entry) uint64 { return max(e.Size, dir.Size) - min(e.Size, dir.Size) }
	slices.SortStableFunc(found, func(a, b Entry) int { return cmp.Compare(distance(a), distance(b)) })
	return found, nil
}
