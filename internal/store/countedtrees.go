package store

import (
	"maps"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
)

// treeRow and a tree's ID are the key of a row that says that it is counted.
const treeRow = 't'

// countedTrees are the trees whose roots have a reference for being held. Checkpoints save what
// has changed of them.
type countedTrees struct {
	all     map[object.ID]struct{}
	changed map[object.ID]struct{}
}

func newCountedTrees() countedTrees {
	return countedTrees{map[object.ID]struct{}{}, map[object.ID]struct{}{}}
}

func (c *countedTrees) has(tree object.ID) bool {
	_, counted := c.all[tree]
	return counted
}

func (c *countedTrees) add(tree object.ID) {
	c.all[tree] = struct{}{}
	c.changed[tree] = struct{}{}
}

func (c *countedTrees) remove(tree object.ID) {
	delete(c.all, tree)
	c.changed[tree] = struct{}{}
}

func (c *countedTrees) clear() {
	maps.Copy(c.changed, c.all)
	c.all = map[object.ID]struct{}{}
}

// freeze adds the changes to rows. If those aren't saved, undo must follow.
func (c *countedTrees) freeze(rows index.Rows) (undo func()) {
	frozen := c.changed
	c.changed = map[object.ID]struct{}{}
	for tree := range frozen {
		var value []byte
		if c.has(tree) {
			value = []byte{1}
		}
		rows[string(treeRow)+string(tree[:])] = value
	}
	return func() { maps.Copy(c.changed, frozen) }
}
