package publish

import (
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// deletes reports whether a path is at or beneath one that the user has named for deletion.
func (p *Publisher) deletes(path string) bool {
	for ; ; path = manifest.Parent(path) {
		if _, found := slices.BinarySearch(p.Delete, path); found || path == "" {
			return found
		}
	}
}

// changes yields what a request sends: the edits, and the deletions asked for.
func (p *Publisher) changes(edits *workcopy.Edits) changes {
	var deletions []string
	for _, path := range p.Delete {
		deletions = append(deletions, manifest.Join(string(p.Request.Scope), path))
	}
	slices.SortFunc(deletions, manifest.ComparePaths)
	return withDeletions(edits.Changes(string(p.Request.Scope)), slices.Compact(deletions))
}

// withDeletions merges sorted deletions in. A deletion comes first in effect,
// so a deleted directory that the source has too holds only what the source does.
func withDeletions(source changes, deletions []string) changes {
	return func(yield func(manifest.Change, error) bool) {
		rest := deletions
		replaced := "" // a directory whose deletion stands for it, if the next change is beneath it
		refuse := func() {
			yield(manifest.Change{}, fail.As(fail.ErrUsage, "%q is both deleted and given as an empty directory; delete what it holds instead", replaced))
		}
		for c, err := range source {
			if err == nil && !manifest.Within(c.Path, replaced) {
				refuse()
				return
			}
			replaced = ""
			for ; err == nil && len(rest) > 0 && manifest.ComparePaths(rest[0], c.Path) <= 0; rest = rest[1:] {
				if rest[0] != c.Path && !yield(manifest.Change{Path: rest[0]}, nil) {
					return
				}
				if rest[0] == c.Path && c.New.Kind == manifest.Dir {
					c.New = manifest.Entry{}
					replaced = c.Path
				}
			}
			if !yield(c, err) || err != nil {
				return
			}
		}
		if replaced != "" {
			refuse()
			return
		}
		for _, path := range rest {
			if !yield(manifest.Change{Path: path}, nil) {
				return
			}
		}
	}
}
