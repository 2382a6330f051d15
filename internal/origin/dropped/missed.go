package dropped

import (
	"context"
	"path/filepath"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/missed"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store"
)

// Missed are the versions in a server's store that a recovery lacks, up to the last of one epoch.
type Missed struct {
	History
	store *store.Store
	kept  uint64 // the last version before them
}

// FindMissed returns those up to head, if the recovered history lacks any of that.
func FindMissed(s *store.Store, recovered missed.History, head trust.SignedRoot) (m Missed, found bool) {
	if recovered.HasAllOf(head.Version, head.ID()) {
		return m, false
	}
	first, _ := heldRoot(s, missed.FirstOf(trust.Epoch(head.Version)+1))
	content, _ := state.RecoveredFrom(first.Root)
	if content == head.Version && first.Tree == head.Tree {
		return m, false
	}
	kept, pruned := recovered.LastKept(head.Version)
	if kept == head.Version && !recovered.LedToHead(kept, head.ID()) {
		kept, pruned = recovered.LastKept(kept - 1)
	}
	m = Missed{History: History{Head: head}, store: s, kept: kept}
	base, held := heldRoot(s, kept)
	switch newest, _ := s.Newest(); {
	case held && !pruned && recovered.LedToHead(kept, base.ID()):
		m.Base, m.Exact = base, true
	case content != 0 && content == kept:
		m.Base, m.Exact = first, true
	case trust.Epoch(newest.Version) > trust.Epoch(head.Version):
		m.Base = newest
	} // or else the tar has the whole tree
	return m, true
}

func heldRoot(s *store.Store, version uint64) (_ trust.SignedRoot, held bool) {
	if roots := s.VersionsBefore(version+1, 1); len(roots) > 0 && roots[0].Version == version {
		return roots[0], true
	}
	return trust.SignedRoot{}, false
}

// Needs reports whether a version is one of them, or their base.
func (m Missed) Needs(version uint64) bool {
	return version == m.Base.Version || version == m.Head.Version || m.precedesHead(version)
}

func (m Missed) precedesHead(version uint64) bool {
	return m.kept < version && version < m.Head.Version
}

// File returns the name of their tar in a data folder.
func (m Missed) File(dir string) string { return filepath.Join(dir, m.FileName()) }

// Rescue writes that tar, with all that is sound, if it takes no more than half of the room that is left.
// It returns how many files and folders were damaged.
func (m Missed) Rescue(ctx context.Context, dir string, orders []trust.Order) (skipped int, _ error) {
	from := Source{Objects: m.store, Nodes: m.store.Nodes(), TakenDown: takedown.Of(orders).Covers, SkipDamaged: true}
	for _, version := range slices.Backward(m.store.VersionNumbers()) {
		if !m.Needs(version) {
			continue
		}
		root, release, err := m.store.Acquire(version)
		if err != nil {
			return 0, err
		}
		defer release()
		if m.precedesHead(version) {
			from.Earlier = append(from.Earlier, root.Tree)
		}
	}
	RemoveUnfinished(dir)
	size, err := m.Size(ctx, from)
	if err != nil {
		return 0, err
	}
	if 2*size > m.store.Room() {
		return 0, fail.As(store.ErrFull, "that needs %v free, on the disk and under any disk limit", units.Bytes(2*size))
	}
	return m.Save(ctx, from, m.File(dir))
}
