package publish

import (
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// refuseUndeclared refuses the deletions and returns to earlier content that the command doesn't ask for.
// Nothing on disk tells them from the work of a restore, or of a build that empties its folder.
func (s *copySource) refuseUndeclared(edits *workcopy.Edits) error {
	if s.Prune || !s.outbox.Recorded() {
		return nil
	}
	if !s.Request.AllowMassDelete {
		if err := s.refuseUnnamedDeletions(edits); err != nil {
			return err
		}
	}
	if s.Request.AllowUndo {
		return nil
	}
	return s.outbox.RefuseReturns(edits)
}

// refuseUnnamedDeletions takes a listed folder to name what it held only if that folder has gone too.
func (s *copySource) refuseUnnamedDeletions(edits *workcopy.Edits) error {
	gone, named := workcopy.NewEdits(s.StateDir), workcopy.NewEdits(s.StateDir)
	defer gone.Close()
	defer named.Close()
	candidates := edits.Changes("")
	if s.tree.only != nil {
		candidates = withoutEmptiedFolders(candidates)
		for c, err := range edits.Shared(s.tree.only) {
			if err == nil && c.New.Kind != manifest.Dir {
				err = gone.Add(c)
			}
			if err != nil {
				return err
			}
		}
		if err := addAll(named, "", edits.Within(gone)); err != nil {
			return err
		}
	}
	missing := func(c manifest.Change) bool { return c.Old.Kind != manifest.Absent && c.New.Kind == manifest.Absent }
	return workcopy.Refuse(manifest.ChangesWithout(candidates, named.Changes("")), missing,
		"nothing was published, because these paths are missing from %q; to delete them add --prune, "+
			"to keep them and publish the rest give --base N, or to get them back run checkout with --discard PATH", s.tree.name)
}

// withoutEmptiedFolders leaves out the deleted folders that held something. git lists only files, so those decide.
func withoutEmptiedFolders(all changes) changes {
	return func(yield func(manifest.Change, error) bool) {
		var folder *manifest.Change // deleted, and not yet seen to have held anything
		for c, err := range all {
			if folder != nil && !manifest.Within(c.Path, folder.Path) && !yield(*folder, nil) {
				return
			}
			if folder = nil; err == nil && c.Old.Kind == manifest.Dir && c.New.Kind == manifest.Absent {
				folder = &c
			} else if !yield(c, err) {
				return
			}
		}
		if folder != nil {
			yield(*folder, nil)
		}
	}
}
