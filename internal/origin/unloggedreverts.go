package origin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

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
// Where that can't be told, the first change of a reverted path is refused.

// unloggedReverts are [state.State.UnloggedReverts] as of a count of reverted paths.
type unloggedReverts struct {
	count uint64
	// versions made them, by [checkpoint.ShortHash] of a path.
	versions map[uint64][]uint64
	last     uint64
	// keptAt is the latest [state.State.KeptAt] of those.
	keptAt int64
	// undid caches [publication.undidUnlogged].
	undid sync.Map
}

func (p *publication) unloggedReverts() *unloggedReverts {
	recorded := p.recordedReverts()
	return view(p.replica, func(s *state.State) *unloggedReverts {
		reverts, count := p.leader.unloggedReverts.Load(), s.Checkpoint().RevertedCount()
		if reverts != nil && reverts.count == count {
			return reverts
		}
		reverts = &unloggedReverts{count: count, versions: map[uint64][]uint64{}}
		for _, r := range s.UnloggedReverts(recorded) {
			reverts.versions[r.Path], reverts.last = append(reverts.versions[r.Path], r.Version), max(reverts.last, r.Version)
			reverts.keptAt = max(reverts.keptAt, s.KeptAt(r.Version))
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
	if _, retained := p.replica.root(reverts.last - 1); reverts.last == 0 || (!retained && !state.InLateWindow(reverts.keptAt, time.Unix(p.now(), 0))) {
		return nil
	}
	if err := p.takeDigest(ctx); err != nil {
		return err
	}
	var known state.Reverted // which checkNew refuses, and can say more of
	if p.Name == "" && p.digest != "" {
		known = p.findReverted()
	}
	var deletion error
	mends := false // as the next version of a package does, which deletes the same old one
	for c, err := range manifest.Diff(ctx, commit.Retained(p.replica.store.Nodes()), before, after) {
		if err != nil {
			return err
		}
		deletes := c.New.Kind == manifest.Absent
		if c.New.Kind == manifest.Dir || (deletes && c.Old.Kind == manifest.Dir) || filename.KindOf(c.Path) == filename.HashedIndex {
			continue
		}
		if p.wasUndone(ctx, known, c) {
			return nil
		}
		mends = mends || (p.shared == "" && c.Old.Kind == manifest.Absent && !aLog.MatchString(c.Path))
		version := p.findUndone(ctx, reverts, c)
		if version == 0 {
			continue
		}
		refusal := commit.Refusal{Err: fail.As(fail.ErrUsage, "nothing was published: this would undo the revert of %q in version %d, and a recovery has lost whose change that was; "+
			"if you mean that, give --allow-undo", c.Path, version)}
		if !deletes {
			return refusal
		}
		deletion = cmp.Or[error](deletion, refusal)
	}
	if mends {
		return nil
	}
	return deletion
}

// findUndone returns a revert whose work a change may undo, or 0.
func (p *publication) findUndone(ctx context.Context, reverts *unloggedReverts, c manifest.Change) uint64 {
	for _, listed := range []uint64{checkpoint.ShortHash(c.Path), checkpoint.AnyPath} {
		for _, version := range reverts.versions[listed] {
			if p.undoes(ctx, reverts, version, listed != checkpoint.AnyPath, c) {
				return version
			}
		}
	}
	return 0
}

// undoes reports whether a change may repeat an unlogged one that a version reverted. A large revert's paths aren't listed.
func (p *publication) undoes(ctx context.Context, reverts *unloggedReverts, version uint64, listed bool, c manifest.Change) bool {
	taken, known := p.findRetained(ctx, version-1, c.Path)
	if !known {
		return listed && p.isFirstChange(ctx, version, c) && p.mayHaveLeft(version, c.Old)
	}
	left, known := p.findRetained(ctx, version, c.Path)
	switch {
	case known && left.Same(taken):
		return false
	case taken.Kind == manifest.Absent:
		if !p.undidUnlogged(ctx, reverts, version) {
			return false
		}
	case taken.Stamp > view(p.replica, (*state.State).UnloggedUntil):
		return false
	case taken.Same(c.New):
		return true
	}
	mayBeRebuilt := p.shared != "" // in which case only its id would have told it from a mended file
	return (listed || known) && (taken.Same(c.New) || mayBeRebuilt) && p.isFirstChange(ctx, version, c)
}

// mayHaveLeft reports whether a recovery has lately kept an unlogged revert, and an entry may be no newer than that revert.
func (p *publication) mayHaveLeft(version uint64, entry manifest.Entry) bool {
	now := time.Unix(p.now(), 0)
	return view(p.replica, func(s *state.State) bool {
		if !state.InLateWindow(s.KeptAt(version), now) {
			return false
		}
		if root, retained := s.Root(version); retained {
			return entry.Stamp <= root.Stamp
		}
		// A stamp is near its version's date, or else a second past its parent's.
		const near = 2
		for back := range version {
			date, dated := s.Checkpoint().Date(version - back)
			if !dated || entry.Stamp <= date.Unix+date.Slack+near+int64(back) {
				return dated
			}
		}
		return false
	})
}

// undidUnlogged reports whether a revert reached back to before the log began again. A deletion leaves no stamp to tell that by.
func (p *publication) undidUnlogged(ctx context.Context, reverts *unloggedReverts, version uint64) bool {
	end := view(p.replica, (*state.State).UnloggedEnd)
	if version <= end {
		return true
	}
	if undid, known := reverts.undid.Load(version); known {
		return undid == true
	}
	act, _ := p.findRecorded(ctx, version)
	if act == nil { // the log can't say
		return true
	}
	var how string
	var number uint64
	_, _ = fmt.Sscan(act.Subject, &how, &number) // or it is 0
	undid := number < end || (number == end && how == "of")
	reverts.undid.Store(version, undid)
	return undid
}

// isFirstChange reports whether a change finds its path as a version left it, as far as is known. No rewriting of an index counts, since all publishers need that.
func (p *publication) isFirstChange(ctx context.Context, version uint64, c manifest.Change) bool {
	version = view(p.replica, func(s *state.State) uint64 { return s.RetainedFrom(version) })
	left, known := p.findRetained(ctx, version, c.Path)
	return known && left.Same(c.Old) && (c.New.Kind == manifest.Absent || !mayBeByProduct(c.Path) && !p.isPacmans(ctx, version, c.Path))
}

// isPacmans reports whether a file such as core.db, or its signature, has repo-add's archive beside it.
func (p *publication) isPacmans(ctx context.Context, version uint64, file string) bool {
	_, may := filename.UnlessPacmans(file)
	return may && slices.ContainsFunc([]string{"", ".gz", ".zst", ".xz", ".bz2"}, func(compression string) bool {
		archive, _ := p.findRetained(ctx, version, strings.TrimSuffix(file, ".sig")+".tar"+compression)
		return archive.Kind != manifest.Absent
	})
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
