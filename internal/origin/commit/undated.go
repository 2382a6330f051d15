package commit

import (
	"context"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// Releases before 0.8.0 remembered no dates. Only their versions can show that of a suite which they deleted.

// A pastFolder is what a path led to in an undated version.
type pastFolder struct {
	tree manifest.Tree
	manifest.Item
}

// pastFolders finds each different folder that a path has led to, newest first. It reads the parents that paths share only once.
type pastFolders struct {
	store Store
	known map[string][]pastFolder
}

// at passes over a version that has expired meanwhile.
func (p pastFolders) at(ctx context.Context, path string) (folders []pastFolder) {
	if known, found := p.known[path]; found {
		return known
	}
	seen := map[object.ID]bool{}
	add := func(f pastFolder) {
		if f.Kind == manifest.Dir && !seen[f.Tree] {
			seen[f.Tree], folders = true, append(folders, f)
		}
	}
	if path == "" {
		for _, root := range p.store.Undated() {
			add(pastFolder{manifest.Tree{Nodes: p.store.Nodes(), Root: root}, manifest.Item{Entry: manifest.Entry{Kind: manifest.Dir, Tree: root}}})
		}
	} else {
		dir, name := manifest.Split(path)
		for _, parent := range p.at(ctx, dir) {
			add(pastFolder{parent.tree, parent.child(ctx, name)})
		}
	}
	p.known[path] = folders
	return folders
}

// child returns what a name leads to, or an absent entry if that can't be read.
func (f pastFolder) child(ctx context.Context, name string) manifest.Item {
	path := manifest.Join(f.Path, name)
	entry, _ := f.tree.Child(ctx, f.Entry, name)
	if entry.Kind == manifest.Symlink {
		_, entry, _ = f.tree.Resolve(ctx, path)
	}
	return manifest.Item{Path: path, Entry: entry}
}

// lastDate returns the one that apt was last given in some versions of a folder, or nil.
func (t *transaction) lastDate(ctx context.Context, folders []pastFolder) *control.IndexDate {
	for _, folder := range folders {
		for _, name := range []string{"InRelease", "Release"} {
			if date, _ := t.dateOf(ctx, folder.child(ctx, name).Entry); date != nil { // one that was taken down has none
				return date
			}
		}
	}
	return nil
}
