package store

import (
	"fmt"
	"math"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store/refs"
)

// cachedVersions is how many versions back the node cache keeps what has been
// replaced. Nearly all reads and comparisons are of those.
const cachedVersions = 32

// Commit adds a version: it seals the tree, syncs it, and then records the root
// durably. Versions may come in any order, and the same one again.
func (s *Store) Commit(root trust.SignedRoot) error {
	return wrapStep(fmt.Sprint("commit version ", root.Version), s.CommitAll([]trust.SignedRoot{root}))
}

// CommitAll is Commit for versions with distinct numbers, at the cost of one.
// If it fails, none is added.
func (s *Store) CommitAll(roots []trust.SignedRoot) error {
	var trees []object.ID
	for _, root := range roots {
		trees = append(trees, root.Tree)
	}
	return s.keep(trees, func() error {
		for _, tree := range trees { // their roots are signed, whether or not the catalog takes them
			s.Disclose(tree)
		}
		s.startWalk() // while the catalog syncs
		added, err := s.refs.AddVersions(roots)
		for _, root := range added {
			s.ageNodeCache(root.Version)
		}
		return err
	})
}

// ageNodeCache forgets the nodes that a new version has put more than cachedVersions back.
func (s *Store) ageNodeCache(version uint64) {
	next, _ := s.refs.Before(version, cachedVersions)
	if aged, ok := s.refs.Before(next.Number(), 1); ok {
		s.background.Go(func() { s.nodes.ForgetReplaced(aged.Tree, next.Tree) })
	}
}

// Expire durably ends versions, at the cost of one. What only they used is freed as
// soon as their readers are gone. From then on they count as expired, and so does
// every lower version that the store does not hold.
func (s *Store) Expire(versions ...uint64) error { return s.endVersions(s.refs.Expire, versions) }

// Drop is Expire for versions whose retention has not ended. The store then answers
// as if it had never held them.
func (s *Store) Drop(versions ...uint64) error { return s.endVersions(s.refs.Drop, versions) }

func (s *Store) endVersions(end func(...uint64) error, versions []uint64) error {
	if len(versions) == 0 {
		return nil
	}
	if err := s.change(func() error { return end(versions...) }); err != nil {
		return err
	}
	if s.refs.Kept().Freeing > 0 {
		s.wakeMaintenance()
		signal(s.urgent)
	}
	return nil
}

// Acquire returns a version's root and keeps its content, even through expiry,
// until release. It fails with [fail.ErrExpired] or [ErrNotHeld].
func (s *Store) Acquire(version uint64) (root trust.SignedRoot, release func(), err error) {
	return s.refs.AcquireVersion(version, false)
}

// AcquireWhole is Acquire for a version that is to be offered to readers. One
// that is [Store.Incomplete] is [fail.ErrUnavailable] until it has been repaired.
func (s *Store) AcquireWhole(version uint64) (root trust.SignedRoot, release func(), err error) {
	return s.refs.AcquireVersion(version, true)
}

// Versions returns the retained versions, oldest first. There may be very many, and it parses each.
func (s *Store) Versions() []trust.SignedRoot {
	roots := s.VersionsBefore(math.MaxUint64, math.MaxInt)
	slices.Reverse(roots)
	return roots
}

// VersionsBefore returns up to so many of the retained versions below a number, newest first.
func (s *Store) VersionsBefore(number uint64, limit int) []trust.SignedRoot {
	return s.refs.VersionsBefore(number, limit)
}

// VersionNumbers is Versions without the cost of parsing the roots.
func (s *Store) VersionNumbers() []uint64 { return s.refs.VersionNumbers() }

// Newest returns the highest retained version, if there is one.
func (s *Store) Newest() (trust.SignedRoot, bool) { return s.refs.Newest() }

// Incomplete returns the versions among [Store.IncompleteRefs], oldest first.
func (s *Store) Incomplete() (versions []uint64) {
	for _, ref := range slices.Backward(s.refs.Incomplete()) {
		if ref.Kind == refs.Version {
			versions = append(versions, ref.Number())
		}
	}
	return versions
}

// Kept describes the versions that take space on the disk.
type Kept = refs.Kept

// Kept counts a version from its commit until the collection that follows its expiry has ended.
func (s *Store) Kept() Kept { return s.refs.Kept() }
