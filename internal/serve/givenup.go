package serve

import (
	"slices"

	"github.com/harborline/slipway/internal/trust"
)

// givenUp reports whether a recovery that this server has followed went on without a version.
// It may be a thief's, and no takedown can name it.
func (s *Server) givenUp(version uint64) bool {
	state := s.Board.State()
	if trust.Epoch(version) >= trust.Epoch(state.Whole) {
		return false
	}
	signs := func(k trust.OnlineKey) bool { return k.First <= version && version <= k.Last }
	if !slices.ContainsFunc(state.Chain.Latest().Keys, signs) {
		return true
	}
	// A recovery doesn't narrow the range of a key that a rotation had already retired.
	found := s.bypassed.Load()
	if found == nil || found.whole != state.Whole {
		found = &bypassed{state.Whole, FindBypassed(s.Store.Versions())}
		s.bypassed.Store(found)
	}
	return found.versions[version]
}

// bypassed is the result of FindBypassed while one version is the newest.
type bypassed struct {
	whole    uint64
	versions map[uint64]bool
}

// FindBypassed returns the versions that lie between a recovered root and its parent. The roots are in order.
func FindBypassed(roots []trust.SignedRoot) map[uint64]bool {
	versions := map[uint64]bool{}
	for i, recovered := range roots {
		if i == 0 || trust.Epoch(recovered.Version) == trust.Epoch(roots[i-1].Version) || recovered.Parent.IsZero() {
			continue
		}
		for j := i - 1; j >= 0; j-- {
			sibling := roots[j].Parent == recovered.Parent
			afterParent := j > 0 && roots[j-1].ID() == recovered.Parent
			if sibling || afterParent {
				for _, root := range roots[j:i] {
					versions[root.Version] = true
				}
				break
			}
		}
	}
	return versions
}
