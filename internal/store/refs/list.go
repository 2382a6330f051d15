package refs

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// Catalog is the durable map in which a list is saved. An empty value deletes a key.
type Catalog interface {
	Get(key string) []byte
	// Under yields the keys that have a prefix, without it.
	Under(prefix string) iter.Seq2[string, []byte]
	// SetAll is durable when it returns.
	SetAll(values map[string][]byte) error
	// SetLazily may be undone by a power cut.
	SetLazily(key string, value []byte) error
}

// A List has a store's refs, and counts the holds on each tree. It is safe for concurrent use.
//
// It keeps two invariants:
//
//   - A ref enters or leaves the list only after the catalog has taken that change.
//   - A tree is held exactly while a ref names it or a caller has yet to release it.
//
// It knows nothing of objects: the caller makes a tree whole and durable before it adds a ref.
type List struct {
	catalog  Catalog
	released func()

	editing sync.Mutex // orders changes, and is held while the catalog is written

	// mu is never held across I/O. The next four fields change under both locks.
	mu       sync.Mutex
	refs     map[string]Ref   // by key, but for versions
	versions []version        // in order; their roots stay in the catalog
	newest   trust.SignedRoot // of the last
	expired  uint64           // the highest version ever expired

	roots      *simplelru.LRU[uint64, trust.SignedRoot] // of versions in the list
	freeing    []uint64                                 // ended versions that no collection has yet dealt with, in that order
	holds      map[object.ID]int                        // refs, readers and commits under way, by tree
	readers    map[object.ID]int                        // those of the holds that may outlast their ref
	endings    int                                      // how often a tree has stopped being wanted
	unheld     map[object.ID]bool                       // trees that have lost their last hold since TakeReleased
	incomplete map[object.ID]bool                       // held trees that were found to have lost objects
}

// Load reads the list in a catalog. released is called whenever a tree loses its last hold, and
// must neither block nor use the list.
func Load(catalog Catalog, released func()) (*List, error) {
	l := &List{catalog: catalog, released: released, refs: map[string]Ref{}, holds: map[object.ID]int{}, readers: map[object.ID]int{}, unheld: map[object.ID]bool{}, incomplete: map[object.ID]bool{}}
	l.roots, _ = simplelru.NewLRU[uint64, trust.SignedRoot](cachedRoots, nil) // fails only for a size below 1
	if err := l.loadVersions(); err != nil {
		return nil, err
	}
	for name, text := range catalog.Under(pinPrefix) {
		tree, err := object.ParseID(string(text))
		if err != nil {
			return nil, fmt.Errorf("ref %q: %w", name, err)
		}
		l.insert(parsePin(name, tree))
	}
	return l, nil
}

// All returns the refs of some kinds, or with none given of every kind. The highest priority
// comes first, and within it the highest number.
func (l *List) All(only ...Kind) []Ref {
	var all []Ref
	l.mu.Lock()
	for _, ref := range l.refs {
		if len(only) == 0 || slices.Contains(only, ref.Kind) {
			all = append(all, ref)
		}
	}
	if len(only) == 0 || slices.Contains(only, Version) {
		for _, v := range slices.Backward(l.versions) {
			all = append(all, v.ref())
		}
	}
	l.mu.Unlock()
	slices.SortFunc(all, compare)
	return all
}

// Add durably adds refs, each in place of any with its kind and name. A version needs
// [List.AddVersions].
func (l *List) Add(refs ...Ref) error {
	l.editing.Lock()
	defer l.editing.Unlock()
	changes := map[string][]byte{}
	for _, ref := range refs {
		key := ref.key()
		if ref.Kind == Version || parsePin(key[len(pinPrefix):], ref.Tree) != ref {
			return fmt.Errorf("ref %q could not be read back", ref)
		}
		if l.refs[key] != ref || changes[key] != nil {
			changes[key] = []byte(ref.Tree.String())
		}
	}
	if err := l.save(changes); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, ref := range refs {
		l.insert(ref)
	}
	return nil
}

// Remove ends a ref, unless it is absent or its name has gone to another tree. Unless it lasts
// [UntilExpired], that doesn't wait for the disk, so a power cut may bring it back, with its tree.
func (l *List) Remove(ref Ref) error { return l.remove(ref, l.catalog.SetLazily) }

// RemoveDurably is Remove for a caller that is about to free the tree.
func (l *List) RemoveDurably(ref Ref) error {
	return l.remove(ref, func(key string, value []byte) error { return l.save(map[string][]byte{key: value}) })
}

func (l *List) remove(ref Ref, set func(key string, value []byte) error) error {
	l.editing.Lock()
	defer l.editing.Unlock()
	if !l.has(ref) {
		return nil
	}
	if ref.Kind.Lifetime() == UntilExpired {
		return l.removeVersions([]uint64{ref.Number()})
	}
	if err := set(ref.key(), nil); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.delete(ref)
	return nil
}

