package session

import (
	"context"
	"sync"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

const (
	// MaxWarmWidth is the most nodes of one level that are worth fetching on a guess.
	MaxWarmWidth = 2048
	warmLevels   = 4
	// widening is how much more is fetched at each folder that a run of listings waits for.
	widening = 8
)

// listingRun is a run of listings in tree order, as fs.WalkDir and fs.Glob make.
// They ask for one folder at a time, and would wait a round trip for each.
type listingRun struct {
	mu        sync.Mutex
	begun     bool
	top, last string
	width     int
}

// step notes a listing of dir. It returns the folder that the run is within,
// and how many nodes a level to fetch ahead: none if dir is at hand or starts a
// new run, and more each time, so that a wrong guess wastes little.
func (w *listingRun) step(dir string, atHand bool) (top string, width int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	parent, _ := manifest.Split(dir)
	follows := w.begun && manifest.ComparePaths(w.last, dir) < 0 && manifest.Within(w.last, parent) && manifest.Within(parent, w.top)
	w.begun = true
	w.last = dir
	if !follows {
		w.top = dir
		w.width = 1
	} else if !atHand {
		w.width = min(w.width*widening, MaxWarmWidth)
		return w.top, w.width
	}
	return w.top, 0
}

// prefetchListings fetches the folders that a run of listings will list after dir.
func (s *Session) prefetchListings(ctx context.Context, dir manifest.Item) {
	top, width := s.listingRun.step(dir.Path, dir.Tree.IsZero() || s.recent.has(dir.Tree))
	if width == 0 {
		return
	}
	tree := manifest.Tree{Nodes: s.atHand, Root: s.root.Tree}
	next := []object.ID{dir.Tree}
	for path := dir.Path; path != top; {
		var name string
		path, name = manifest.Split(path)
		_, parent, _ := tree.Resolve(ctx, path)
		for e, err := range tree.List(ctx, parent, name) {
			if err != nil || len(next) == width {
				break
			} else if e.Kind == manifest.Dir && !e.Tree.IsZero() {
				next = append(next, e.Tree)
			}
		}
	}
	s.WarmFolders(ctx, next, width)
}

// WarmFolders brings folders' nodes into memory, and the nearest ones beneath
// them, up to width of each level. It is only a guess, so it doesn't fail or
// take long.
func (s *Session) WarmFolders(ctx context.Context, nodes []object.ID, width int) {
	if len(nodes) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, s.patience+warmLevels*s.reader.pool.RoundTrip())
	defer cancel()
	for level := 0; level < warmLevels && len(nodes) > 0 && s.keep(ctx, nodes) == nil; level++ {
		var below []object.ID
		for _, id := range nodes {
			node, err := s.atHand.Load(ctx, id)
			if err != nil {
				return
			}
			for _, link := range node.Links[:min(len(node.Links), width-len(below))] {
				below = append(below, link.ID)
			}
			for i := 0; i < len(node.Entries) && len(below) < width; i++ {
				if e := &node.Entries[i]; e.Kind == manifest.Dir && !e.Tree.IsZero() {
					below = append(below, e.Tree)
				}
			}
		}
		nodes = below
	}
}
