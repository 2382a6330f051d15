package plan

import (
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// An ancestry holds the versions that are known to have been committed, and which descends from which.
// It has gaps, since mirrors skip versions and checkpoints name only recent ones.
type ancestry struct {
	earlier  map[version][]version
	contents map[uint64][]version // by number; several only after a fork
}

func newAncestry() *ancestry {
	return &ancestry{earlier: map[version][]version{}, contents: map[uint64][]version{}}
}

func (a *ancestry) has(v version) bool { return slices.Contains(a.contents[v.Number], v) }

// addHistory adds versions of which each descends from the one before.
func (a *ancestry) addHistory(history ...version) {
	for i, v := range history {
		if !a.has(v) {
			a.contents[v.Number] = append(a.contents[v.Number], v)
		}
		if i > 0 && !slices.Contains(a.earlier[v], history[i-1]) {
			a.earlier[v] = append(a.earlier[v], history[i-1])
		}
	}
}

// addRoot adds a version and its parent. The parent of a recovery's first version
// may have any number, so that is looked up among the given ones.
func (a *ancestry) addRoot(root trust.SignedRoot, numbers map[object.ID]uint64) {
	parent := version{Number: root.Version - 1, Root: root.Parent}
	if trust.Epoch(parent.Number) != trust.Epoch(root.Version) {
		parent.Number = numbers[root.Parent]
	}
	if parent.Number == 0 || parent.Root.IsZero() {
		a.addHistory(versionOf(root))
		return
	}
	a.addHistory(parent, versionOf(root))
}

// A lineage is a version and those that it is known to descend from: their roots' IDs, by number.
type lineage map[uint64]object.ID

func (a *ancestry) lineageOf(versions ...version) lineage {
	found := lineage{}
	for todo := slices.Clone(versions); len(todo) > 0; {
		v := last(todo)
		todo = todo[:len(todo)-1]
		if _, met := found[v.Number]; !met {
			found[v.Number] = v.Root
			todo = append(todo, a.earlier[v]...)
		}
	}
	return found
}

func (l lineage) includes(v version) bool { return l[v.Number] == v.Root }

// excludes reports whether the lineage has another content under v's number.
func (l lineage) excludes(v version) bool {
	root, known := l[v.Number]
	return known && root != v.Root
}

// contradicts reports whether two lineages are known to be of different histories.
func (l lineage) contradicts(other lineage) bool {
	for number, root := range other {
		if l.excludes(version{Number: number, Root: root}) {
			return true
		}
	}
	return false
}

// lastShared returns the newest version in both lineages, or 0.
func (l lineage) lastShared(other lineage) (shared uint64) {
	for number, root := range other {
		if l[number] == root {
			shared = max(shared, number)
		}
	}
	return shared
}

// fork returns the first number up to limit that is known to have two contents, and the
// first that may have. Both are 0 if there is none.
func (a *ancestry) fork(limit uint64) (forked, parted uint64) {
	for _, number := range slices.Sorted(maps.Keys(a.contents)) {
		contents := a.contents[number]
		if number > limit || len(contents) <= max(1, len(a.contents[number-1])) {
			continue
		}
		if forked == 0 {
			forked, parted = number, number
		}
		first := a.lineageOf(contents[0])
		for _, other := range contents[1:] {
			parted = min(parted, first.lastShared(a.lineageOf(other))+1)
		}
	}
	return forked, parted
}
