package origin

import (
	"context"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/state"
)

// A recovery may take a job from mirrors, which don't say whose it was. Unless a lasting
// key's id tells, its rerun is then known by what it does: it puts back just what the revert took away.

// unloggedReverts are [state.State.UnloggedReverts] as of a count of reverted paths.
type unloggedReverts struct {
	count uint64
	// versions made them, by [checkpoint.ShortHash] of a path.
	versions map[uint64][]uint64
	last     uint64
}

func (p *publication) unloggedReverts() *unloggedReverts {
	return view(p.replica, func(s *state.State) *unloggedReverts {
		reverts, count := p.leader.unloggedReverts.Load(), s.Checkpoint().RevertedCount()
		if reverts != nil && reverts.count == count {
			return reverts
		}
		reverts = &unloggedReverts{count: count, versions: map[uint64][]uint64{}}
		for _, r := range s.UnloggedReverts() {
			reverts.versions[r.Path], reverts.last = append(reverts.versions[r.Path], r.Version), max(reverts.last, r.Version)
		}
		p.leader.unloggedReverts.Store(reverts)
		return reverts
	})
}

// refuseUnloggedRerun returns a [commit.Refusal] if the step from one tree to another undoes such a revert.
func (p *publication) refuseUnloggedRerun(ctx context.Context, before, after object.ID) error {
	if (p.Name != "" && p.shared == "") || p.FromStage.Name != "" {
		return nil
	}
	reverts := p.unloggedReverts()
	if _, retained := p.replica.root(reverts.last - 1); reverts.last == 0 || !retained {
		return nil
	}
	if err := p.takeDigest(ctx); err != nil {
		return err
	}
	var known state.Reverted // which checkNew refuses, and can say more of
	if p.Name == "" && p.digest != "" {
		known = p.findReverted()
	}
	nodes := commit.Retained(p.replica.store.Nodes())
	for c, err := range manifest.Diff(ctx, nodes, before, after) {
		if err != nil {
			return err
		}
		if c.New.Kind != manifest.File || filename.KindOf(c.Path) == filename.HashedIndex { // one deletion looks like any other
			continue
		}
		if p.wasUndone(ctx, known, c) {
			return nil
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

// undoes reports whether a change gives its path an unlogged version's file that a version took away. It can't tell once that has expired.
func (p *publication) undoes(ctx context.Context, version uint64, c manifest.Change) bool {
	taken, _ := p.findRetained(ctx, version-1, c.Path)
	left, _ := p.findRetained(ctx, version, c.Path)
	return taken.Same(c.New) && !left.Same(c.New) && taken.Stamp <= view(p.replica, (*state.State).UnloggedUntil)
}

// wasUndone reports whether a change may touch what has been reverted of an earlier request. A large revert's trees tell, if they are kept.
func (p *publication) wasUndone(ctx context.Context, reverted state.Reverted, c manifest.Change) bool {
	return reverted.Covers(c) || slices.ContainsFunc(reverted.Large, func(version uint64) bool {
		before, hasBefore := p.findRetained(ctx, version-1, c.Path)
		after, hasAfter := p.findRetained(ctx, version, c.Path)
		return !hasBefore || !hasAfter || !before.Same(after)
	})
}

func (p *publication) findRetained(ctx context.Context, version uint64, path string) (_ manifest.Entry, known bool) {
	root, retained := p.replica.root(version)
	if !retained {
		return manifest.Entry{}, false
	}
	entry, err := manifest.Tree{Nodes: p.replica.store.Nodes(), Root: root.Tree}.Find(ctx, path)
	return entry, err == nil
}
