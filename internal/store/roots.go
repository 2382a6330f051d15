package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/trust"
)

// The catalog's keys.
const (
	versionPrefix = "version/" // the signed root
	pinPrefix     = "pin/"     // the tree, in hex
	leasePrefix   = "lease/"   // the epoch in which it began
	metaPrefix    = "meta/"
	expiredKey    = "expired" // the highest version ever expired
)

// roots is what keeps trees alive. Its lock may be taken inside [Store.mu], and
// is never held across I/O.
type roots struct {
	sync.Mutex
	versions []trust.SignedRoot // in order
	expired  uint64
	freeing  []uint64 // expired versions that no collection has yet dealt with, in order of expiry
	pins     map[string]object.ID
	holds    map[object.ID]int  // versions, pins, readers and commits under way, by tree
	lacking  map[object.ID]bool // held trees that were found to have lost objects
}

func (r *roots) find(version uint64) (int, bool) {
	return slices.BinarySearchFunc(r.versions, version, func(v trust.SignedRoot, n uint64) int { return cmp.Compare(v.Version, n) })
}

func (r *roots) count() int {
	r.Lock()
	defer r.Unlock()
	return len(r.versions)
}

func (r *roots) isHeld(tree object.ID) bool {
	r.Lock()
	defer r.Unlock()
	return r.holds[tree] > 0
}

func (r *roots) setLacking(tree object.ID, lacking bool) {
	r.Lock()
	defer r.Unlock()
	if lacking && r.holds[tree] > 0 {
		r.lacking[tree] = true
	} else {
		delete(r.lacking, tree)
	}
}

func (s *Store) loadRoots() error {
	r := &s.roots
	r.pins = map[string]object.ID{}
	r.holds = map[object.ID]int{}
	s.leases = map[string]uint32{}
	r.lacking = map[object.ID]bool{}
	var err error
	if text := s.catalog.Get(expiredKey); text != nil {
		r.expired, err = strconv.ParseUint(string(text), 10, 64)
	}
	for _, note := range s.catalog.Under(versionPrefix) {
		root, parseErr := trust.ParseRoot(note)
		r.versions = append(r.versions, root)
		err = errors.Join(err, parseErr)
		r.holds[root.Tree]++
	}
	slices.SortFunc(r.versions, func(a, b trust.SignedRoot) int { return cmp.Compare(a.Version, b.Version) })
	for name, text := range s.catalog.Under(pinPrefix) {
		tree, parseErr := object.ParseID(string(text))
		r.pins[name] = tree
		err = errors.Join(err, parseErr)
		r.holds[tree]++
	}
	for name, text := range s.catalog.Under(leasePrefix) {
		epoch, parseErr := strconv.ParseUint(string(text), 10, 32)
		s.leases[name] = uint32(epoch)
		err = errors.Join(err, parseErr)
		s.epoch.Store(max(s.epoch.Load(), uint32(epoch)))
	}
	return wrapStep("read the catalog", err)
}

// writeCatalog writes a key of the catalog, with Set or SetLazily.
func (s *Store) writeCatalog(set func(string, []byte) error, key string, value []byte) error {
	return wrapStep("write the catalog", s.withReserve(func() error { return set(key, value) }))
}

// writeCatalogAll durably writes keys of the catalog.
func (s *Store) writeCatalogAll(values map[string][]byte) error {
	if len(values) == 0 {
		return nil
	}
	return wrapStep("write the catalog", s.withReserve(func() error { return s.catalog.SetAll(values) }))
}

// hold keeps trees until release, and makes them whole, counted and durable.
func (s *Store) hold(trees []object.ID) (release func(), err error) {
	s.roots.Lock()
	for _, tree := range trees {
		s.roots.holds[tree]++
	}
	s.roots.Unlock()
	release = func() {
		for _, tree := range trees {
			s.unhold(tree)
		}
	}
	for _, tree := range trees {
		if err := s.count(context.Background(), tree); err != nil {
			return release, err
		}
	}
	s.unsyncedBytes.Store(0)
	return release, s.syncPacks()
}

func (s *Store) unhold(tree object.ID) {
	s.roots.Lock()
	defer s.roots.Unlock()
	s.unholdLocked(tree)
}