func (l *List) save(changes map[string][]byte) error {
	if len(changes) == 0 {
		return nil
	}
	return l.catalog.SetAll(changes)
}

// has needs either lock.
func (l *List) has(ref Ref) bool {
	if ref.Kind != Version {
		return l.refs[ref.key()] == ref
	}
	i, exists := l.find(ref.Number())
	return exists && l.versions[i].ref() == ref
}

// insert and delete are the only changes to refs. They need mu.
func (l *List) insert(ref Ref) {
	l.holds[ref.Tree]++
	if old, replaced := l.refs[ref.key()]; replaced {
		l.unhold(old.Tree)
	}
	l.refs[ref.key()] = ref
}

func (l *List) delete(ref Ref) {
	delete(l.refs, ref.key())
	l.unhold(ref.Tree)
}

// Acquire holds a ref's tree until release, even if the ref ends. It fails if that has happened already.
func (l *List) Acquire(ref Ref) (release func(), ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.has(ref) {
		return nil, false
	}
	return l.holdForReader(ref.Tree), true
}

// AcquirePart holds a node, of a tree that the caller holds, until release.
func (l *List) AcquirePart(node object.ID) (release func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.holdForReader(node)
}

// holdForReader needs mu, and release takes it.
func (l *List) holdForReader(tree object.ID) (release func()) {
	l.holds[tree]++
	l.readers[tree]++
	held := true
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if !held {
			return
		}
		held = false
		if l.readers[tree]--; l.readers[tree] == 0 {
			delete(l.readers, tree)
		}
		l.unhold(tree)
	}
}

// Hold holds trees that are about to get refs, until release.
func (l *List) Hold(trees ...object.ID) (release func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, tree := range trees {
		l.holds[tree]++
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, tree := range trees {
			l.unhold(tree)
		}
		trees = nil // so that a second call does nothing
	}
}

func (l *List) unhold(tree object.ID) {
	l.holds[tree]--
	if l.holds[tree] == l.readers[tree] {
		l.endings++
	}
	if l.holds[tree] == 0 {
		delete(l.holds, tree)
		delete(l.incomplete, tree)
		l.unheld[tree] = true
		l.released()
	}
}

// TakeReleased returns the trees that have lost their last hold since it was last called. They may be held again.
func (l *List) TakeReleased() map[object.ID]bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	trees := l.unheld
	l.unheld = map[object.ID]bool{}
	return trees
}

// IsWanted reports whether a tree has a ref, or is about to get one.
func (l *List) IsWanted(tree object.ID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.holds[tree] > l.readers[tree]
}

// Ended returns the trees that only readers hold, and those that TakeReleased would.
func (l *List) Ended() []object.ID {
	l.mu.Lock()
	defer l.mu.Unlock()
	trees := slices.Collect(maps.Keys(l.unheld))
	for tree, readers := range l.readers {
		if l.holds[tree] == readers {
			trees = append(trees, tree)
		}
	}
	return trees
}

// Endings rises whenever Ended may have gained a tree.
func (l *List) Endings() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.endings
}

// HeldCount returns how many trees are held.
func (l *List) HeldCount() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.holds)
}

// IsHeld reports whether a ref or a caller holds a tree.
func (l *List) IsHeld(tree object.ID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.holds[tree] > 0
}

// Held returns each held tree once: those of the refs in the order of [List.All], and then those
// that only callers hold.
func (l *List) Held() (trees []object.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	rest := maps.Clone(l.holds)
	take := func(tree object.ID) {
		if rest[tree] > 0 {
			trees = append(trees, tree)
			delete(rest, tree)
		}
	}
	for _, v := range slices.Backward(l.versions) { // no kind has a higher priority
		take(v.tree)
	}
	for _, ref := range slices.SortedFunc(maps.Values(l.refs), compare) {
		take(ref.Tree)
	}
	return slices.AppendSeq(trees, maps.Keys(rest))
}

// SetIncomplete notes whether a tree has lost objects. That is forgotten with its last hold.
func (l *List) SetIncomplete(tree object.ID, incomplete bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if incomplete && l.holds[tree] > 0 {
		l.incomplete[tree] = true
	} else {
		delete(l.incomplete, tree)
	}
}

// Incomplete returns the refs whose trees have lost objects, in the order of [List.All].
func (l *List) Incomplete() (refs []Ref) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.incomplete) == 0 {
		return nil
	}
	for _, ref := range l.refs {
		if l.incomplete[ref.Tree] {
			refs = append(refs, ref)
		}
	}
	for _, v := range l.versions {
		if l.incomplete[v.tree] {
			refs = append(refs, v.ref())
		}
	}
	slices.SortFunc(refs, compare)
	return refs
}
