package origin

import (
	"context"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
)

// A root doesn't say which --id made it, so a recovery can't learn the names of the versions
// that it takes from mirrors. A job that runs again does no harm while the head still shows its
// changes. Those that later versions undid are noted, and a named publish may not redo them.

// undoneChanges returns the digests of the changes that were made on the way from one tree
// through the adopted versions, and that the last of those no longer shows.
func (s *salvage) undoneChanges(ctx context.Context, from object.ID, adopted []trust.SignedRoot) (undone []string, _ error) {
	last := map[string]string{} // the digest of each path's latest change
	for _, root := range adopted {
		for c, err := range manifest.Diff(ctx, s.store.Nodes(), from, root.Tree) {
			if err != nil {
				return nil, err
			}
			digest := state.ChangeDigest(c)
			if earlier, changed := last[c.Path]; changed && earlier != digest {
				undone = append(undone, earlier)
			}
			last[c.Path] = digest
		}
		from = root.Tree
	}
	return undone, nil
}

// refuseRedo refuses a change of a named publish that may have landed before a recovery.
func (p *publication) refuseRedo(c manifest.Change) error {
	if p.Name == "" || !view(p.replica, func(s *state.State) bool { return s.WasUndone(c) }) {
		return nil
	}
	return fail.As(fail.ErrConflict, "nothing was published: this change to %q was made and undone in versions whose ids a recovery lost, "+
		"so the id %q may have been used; to make it again, leave out --id", c.Path, p.Name)
}