func (s *Store) unholdLocked(tree object.ID) {
	s.roots.holds[tree]--
	if s.roots.holds[tree] == 0 {
		delete(s.roots.holds, tree)
		delete(s.roots.lacking, tree)
		s.wakeMaintenance()
	}
}

// count seals a held tree and gives its root the one reference that it gets for
// being held.
func (s *Store) count(ctx context.Context, tree object.ID) error {
	if err := s.seal(ctx, tree); err != nil || tree.IsZero() {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.counted[tree] {
		found, err := s.index.Get(tree)
		if err != nil {
			return err
		}
		if !found.Sealed {
			return &MissingError{[]object.ID{tree}} // freed since it was sealed
		}
		s.addRef(found.Item)
		s.counted[tree] = true
	}
	s.roots.setLacking(tree, false)
	return nil
}

// Commit adds a version: it seals the tree, syncs it, and then records the root
// durably. Versions may come in any order, and the same one again.
func (s *Store) Commit(root trust.SignedRoot) error {
	return wrapStep(fmt.Sprint("commit version ", root.Version), s.CommitAll([]trust.SignedRoot{root}))
}

// CommitAll is Commit for versions with distinct numbers, at the cost of one.
// If it fails, none is added.
func (s *Store) CommitAll(roots []trust.SignedRoot) error {
	if err := s.beginChange(); err != nil {
		return err
	}
	defer s.endChange()
	var trees []object.ID
	for _, root := range roots {
		trees = append(trees, root.Tree)
	}
	release, err := s.hold(trees)
	defer release()
	if err != nil {
		return err
	}
	return s.addVersions(roots)
}

func (s *Store) addVersions(roots []trust.SignedRoot) error {
	s.editing.Lock()
	defer s.editing.Unlock()
	r := &s.roots
	var added []trust.SignedRoot
	notes := map[string][]byte{}
	for _, root := range roots {
		i, exists := r.find(root.Version) // versions change only under editing
		if exists && r.versions[i].ID() != root.ID() {
			return fail.As(fail.ErrCorrupt, "the store already has a different root with the number %d", root.Version)
		}
		if exists {
			continue
		}
		if _, err := trust.ParseRoot(root.Note); err != nil {
			return err // it could not be read back
		}
		added = append(added, root)
		notes[versionKey(root.Version)] = root.Note
	}
	if err := s.writeCatalogAll(notes); err != nil {
		return err
	}
	r.Lock()
	defer r.Unlock()
	for _, root := range added {
		i, _ := r.find(root.Version)
		r.versions = slices.Insert(r.versions, i, root)
		r.holds[root.Tree]++
		if i > cachedVersions {
			aged := r.versions[i-cachedVersions-1].Tree
			next := r.versions[i-cachedVersions].Tree
			s.background.Go(func() { s.nodes.ForgetReplaced(aged, next) })
		}
	}
	return nil
}

// cachedVersions is how many versions back the node cache keeps what has been
// replaced. Nearly all reads and comparisons are of those.
const cachedVersions = 32

func versionKey(version uint64) string { return versionPrefix + strconv.FormatUint(version, 10) }

// Expire durably ends versions, at the cost of one. What only they used is freed as
// soon as their readers are gone. From then on they count as expired, and so does
// every lower version that the store does not hold.
func (s *Store) Expire(versions ...uint64) error {
	if len(versions) == 0 {
		return nil
	}
	return s.edit(func() error {
		r := &s.roots
		if highest := slices.Max(versions); highest > r.expired {
			if err := s.writeCatalog(s.catalog.Set, expiredKey, strconv.AppendUint(nil, highest, 10)); err != nil {
				return err
			}
			r.Lock()
			r.expired = highest
			r.Unlock()
		}
		return s.removeVersions(versions)
	})
}

// Drop is Expire for versions whose retention has not ended. The store then answers
// as if it had never held them.
func (s *Store) Drop(versions ...uint64) error {
	return s.edit(func() error { return s.removeVersions(versions) })
}

// removeVersions takes versions out of the catalog. The caller holds editing.
func (s *Store) removeVersions(versions []uint64) error {
	r := &s.roots
	deletions := map[string][]byte{}
	for _, version := range versions {
		if _, exists := r.find(version); exists {
			deletions[versionKey(version)] = nil
		}
	}
	if err := s.writeCatalogAll(deletions); err != nil || len(deletions) == 0 {
		return err
	}
	r.Lock()
	for _, version := range versions {
		if i, exists := r.find(version); exists {
			s.unholdLocked(r.versions[i].Tree) // in the same step, so that a collection which sees it listed can free it
			r.versions = slices.Delete(r.versions, i, i+1)
			r.freeing = append(r.freeing, version)
		}
	}
	r.Unlock()
	s.wakeMaintenance()
	signal(s.urgent)
	return nil
}

// Acquire returns a version's root and keeps its content, even through expiry,
// until release. It fails with [fail.ErrExpired] or [ErrNotHeld].
func (s *Store) Acquire(version uint64) (root trust.SignedRoot, release func(), err error) {
	return s.acquire(version, false)
}

// AcquireWhole is Acquire for a version that is to be offered to readers. One
// that is [Store.Incomplete] is [fail.ErrUnavailable] until it has been repaired.
func (s *Store) AcquireWhole(version uint64) (root trust.SignedRoot, release func(), err error) {
	return s.acquire(version, true)
}

func (s *Store) acquire(version uint64, whole bool) (root trust.SignedRoot, release func(), err error) {
	r := &s.roots
	r.Lock()
	defer r.Unlock()
	i, exists := r.find(version)
	switch {
	case !exists && version > 0 && version <= r.expired:
		return trust.SignedRoot{}, nil, fail.As(fail.ErrExpired, "version %d has expired", version)
	case !exists:
		return trust.SignedRoot{}, nil, fail.As(ErrNotHeld, "this server does not hold version %d", version)
	case whole && r.lacking[r.versions[i].Tree]:
		return trust.SignedRoot{}, nil, fail.As(fail.ErrUnavailable, "the disk has lost part of it, so it is not offered until that has been fetched again")
	}
	tree := r.versions[i].Tree
	once := new(sync.Once)
	r.holds[tree]++
	return r.versions[i], func() { once.Do(func() { s.unhold(tree) }) }, nil
}

// Versions returns the retained versions, oldest first.
func (s *Store) Versions() []trust.SignedRoot {
	s.roots.Lock()
	defer s.roots.Unlock()
	return slices.Clone(s.roots.versions)
}

// VersionNumbers is Versions without the cost of copying the roots.
func (s *Store) VersionNumbers() []uint64 {
	r := &s.roots
	r.Lock()
	defer r.Unlock()
	numbers := make([]uint64, len(r.versions))
	for i := range r.versions {
		numbers[i] = r.versions[i].Version
	}
	return numbers
}

// Kept describes the versions that take space on the disk.
type Kept struct {
	Oldest uint64 // 0 if there are none
	Count  int
	// Freeing is how many of them have expired, and can't be read, but have yet to be collected.
	Freeing int
}

// Kept counts a version from its commit until the collection that follows its expiry has ended.
func (s *Store) Kept() Kept {
	r := &s.roots
	r.Lock()
	defer r.Unlock()
	kept := Kept{Count: len(r.versions) + len(r.freeing), Freeing: len(r.freeing)}
	numbers := slices.Clone(r.freeing)
	if len(r.versions) > 0 {
		numbers = append(numbers, r.versions[0].Version)
	}
	if len(numbers) > 0 {
		kept.Oldest = slices.Min(numbers)
	}
	return kept
}

// beginFreeing starts a collection. After done, the versions that had expired by now are no longer
// kept. The caller holds [Store.collecting] throughout.
func (r *roots) beginFreeing() (done func()) {
	r.Lock()
	defer r.Unlock()
	covered := len(r.freeing)
	return func() {
		r.Lock()
		defer r.Unlock()
		r.freeing = slices.Delete(r.freeing, 0, covered)
	}
}

// Newest returns the highest retained version, if there is one.
func (s *Store) Newest() (trust.SignedRoot, bool) {
	r := &s.roots
	r.Lock()
	defer r.Unlock()
	if len(r.versions) == 0 {
		return trust.SignedRoot{}, false
	}
	return r.versions[len(r.versions)-1], true
}
