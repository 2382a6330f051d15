package origin

import (
	"context"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/state"
)

// A recovery may take a job and its revert from mirrors, which don't say whose job it was. Unless a lasting
// key's id tells, its rerun is then known by what it does: it puts back just what the revert took away.

// unloggedReverts keeps [state.State.UnloggedReverts] for a term.
type unloggedReverts struct {
	once sync.Once
	// versions made them, by [checkpoint.ShortHash] of a path.
	versions map[uint64][]uint64
	last     uint64
}

// refuseUnloggedRerun returns a [commit.Refusal] if the step from one tree to another undoes such a revert.
func (p *publication) refuseUnloggedRerun(ctx context.Context, before, after object.ID) error {
	if (p.Name != "" && p.shared == "") || p.FromStage.Name != "" {
		return nil
	}
	reverts := &p.leader.unloggedReverts
	reverts.once.Do(func() {
		reverts.versions = map[uint64][]uint64{}
		for _, r := range view(p.replica, (*state.State).UnloggedReverts) {
			reverts.versions[r.Path], reverts.last = append(reverts.versions[r.Path], r.Version), max(reverts.last, r.Version)
		}
	})
	if _, retained := p.replica.root(reverts.last - 1); reverts.last == 0 || !retained {
		return nil
	}
	if err := p.takeDigest(ctx); err != nil || (p.Name == "" && p.digest != "" && p.findReverted().IsUndone()) { // of which checkNew knows more
		return err
	}
	nodes := commit.Retained(p.replica.store.Nodes())
	for c, err := range manifest.Diff(ctx, nodes, before, after) {
		if err != nil {
			return err
		}
		if c.New.Kind != manifest.File || filename.KindOf(c.Path) == filename.HashedIndex { // one deletion looks like any other
			continue
		}
		for _, version := range slices.Concat(reverts.versions[checkpoint.ShortHash(c.Path)], reverts.versions[checkpoint.AnyPath]) {
			if p.undoes(ctx, version, c) {
				return commit.Refusal{Err: fail.As(fail.ErrUsage, "nothing was published: this would undo the revert of %q in version %d, and a recovery has lost whose change that was; "+
					"if you mean that, give --allow-undo", c.Path, version)}
			}
		}
	}
	return nil
}

// undoes reports whether a change gives its path what that had just before a version changed it. It can't tell once that has expired.
func (p *publication) undoes(ctx context.Context, version uint64, c manifest.Change) bool {
	had := func(version uint64) bool {
		root, retained := p.replica.root(version)
		if !retained {
			return false
		}
		entry, err := manifest.Tree{Nodes: p.replica.store.Nodes(), Root: root.Tree}.Find(ctx, c.Path)
		return err == nil && entry.Same(c.New)
	}
	return had(version-1) && !had(version)
}
