package publish

import (
	"cmp"
	"context"
	"slices"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/session"
	"github.com/harborline/slipway/internal/workcopy"
)

// changes yields what a request sends: the edits, and the deletions asked for.
func (p *Publisher) changes(edits *workcopy.Edits) changes {
	prefix := string(p.Request.Scope)
	if p.kept.Empty() {
		return p.withNamedDeletions(edits.Changes(prefix))
	}
	return edits.With(p.kept, prefix) // Sync has no deletions
}

// ownChanges is changes as the source asks for them, whatever the head holds. It lacks what a request
// with Sync names only to keep it, and has a listed folder in place of what is deleted in that.
func (p *Publisher) ownChanges(edits *workcopy.Edits) changes {
	prefix := string(p.Request.Scope)
	if p.gone.Empty() {
		return p.withNamedDeletions(edits.Changes(prefix))
	}
	return p.withNamedDeletions(func(yield func(manifest.Change, error) bool) {
		deleted := ""
		for c, err := range edits.With(p.gone, prefix) {
			if err == nil && deleted != "" && manifest.Within(c.Path, deleted) {
				continue
			}
			if c.New.Kind == manifest.Absent {
				deleted = c.Path
			}
			if !yield(c, err) {
				return
			}
		}
	})
}

// refuseVoidDeletion refuses to delete a file or symlink that the source puts back just as the base has it.
// Whoever meant to withdraw it would be told that all went well. A retry looks the same, so it must be ruled out first.
func (p *Publisher) refuseVoidDeletion(ctx context.Context, ticket control.Ticket, edits *workcopy.Edits) error {
	if len(p.Delete) == 0 || ticket.Version == 0 {
		return nil
	}
	named := slices.Sorted(slices.Values(p.Delete))
	var base *session.Session
	for c, err := range edits.Changes("") {
		if err != nil {
			return err
		}
		if _, deleted := slices.BinarySearch(named, c.Path); !deleted || c.New.Kind == manifest.Absent || c.New.Kind == manifest.Dir {
			continue
		}
		if base == nil {
			if repeated, err := p.idHasLanded(ctx); repeated || err != nil {
				return err
			}
			if base, err = p.Reader.At(ctx, cmp.Or(p.Request.Base, ticket.Version)); err != nil {
				return err
			}
			defer base.Close()
		}
		if held, err := base.Tree().Find(ctx, manifest.Join(string(p.Request.Scope), c.Path)); err != nil {
			return err
		} else if held.Same(c.New) {
			return fail.As(fail.ErrUsage, "nothing was published: %q is to be deleted, but the source still has it; remove it there, or leave out its --delete", c.Path)
		}
	}
	return nil
}

func (p *Publisher) withNamedDeletions(source changes) changes {
	var deletions []string
	for _, path := range p.Delete {
		deletions = append(deletions, manifest.Join(string(p.Request.Scope), path))
	}
	slices.SortFunc(deletions, manifest.ComparePaths)
	return withDeletions(source, slices.Compact(deletions))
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
