package transfer

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// Renaming or copying a directory gives everything in it a new stamp, and so new
// manifest nodes, at about 80 bytes a file. A store that holds the original can
// make those nodes itself. This is only ever a guess: nodes are named by their
// hash, so a wrong one is never used, and the sync fetches whatever is still
// missing. See journal/renames.md.

const (
	// maxSearchWidth bounds the nodes on one level of the search. A change that
	// is spread wider than that is no rename, and shouldn't wait for the search.
	maxSearchWidth = 64
	// maxGuesses bounds the new directories of one sync that are compared with
	// old ones, and the old ones that each is compared with.
	maxGuesses = 16
)

// A changedNode is a piece of a large directory that the store may lack.
type changedNode struct {
	id  object.ID
	was manifest.Entry // what the held version has at the directory's path
}

// A copyFinder compares the large directories of a tree with the newest held version.
type copyFinder struct {
	fetcher
	held    manifest.Tree
	guesses int
}

// rebuildCopies stores the nodes of those large, new directories of a tree that
// are copies, or nearly, of directories in the newest held version.
// It passes over stages: a prepared one has that version itself in a new directory, with its stamps.
func (s fetcher) rebuildCopies(ctx context.Context, tree object.ID) error {
	newest, _ := s.store.Newest()
	if newest.Count < manifest.MinCopy || s.priority == fetch.Staging {
		return nil
	}
	f := &copyFinder{fetcher: s, held: manifest.Tree{Nodes: s.store.Nodes(), Root: newest.Tree}}
	level := []changedNode{{tree, manifest.Entry{Kind: manifest.Dir, Tree: newest.Tree}}}
	var err error
	for err == nil && len(level) > 0 && len(level) <= maxSearchWidth {
		level, err = f.descend(ctx, level)
	}
	if unreadable(err) || errors.Is(err, store.ErrFull) { // the sync proper knows what to do about these
		return nil
	}
	return err
}

// descend fetches one level's nodes together, and returns the next level.
func (f *copyFinder) descend(ctx context.Context, level []changedNode) (next []changedNode, _ error) {
	ids := make([]object.ID, len(level))
	for i, changed := range level {
		ids[i] = changed.id
	}
	nodes, err := f.obtain(ctx, ids...)
	if err != nil {
		return nil, err
	}
	for i, node := range nodes {
		was := level[i].was
		for _, link := range node.Links {
			if f.largeAndChanged(link.ID, link.Count) {
				next = append(next, changedNode{link.ID, was})
			}
		}
		for _, dir := range node.Entries {
			if !f.largeAndChanged(dir.Tree, dir.Count) {
				continue
			}
			before, err := f.held.Child(ctx, was, dir.Name)
			if err != nil {
				return nil, err
			}
			rebuilt := false
			if manifest.MostlyNew(before, dir) {
				if rebuilt, err = f.rebuild(ctx, dir); err != nil {
					return nil, err
				}
			}
			if !rebuilt {
				next = append(next, changedNode{dir.Tree, before})
			}
		}
	}
	return next, nil
}

func (f *copyFinder) largeAndChanged(id object.ID, count uint64) bool {
	if count < manifest.MinCopy {
		return false
	}
	whole, err := f.store.Whole(id)
	return err == nil && !whole // the sync proper meets any error again
}

// obtain loads nodes, after fetching those that the store lacks.
func (f *copyFinder) obtain(ctx context.Context, ids ...object.ID) ([]*manifest.Node, error) {
	var missing []object.ID
	for _, id := range ids {
		held, err := f.store.Has(id)
		if err != nil {
			return nil, err
		}
		if !held && !slices.Contains(missing, id) {
			missing = append(missing, id)
		}
	}
	if len(missing) > 0 {
		if err := f.fetch(ctx, missing...); err != nil {
			return nil, err
		}
	}
	nodes := make([]*manifest.Node, len(ids))
	for i, id := range ids {
		var err error
		if nodes[i], err = f.store.Nodes().Load(ctx, id); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

// rebuild looks for the original of a new directory, and restamps it.
func (f *copyFinder) rebuild(ctx context.Context, dir manifest.Entry) (found bool, _ error) {
	held, err := f.store.Has(dir.Tree)
	if err != nil {
		return false, err
	}
	if held || f.guesses == maxGuesses {
		return false, nil
	}
	f.guesses++
	candidates, err := f.held.Lookalikes(ctx, dir)
	if err != nil {
		return false, err
	}
	if len(candidates) == 0 {
		return false, nil
	}
	sample, err := f.firstEntries(ctx, dir)
	if err != nil {
		return false, err
	}
	if len(sample) == 0 {
		return false, nil
	}
	// Whatever has been edited since the copy was made has a later stamp.
	oldest := slices.MinFunc(sample, func(a, b manifest.Entry) int { return cmp.Compare(a.Stamp, b.Stamp) })
	for _, candidate := range candidates[:min(len(candidates), maxGuesses)] {
		alike, err := f.hasMostOf(ctx, candidate, sample)
		if err != nil {
			return false, err
		}
		if alike {
			return true, f.restamp(ctx, candidate, oldest.Stamp)
		}
	}
	return false, nil
}

// firstEntries returns the entries in a directory's first leaf.
func (f *copyFinder) firstEntries(ctx context.Context, dir manifest.Entry) ([]manifest.Entry, error) {
	for id := dir.Tree; ; {
		nodes, err := f.obtain(ctx, id)
		if err != nil {
			return nil, err
		}
		if nodes[0].Height == 0 {
			return nodes[0].Entries, nil
		}
		id = nodes[0].Links[0].ID
	}
}

// hasMostOf reports whether a held directory has at least half of some entries.
func (f *copyFinder) hasMostOf(ctx context.Context, dir manifest.Entry, entries []manifest.Entry) (bool, error) {
	shared := 0
	for _, e := range entries {
		own, err := f.held.Child(ctx, dir, e.Name)
		if err != nil {
			return false, err
		}
		if own.Same(e) {
			shared++
		}
	}
	return 2*shared >= len(entries), nil
}

func (f *copyFinder) restamp(ctx context.Context, original manifest.Entry, stamp int64) error {
	w := f.store.NewWriter()
	_, err := f.held.Restamp(ctx, original, stamp, func(node object.Object) error {
		return cmp.Or(ctx.Err(), w.Put(node)) // mostly hashes, so not worth compressing
	})
	return cmp.Or(w.Flush(), err)
}
