package origin

import (
	"cmp"
	"context"
	"strconv"
	"strings"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
)

// A root doesn't say which --id made it, so a recovery can't learn the names of the versions
// that it takes from mirrors. A job that runs again does no harm while the head still shows its
// changes. But any later version may undo them, so they are noted, and a named publish may not redo them.

// adoptedChanges returns the digests of the changes that were made on the way from one tree
// through the adopted versions. The state remembers only so many, from the end: there come
// those that are undone already, and before them the newest of the others.
func (s *salvage) adoptedChanges(ctx context.Context, from object.ID, adopted []trust.SignedRoot) ([]string, error) {
	var made, undone []string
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
			if c.New.Kind != manifest.Dir {
				made = append(made, digest)
			}
			last[c.Path] = digest
		}
		from = root.Tree
	}
	return state.NewestDigests(append(made, undone...)), nil
}

// refuseRedo refuses a change of a named publish that may have landed before a recovery.
func (p *publication) refuseRedo(c manifest.Change) error {
	if p.Name == "" || !view(p.replica, func(s *state.State) bool { return s.WasUndone(c) }) || p.revertsSinceRecovery() {
		return nil
	}
	return fail.As(fail.ErrConflict, "nothing was published: this change to %q was made by a version whose id a recovery lost, and has been undone, "+
		"so the id %q may have been used; to make it again, leave out --id", c.Path, p.Name)
}

// revertsSinceRecovery reports whether the request is a revert that names a version
// from after the last recovery, and so can't have been made before it.
func (p *publication) revertsSinceRecovery() bool {
	_, number, _ := strings.Cut(p.Undoes, " ")
	named, _ := strconv.ParseUint(number, 10, 64) // 0 if there is none
	named = cmp.Or(p.Revert, named)
	return named != 0 && trust.Epoch(named) == trust.Epoch(p.replica.head().Version)
}
