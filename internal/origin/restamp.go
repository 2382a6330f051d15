package origin

import (
	"context"
	"iter"
	"path"
	"regexp"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/trust"
)

// A stock tool keeps the file that it has unless the server's is newer. If it has a file
// from a version that a recovery lost, the older one must therefore get a later time.
//
// Nobody knows which files the versions replaced that no server has. A new time on all would have every
// copier fetch the whole tree again, so it goes on those of the kind that gets replaced.

// indexName matches the files by which apt, dnf, pacman and apk find the others.
var indexName = regexp.MustCompile(`^((In)?Release|Index|Packages|Sources|(Contents|Translation|Components|Commands)-[^.]*|repomd\.xml|APKINDEX)(\..*)?$|\.(db|files)(\.tar(\.\w+)?)?(\.sig)?$`)

// restamp returns the tree with a new stamp on each index, on the paths in replaced, and on each
// file that was replaced from one of the versions to the next.
func (s *salvage) restamp(ctx context.Context, tree object.ID, replaced map[string]bool, versions []trust.SignedRoot, stamp int64) (object.ID, error) {
	nodes := s.store.Nodes()
	for i := 1; i < len(versions); i++ {
		for c, err := range manifest.Diff(ctx, nodes, versions[i-1].Tree, versions[i].Tree) {
			if err != nil {
				return tree, err
			}
			if c.Old.Kind != manifest.Absent && c.New.Kind != manifest.Absent {
				replaced[c.Path] = true
			}
		}
	}
	var removals, additions []manifest.Change
	for item, err := range (manifest.Tree{Nodes: nodes, Root: tree}).Walk(ctx, "") {
		if err != nil {
			return tree, err
		}
		// An erased file would rise above its order, and need its bytes again.
		if ref, _ := item.Ref(); item.Kind == manifest.Dir || s.takenDown(ref) {
			continue
		}
		if replaced[item.Path] || indexName.MatchString(path.Base(item.Path)) {
			removals = append(removals, manifest.Change{Path: item.Path, Old: item.Entry})
			additions = append(additions, manifest.Change{Path: item.Path, New: item.Entry})
		}
	}

	// An entry that is put back in the same step would keep its stamp.
	for _, changes := range [][]manifest.Change{removals, additions} {
		result, err := manifest.Tree{Nodes: nodes, Root: tree}.Apply(ctx, eachChange(changes), manifest.ApplyOptions{Stamp: stamp, Put: s.store.Put})
		if err != nil {
			return tree, err
		}
		tree = result.Root.Tree
	}
	return tree, s.obtain(ctx, tree)
}

func eachChange(changes []manifest.Change) iter.Seq2[manifest.Change, error] {
	return func(yield func(manifest.Change, error) bool) {
		for _, c := range changes {
			if !yield(c, nil) {
				return
			}
		}
	}
}
