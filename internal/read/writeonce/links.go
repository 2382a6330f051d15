package writeonce

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// markName is the name of a deleted folder's mark, which no file or doubt can have.
func markName(folder string) string { return folder + "//" }

// folderMarks returns the marks of the deleted folders, if there is room beside so many other tombstones.
func (l *Ledger) folderMarks(size uint64, others int) (marks []checkpoint.Tombstone) {
	for _, folder := range slices.Compact(slices.Sorted(slices.Values(l.folders))) {
		if _, known := l.past.Tombstone(markName(folder)); !known {
			marks = append(marks, checkpoint.Tombstone{Path: checkpoint.HashPath(markName(folder))})
		}
	}
	if !fits(len(marks)+others, size, filesSize) {
		return nil
	}
	return marks
}

// CheckLinks follows the last change. It fails with a [RewriteError] if a new symlink, in the place of a
// folder that has been deleted, leads a write-once path to other bytes, or may come to. mayChange says which paths are the publisher's.
func (l *Ledger) CheckLinks(ctx context.Context, after manifest.Tree, mayChange func(path string) bool) error {
	if len(l.links) == 0 {
		return nil
	}
	gone := map[string]bool{}
	for _, folder := range l.folders {
		gone[folder] = true
	}
	deleted := slices.Sorted(maps.Keys(l.deleted))
	for _, link := range l.links {
		if !l.wasFolder(link, gone) {
			continue
		}
		first, _ := slices.BinarySearch(deleted, link+"/")
		end, _ := slices.BinarySearch(deleted, link+"0") // which follows "/"
		if err := l.checkReplaced(ctx, after, link, deleted[first:end], mayChange); err != nil {
			return err
		}
		if err := l.checkGiven(ctx, after, link); err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) wasFolder(path string, gone map[string]bool) bool {
	for ; path != ""; path = manifest.Parent(path) {
		if _, marked := l.past.Tombstone(markName(path)); marked || gone[path] {
			return true
		}
	}
	return false
}

// checkReplaced checks the write-once paths that a link has taken the place of. Each must lead straight
// to its file, or to nothing. No other file may then come there either.
func (l *Ledger) checkReplaced(ctx context.Context, tree manifest.Tree, link string, deleted []string, mayChange func(string) bool) error {
	if len(deleted) == 0 {
		return nil
	}
	entry, err := tree.Find(ctx, link)
	if err != nil {
		return err
	}
	folder := strings.TrimPrefix(path.Join("/", manifest.Parent(link), entry.Target), "/")
	if found, _, err := resolve(ctx, tree, link); err != nil {
		return err
	} else if found != "" && found != folder { // another symlink is on the way, and may be repointed
		return &RewriteError{Path: deleted[0], Through: link}
	}
	for _, name := range deleted {
		behind := manifest.Join(folder, strings.TrimPrefix(name, link+"/"))
		found, there, err := resolve(ctx, tree, name)
		if err != nil {
			return err
		}
		sum := l.deleted[name]
		if there.Kind != manifest.Absent {
			if found != behind || there.Sum != sum {
				return &RewriteError{Path: name, Through: link}
			}
			continue
		}
		if _, known := l.tombstone(behind); known || !l.patterns.Binds(behind) {
			continue
		}
		if !mayChange(behind) {
			return &RewriteError{Path: name, Through: link}
		}
		l.deleted[behind] = sum
	}
	return nil
}

// checkGiven checks the paths that a link now gives, which may have been deleted long ago.
func (l *Ledger) checkGiven(ctx context.Context, tree manifest.Tree, link string) error {
	_, target, err := resolve(ctx, tree, link)
	if err != nil || target.Kind != manifest.Dir {
		return err
	}
	for c, err := range manifest.Diff(ctx, tree.Nodes, object.ID{}, target.Tree) {
		if err == nil {
			err = l.checkThrough(ctx, tree, link, manifest.Join(link, c.Path))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) checkThrough(ctx context.Context, tree manifest.Tree, link, path string) error {
	sum, known := l.tombstone(path)
	if !known {
		return nil
	}
	_, file, err := resolve(ctx, tree, path)
	if err == nil && file.Kind == manifest.File && file.Sum != sum {
		return &RewriteError{Path: path, Through: link}
	}
	return err
}

// resolve is [manifest.Tree.Resolve] that gives an absent entry for a path which leads nowhere.
func resolve(ctx context.Context, tree manifest.Tree, path string) (string, manifest.Entry, error) {
	found, entry, err := tree.Resolve(ctx, path)
	if _, nowhere := errors.AsType[*manifest.NoPathError](err); nowhere {
		return "", manifest.Entry{}, nil
	}
	return found, entry, err
}
