package publish

import (
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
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

// noteEmptied lists the deleted paths at which the source has an empty directory.
func (p *Publisher) noteEmptied(d *draft) error {
	intent := d.request.Intent
	if len(intent.Delete) == 0 {
		return nil
	}
	for c, err := range p.changes(d.edits) {
		if err != nil {
			return err
		}
		if c.New.Kind != manifest.Dir {
			continue
		}
		if _, deleted := slices.BinarySearch(intent.Delete, control.Path(c.Path)); deleted {
			intent.Emptied = append(intent.Emptied, control.Path(c.Path))
		}
	}
	return nil
}

// withDeletions merges sorted deletions in. A deletion comes first in effect,
// so a deleted directory that the source has too holds only what the source does.
func withDeletions(source changes, deletions []string) changes {
	return func(yield func(manifest.Change, error) bool) {
		rest := deletions
		var held *manifest.Change // a deleted directory, whose deletion stands for it if the next change is beneath it
		for c, err := range source {
			if held != nil && manifest.Within(c.Path, held.Path) {
				held.New = manifest.Entry{}
			}
			if held != nil && !yield(*held, nil) {
				return
			}
			held = nil
			for ; err == nil && len(rest) > 0 && manifest.ComparePaths(rest[0], c.Path) <= 0; rest = rest[1:] {
				if rest[0] != c.Path && !yield(manifest.Change{Path: rest[0]}, nil) {
					return
				}
				if rest[0] == c.Path && c.New.Kind == manifest.Dir {
					held = new(c)
				}
			}
			if held == nil && (!yield(c, err) || err != nil) {
				return
			}
		}
		if held != nil && !yield(*held, nil) {
			return
		}
		for _, path := range rest {
			if !yield(manifest.Change{Path: path}, nil) {
				return
			}
		}
	}
}
