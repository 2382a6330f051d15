package writeonce

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// markName is the name of a deleted folder's mark, which no file or doubt can have.
func markName(folder string) string { return folder + "//" }

// folderMarks returns the marks of the deleted folders, if there is room.
func (l *Ledger) folderMarks(size uint64) (marks []checkpoint.Tombstone) {
	for _, folder := range slices.Compact(slices.Sorted(slices.Values(l.folders))) {
		if _, known := l.past.Tombstone(markName(folder)); !known {
			marks = append(marks, checkpoint.Tombstone{Path: checkpoint.HashPath(markName(folder))})
		}
	}
	if !fits(len(marks), size, filesSize) {
		return nil
	}
	return marks
}

// CheckLinks follows the last change. It fails with a [RewriteError] if a new symlink, in the place of a
// folder that has been deleted, leads a write-once path to other bytes.
func (l *Ledger) CheckLinks(ctx context.Context, after manifest.Tree) error {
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
		if err := l.checkLink(ctx, after, link, deleted[first:end]); err != nil {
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

// checkLink checks the paths that go with this change, and those that the link now gives, which may have gone long ago.
func (l *Ledger) checkLink(ctx context.Context, tree manifest.Tree, link string, deleted []string) error {
	folder, target, err := resolve(ctx, tree, link)
	if err != nil || target.Kind != manifest.Dir {
		return err
	}
	for _, path := range deleted {
		if err := l.checkThrough(ctx, tree, link, path); err != nil {
			return err
		}
		// If nothing is there yet, no later file may be other than this one.
		behind := manifest.Join(folder, strings.TrimPrefix(path, link+"/"))
		if _, known := l.tombstone(behind); !known && l.patterns.Binds(behind) {
			_, there, err := resolve(ctx, tree, behind)
			if err != nil {
				return err
			}
			if there.Kind == manifest.Absent {
				l.deleted[behind] = l.deleted[path]
			}
		}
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
