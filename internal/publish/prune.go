package publish

import (
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// refuseUndeclared refuses the deletions and returns to earlier content that the command doesn't ask for.
// Nothing on disk tells them from the work of a restore, or of a build that empties its folder.
func (s *copySource) refuseUndeclared(edits *workcopy.Edits) error {
	if s.Prune || s.Request.AllowMassDelete || !s.outbox.Recorded() {
		return nil
	}
	if err := s.refuseUnnamedDeletions(edits); err != nil || s.Request.AllowUndo {
		return err
	}
	return s.outbox.RefuseReturns(edits)
}

// refuseUnnamedDeletions takes a listed folder to name what it held only if that folder has gone too.
func (s *copySource) refuseUnnamedDeletions(edits *workcopy.Edits) error {
	gone, named := workcopy.NewEdits(s.StateDir), workcopy.NewEdits(s.StateDir)
	defer gone.Close()
	defer named.Close()
	if s.tree.only != nil {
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
	return workcopy.Refuse(edits.Without(named), missing,
		"nothing was published, because these paths are missing from %q; to delete them add --prune, "+
			"to keep them and publish the rest give --base N, or to get them back run checkout with --discard PATH", s.tree.name)
}
