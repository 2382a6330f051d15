package commit

import (
	"context"
	"errors"
	"strings"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

type pathSet map[string]bool

func newPathSet(paths []control.Path) pathSet {
	set := pathSet{}
	for _, path := range paths {
		set[string(path)] = true
	}
	return set
}

// covers reports whether a path is at or beneath one of the set's.
func (s pathSet) covers(path string) bool {
	if len(s) == 0 {
		return false
	}
	for ; path != ""; path = manifest.Parent(path) {
		if s[path] {
			return true
		}
	}
	return s[""]
}

// beneath returns a path relative to dir, if it lies strictly beneath that.
func beneath(path, dir string) (relative string, ok bool) {
	if path == dir || !manifest.Within(path, dir) {
		return "", false
	}
	return strings.TrimPrefix(path[len(dir):], "/"), true
}

func isLeaf(e manifest.Entry) bool { return e.Kind == manifest.File || e.Kind == manifest.Symlink }

// descend follows a path through directories alone. It returns the entry at the path,
// or else the first on the way that is no directory.
func descend(ctx context.Context, tree manifest.Tree, path string) (_ manifest.Item, err error) {
	entry := manifest.Entry{Kind: manifest.Dir, Tree: tree.Root}
	length := -1
	for name := range strings.SplitSeq(path, "/") {
		if entry, err = tree.Child(ctx, entry, name); err != nil {
			return manifest.Item{}, err
		}
		length += 1 + len(name)
		if entry.Kind != manifest.Dir {
			break
		}
	}
	return manifest.Item{Path: path[:length], Entry: entry}, nil
}

// resolve returns what a path leads to, with its own stamp, or else an absent entry.
func resolve(ctx context.Context, tree manifest.Tree, path string) (manifest.Item, error) {
	return resolveAvoiding(ctx, tree, path, nil)
}

func resolveAvoiding(ctx context.Context, tree manifest.Tree, path string, hidden func(string) bool) (manifest.Item, error) {
	resolved, _, err := tree.ResolveAvoiding(ctx, path, hidden)
	if _, nowhere := errors.AsType[*manifest.NoPathError](err); nowhere {
		return manifest.Item{}, nil
	} else if err != nil {
		return manifest.Item{}, err
	}
	entry, err := tree.Find(ctx, resolved)
	return manifest.Item{Path: resolved, Entry: entry}, err
}
