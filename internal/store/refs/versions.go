package refs

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strconv"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/trust"
)

// A version is a ref with a signed root. Readers ask for it by number, and are told whether one
// that is absent has expired.

// ErrNotHeld is a version that the list does not have and has not seen expire.
var ErrNotHeld = fail.As(fail.ErrUnavailable, "version not held")

func refOf(root trust.SignedRoot) Ref { return Numbered(Version, root.Version, root.Tree) }

func (l *List) loadVersions() error {
	if text := l.catalog.Get(expiredKey); text != nil {
		expired, err := strconv.ParseUint(string(text), 10, 64)
		if err != nil {
			return fmt.Errorf("the highest expired version: %w", err)
		}
		l.expired = expired
	}
	for name, note := range l.catalog.Under(versionPrefix) {
		root, err := trust.ParseRoot(note)
		if err != nil {
			return fmt.Errorf("version %q: %w", name, err)
		}
		l.versions = append(l.versions, root)
		l.insert(refOf(root))
	}
	slices.SortFunc(l.versions, func(a, b trust.SignedRoot) int { return cmp.Compare(a.Version, b.Version) })
	return nil
}

// find needs either lock.
func (l *List) find(version uint64) (int, bool) {
	return slices.BinarySearchFunc(l.versions, version, func(v trust.SignedRoot, n uint64) int { return cmp.Compare(v.Version, n) })
}

// AddVersions durably adds versions with distinct numbers, and returns those that are new. If it
// fails, none is added.
func (l *List) AddVersions(roots []trust.SignedRoot) (added []trust.SignedRoot, _ error) {
	l.editing.Lock()
	defer l.editing.Unlock()
	notes := map[string][]byte{}
	for _, root := range roots {
		i, exists := l.find(root.Version)
		if exists && l.versions[i].ID() != root.ID() {
			return nil, fail.As(fail.ErrCorrupt, "the store already has a different root with the number %d", root.Version)
		}
		if exists {
			continue
		}
		if _, err := trust.ParseRoot(root.Note); err != nil {
			return nil, err // it could not be read back
		}
		added = append(added, root)
		notes[refOf(root).key()] = root.Note
	}
	if err := l.save(notes); err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, root := range added {
		i, _ := l.find(root.Version)
		l.versions = slices.Insert(l.versions, i, root)
		l.insert(refOf(root))
	}
	return added, nil
}

// Expire durably ends versions. From then on they count as expired, and so does every lower
// version that is not in the list.
func (l *List) Expire(versions ...uint64) error {
	if len(versions) == 0 {
		return nil
	}
	l.editing.Lock()
	defer l.editing.Unlock()
	if highest := slices.Max(versions); highest > l.expired {
		if err := l.save(map[string][]byte{expiredKey: strconv.AppendUint(nil, highest, 10)}); err != nil {
			return err
		}
		l.mu.Lock()
		l.expired = highest
		l.mu.Unlock()
	}
	return l.removeVersions(versions)
}

// Drop durably ends versions, as if they had never been in the list.
func (l *List) Drop(versions ...uint64) error {
	l.editing.Lock()
	defer l.editing.Unlock()
	return l.removeVersions(versions)
}

// removeVersions needs editing.
func (l *List) removeVersions(versions []uint64) error {
	deletions := map[string][]byte{}
	for _, version := range versions {
		if i, exists := l.find(version); exists {
			deletions[refOf(l.versions[i]).key()] = nil
		}
	}
	if err := l.save(deletions); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, version := range versions {
		if i, exists := l.find(version); exists {
			l.delete(refOf(l.versions[i])) // in the same step, so that a collection which sees it in freeing can free it
			l.versions = slices.Delete(l.versions, i, i+1)
			l.freeing = append(l.freeing, version)
		}
	}
	return nil
}

// AcquireVersion returns a version's root, and holds its tree until release. It fails with
// [fail.ErrExpired] or [ErrNotHeld], or if whole is set and the tree is incomplete, with [fail.ErrUnavailable].
func (l *List) AcquireVersion(version uint64, whole bool) (root trust.SignedRoot, release func(), err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i, exists := l.find(version)
	switch {
	case !exists && version > 0 && version <= l.expired:
		return trust.SignedRoot{}, nil, fail.As(fail.ErrExpired, "version %d has expired", version)
	case !exists:
		return trust.SignedRoot{}, nil, fail.As(ErrNotHeld, "this server does not hold version %d", version)
	case whole && l.incomplete[l.versions[i].Tree]:
		return trust.SignedRoot{}, nil, fail.As(fail.ErrUnavailable, "the disk has lost part of it, so it is not offered until that has been fetched again")
	}
	return l.versions[i], l.hold(l.versions[i].Tree), nil
}

// Versions returns the versions' roots, oldest first.
func (l *List) Versions() []trust.SignedRoot {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.versions)
}

// VersionNumbers is Versions without the cost of copying the roots.
func (l *List) VersionNumbers() []uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	numbers := make([]uint64, len(l.versions))
	for i := range l.versions {
		numbers[i] = l.versions[i].Version
	}
	return numbers
}

// Newest returns the highest version, if there is one.
func (l *List) Newest() (trust.SignedRoot, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.versions) == 0 {
		return trust.SignedRoot{}, false
	}
	return l.versions[len(l.versions)-1], true
}

// maxSearched bounds the versions that NewestTree and OldestTree look at.
const maxSearched = 1024

// NewestTree returns the tree of the highest version that is suitable, or zero if none is near the top.
func (l *List) NewestTree(suitable func(object.ID) bool) object.ID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return firstTree(slices.Backward(l.versions[max(0, len(l.versions)-maxSearched):]), suitable)
}

// OldestTree is NewestTree from the other end.
func (l *List) OldestTree(suitable func(object.ID) bool) object.ID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return firstTree(slices.All(l.versions[:min(len(l.versions), maxSearched)]), suitable)
}

func firstTree(versions iter.Seq2[int, trust.SignedRoot], suitable func(object.ID) bool) object.ID {
	for _, v := range versions {
		if suitable(v.Tree) {
			return v.Tree
		}
	}
	return object.ID{}
}

// Before returns the version that is so many places below another in the list, if there is one.
func (l *List) Before(version uint64, places int) (trust.SignedRoot, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i, exists := l.find(version)
	if !exists || i < places {
		return trust.SignedRoot{}, false
	}
	return l.versions[i-places], true
}

// Kept describes the versions that take space on the disk.
type Kept struct {
	Oldest uint64 // 0 if there are none
	Count  int
	// Freeing is how many of them have expired, and can't be read, but have yet to be collected.
	Freeing int
}

// Kept counts a version from its commit until the collection that follows its expiry has ended.
func (l *List) Kept() Kept {
	l.mu.Lock()
	defer l.mu.Unlock()
	kept := Kept{Count: len(l.versions) + len(l.freeing), Freeing: len(l.freeing)}
	numbers := slices.Clone(l.freeing)
	if len(l.versions) > 0 {
		numbers = append(numbers, l.versions[0].Version)
	}
	if len(numbers) > 0 {
		kept.Oldest = slices.Min(numbers)
	}
	return kept
}

// BeginFreeing starts a collection. After done, the versions that had ended by now are no longer
// kept. Collections must not overlap.
func (l *List) BeginFreeing() (done func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	covered := len(l.freeing)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.freeing = slices.Delete(l.freeing, 0, covered)
	}
}
