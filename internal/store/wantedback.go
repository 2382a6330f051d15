package store

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
)

// searchedTrees remembers, for each restored file, the trees that have no old entry of it. The zero value is ready.
type searchedTrees struct {
	mu      sync.Mutex
	without map[withdrawal][]object.ID
}

type withdrawal struct {
	file    object.ID
	through int64
}

// MissedFiles returns those of [Store.WantedBack] that a held tree lists, or one of some trees that are about to be held.
func (s *Store) MissedFiles(ctx context.Context, coming ...object.ID) takedown.Set {
	wanted := s.WantedBack()
	if len(wanted) == 0 {
		return nil
	}
	var trees []object.ID
	for _, ref := range s.Refs() {
		if ref.Kind.HasFiles() {
			trees = append(trees, ref.Tree)
		}
	}
	s.searched.mu.Lock()
	defer s.searched.mu.Unlock()
	if s.searched.without == nil {
		s.searched.without = map[withdrawal][]object.ID{}
	}
	maps.DeleteFunc(wanted, func(file object.ID, f takedown.File) bool {
		return !s.searched.find(ctx, s.Nodes(), slices.Concat(trees, coming), withdrawal{file, f.Through})
	})
	return wanted
}

// find reports whether any of the trees has an old entry of a file. It reads only how each differs from one that
// has none. One that can't be read may have. It needs mu.
func (st *searchedTrees) find(ctx context.Context, nodes manifest.Loader, trees []object.ID, w withdrawal) bool {
	known := map[object.ID]bool{}
	for _, tree := range st.without[w] {
		known[tree] = true
	}
	without := slices.DeleteFunc(slices.Clone(trees), func(tree object.ID) bool { return !known[tree] })
	defer func() { st.without[w] = without }()
	for _, tree := range trees {
		if known[tree] {
			continue
		}
		var base object.ID
		if len(without) > 0 {
			base = without[len(without)-1]
		}
		if mayAddEntry(ctx, nodes, base, tree, w) {
			return true
		}
		without = append(without, tree)
	}
	return false
}

func mayAddEntry(ctx context.Context, nodes manifest.Loader, from, to object.ID, w withdrawal) bool {
	for c, err := range manifest.DiffStamps(ctx, nodes, from, to) {
		if err != nil {
			return true
		}
		if c.New.Kind == manifest.File && c.New.Sum == w.file && c.New.Stamp <= w.through {
			return true
		}
	}
	return false
}
