package refs

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// A version is a ref with a signed root. Readers ask for it by number, and are told whether one
// that is absent has expired.

// ErrNotHeld is a version that the list does not have and has not seen expire.
var ErrNotHeld = fail.As(fail.ErrUnavailable, "version not held")

// A version takes 40 bytes here, and about 60 among the holds.
type version struct {
	number uint64
	tree   object.ID
}

func (v version) ref() Ref { return Numbered(Version, v.number, v.tree) }

func versionKey(number uint64) string { return version{number: number}.ref().key() }

// cachedRoots is how many roots are kept parsed.
const cachedRoots = 256

// root returns a version's root, unless it is not in the list, or has just left the catalog. It needs mu.
func (l *List) root(number uint64) (trust.SignedRoot, bool) {
	if number == l.newest.Version {
		return l.newest, number > 0
	}
	if root, ok := l.roots.Get(number); ok {
		return root, true
	}
	if _, exists := l.find(number); !exists {
		return trust.SignedRoot{}, false
	}
	root, err := trust.ParseRoot(bytes.Clone(l.catalog.Get(versionKey(number))))
	if err != nil {
		return trust.SignedRoot{}, false
	}
	l.roots.Add(number, root)
	return root, true
}

// findNewest follows each change to the versions. It needs both locks.
func (l *List) findNewest() {
	var number uint64
	if len(l.versions) > 0 {
		number = l.versions[len(l.versions)-1].number
	}
	l.newest, _ = l.root(number)
}

func (l *List) loadVersions() error {
	if text := l.catalog.Get(expiredKey); text != nil {
		expired, err := strconv.ParseUint(string(text), 10, 64)
		if err != nil {
			return fmt.Errorf("the highest expired version: %w", err)
		}
		l.expired = expired
	}
	for name, note := range l.catalog.Under(versionPrefix) {
		number, numberErr := strconv.ParseUint(name, 10, 64)
		tree, treeErr := trust.TreeOfRoot(note)
		if err := errors.Join(numberErr, treeErr); err != nil {
			return fmt.Errorf("version %q: %w", name, err)
		}
		l.versions = append(l.versions, version{number, tree})
		l.holds[tree]++
	}
	slices.SortFunc(l.versions, func(a, b version) int { return cmp.Compare(a.number, b.number) })
	l.findNewest()
	return nil
}

// find needs either lock.
func (l *List) find(number uint64) (int, bool) {
	return slices.BinarySearchFunc(l.versions, number, func(v version, n uint64) int { return cmp.Compare(v.number, n) })
}

// AddVersions durably adds versions with distinct numbers, and returns those that are new. If it
// fails, none is added.
func (l *List) AddVersions(roots []trust.SignedRoot) (added []trust.SignedRoot, _ error) {
	l.editing.Lock()
	defer l.editing.Unlock()
	notes := map[string][]byte{}
	for _, root := range roots {
		known, exists := l.Root(root.Version)
		if exists && known.ID() != root.ID() {
			return nil, fail.As(fail.ErrCorrupt, "the store already has a different root with the number %d", root.Version)
		}
		if exists {
			continue
		}
		if _, err := trust.ParseRoot(root.Note); err != nil {
			return nil, err // it could not be read back
		}
		added = append(added, root)
		notes[versionKey(root.Version)] = root.Note
	}
	if err := l.save(notes); err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, root := range added {
		i, _ := l.find(root.Version)
		l.versions = slices.Insert(l.versions, i, version{root.Version, root.Tree})
		l.roots.Add(root.Version, root)
		l.holds[root.Tree]++
	}
	l.findNewest()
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
		if _, exists := l.find(version); exists {
			deletions[versionKey(version)] = nil
		}
	}
	if err := l.save(deletions); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	ended := slices.Sorted(slices.Values(versions))
	l.versions = slices.DeleteFunc(l.versions, func(v version) bool {
		_, found := slices.BinarySearch(ended, v.number)
		if found {
			l.unhold(v.tree) // in the same step, so that a collection which sees it in freeing can free it
			l.roots.Remove(v.number)
			l.freeing = append(l.freeing, v.number)
		}
		return found
	})
	l.findNewest()
	return nil
}

// AcquireVersion returns a version's root, and holds its tree until release. It fails with
// [fail.ErrExpired] or [ErrNotHeld], or if whole is set and the tree is incomplete, with [fail.ErrUnavailable].
func (l *List) AcquireVersion(version uint64, whole bool) (root trust.SignedRoot, release func(), err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	root, exists := l.root(version)
	switch {
	case !exists && version > 0 && version <= l.expired:
		return trust.SignedRoot{}, nil, fail.As(fail.ErrExpired, "version %d has expired", version)
	case !exists:
		return trust.SignedRoot{}, nil, fail.As(ErrNotHeld, "this server does not hold version %d", version)
	case whole && l.incomplete[root.Tree]:
		return trust.SignedRoot{}, nil, fail.As(fail.ErrUnavailable, "the disk has lost part of it, so it is not offered until that has been fetched again")
	}
	return root, l.holdForReader(root.Tree), nil
}

// Root returns a version's root, if it is in the list.
func (l *List) Root(number uint64) (trust.SignedRoot, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.root(number)
}

// VersionsBefore returns the roots of up to so many versions below a number, newest first.
func (l *List) VersionsBefore(number uint64, limit int) (roots []trust.SignedRoot) {
	for len(roots) < limit {
		ref, ok := l.Before(number, 1)
		if !ok {
			break
		}
		number = ref.Number()
		if root, ok := l.Root(number); ok {
			roots = append(roots, root)
		}
	}
	return roots
}

// VersionNumbers is Versions without the cost of parsing the roots.
func (l *List) VersionNumbers() []uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	numbers := make([]uint64, len(l.versions))
	for i := range l.versions {
		numbers[i] = l.versions[i].number
	}
	return numbers
}

// Newest returns the highest version, if there is one.
func (l *List) Newest() (trust.SignedRoot, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.newest, len(l.versions) > 0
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

func firstTree(versions iter.Seq2[int, version], suitable func(object.ID) bool) object.ID {
	for _, v := range versions {
		if suitable(v.tree) {
			return v.tree
		}
	}
	return object.ID{}
}

// Before returns the version that is so many places below a number, if there is one.
func (l *List) Before(number uint64, places int) (Ref, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i, _ := l.find(number)
	if i < places {
		return Ref{}, false
	}
	return l.versions[i-places].ref(), true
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
		numbers = append(numbers, l.versions[0].number)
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

// HasHadTree reports whether the list has a ref, or has seen a version expire.
func (l *List) HasHadTree() bool {
	l.mu.Lock()
	expired := l.expired
	l.mu.Unlock()
	return expired > 0 || l.HeldCount() > 0
}
