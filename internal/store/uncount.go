package store

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
)

// When a file is withdrawn, the nodes that were sealed earlier still count its content. A count
// that is too high is safe, so writers carry on. The collector then does a partial recount: it reads every
// sealed node, and sets the counts of just those objects to the number of nodes that need them.
//
// Nothing is freed during a partial recount, so the sealed nodes only grow in number, and each new one
// reports itself.

// A partialRecount finds the sealed nodes that count some objects. It is under [entryTable.mu].
type partialRecount struct {
	files   map[object.ID]int                // the withdrawals that it is for, from [entryTable.overcounted]
	parents map[object.ID]map[object.ID]bool // by object, the nodes that count it
	asNode  map[object.ID]map[object.ID]bool // those of them that need it sealed
	// lists are the chunk lists that the withdrawn entries point to, which an order need not name.
	lists map[object.ID]object.ID // each with its file
	// listNodes are those, and the nodes beneath them, as far as they can be read.
	listNodes map[object.ID]*manifest.Node
	// grew says that more objects, or nodes above them, have come to light, so the nodes must be read again.
	grew bool
}

func (c *partialRecount) add(id object.ID) {
	if c.parents[id] == nil {
		c.parents[id] = map[object.ID]bool{}
		c.asNode[id] = map[object.ID]bool{}
		c.grew = true
	}
}

func (c *partialRecount) addContent(file object.ID, ref manifest.Ref) {
	c.add(ref.ID)
	if ref.Node {
		c.lists[ref.ID] = file
	}
}

// observe takes note of a sealed node. The caller holds mu.
func (t *entryTable) observe(id object.ID, node *manifest.Node) {
	if t.restoration != nil {
		t.restoration.observe(id, node)
	}
	withdrawn := t.withdrawals()
	c := t.partialRecount
	if c == nil && len(withdrawn) == 0 {
		return
	}
	for ref := range node.Refs() {
		if withdrawn.Covers(ref) {
			if c != nil && c.files[ref.File] > 0 {
				c.addContent(ref.File, ref)
			}
			continue
		}
		if carries := withdrawn.Overtakes(ref) || (ref.Node && t.aboveWithheld[ref.ID]); carries && !t.aboveWithheld[id] {
			t.aboveWithheld[id] = true
			t.remnants.invalidate()
			if c != nil {
				c.grew = true
			}
		}
		if c != nil && c.parents[ref.ID] != nil {
			c.parents[ref.ID][id] = true
		}
		if c != nil && ref.Node && c.asNode[ref.ID] != nil {
			c.asNode[ref.ID][id] = true
		}
	}
}

// concernsPartialRecount reports whether observe may have anything to note of a node.
func (er *eraser) concernsPartialRecount(node *manifest.Node) bool {
	er.entries.mu.Lock()
	defer er.entries.mu.Unlock()
	withdrawn := er.entries.withdrawals()
	for ref := range node.Refs() {
		if _, ordered := withdrawn[ref.File]; ordered || er.entries.aboveWithheld[ref.ID] || er.entries.partialRecount.asNode[ref.ID] != nil {
			return true
		}
	}
	return false
}

// applyWithdrawals does a partial recount if any file has been withdrawn since the last, and then purges
// what it lets go. The collector must be kept out.
func (er *eraser) applyWithdrawals(ctx context.Context) error {
	if err := errors.Join(er.checkUnrecounted(ctx), er.partialRecountIfNeeded(ctx)); err != nil {
		return err
	}
	er.entries.mu.Lock()
	begun := slices.Contains(slices.Collect(maps.Values(er.entries.erasure.files)), false)
	er.entries.mu.Unlock()
	if begun {
		_ = er.purgeWithdrawn(ctx) // before the collector can free the chunk lists; Erase tries again, and reports
	}
	return nil
}

func (er *eraser) partialRecountIfNeeded(ctx context.Context) error {
	er.entries.mu.Lock()
	defer er.entries.mu.Unlock()
	c := &partialRecount{
		files: maps.Clone(er.entries.overcounted), parents: map[object.ID]map[object.ID]bool{}, asNode: map[object.ID]map[object.ID]bool{},
		lists: map[object.ID]object.ID{}, listNodes: map[object.ID]*manifest.Node{},
	}
	for file := range c.files {
		for _, ref := range er.entries.withdrawals()[file].Content(file) {
			c.addContent(file, ref)
		}
	}
	er.entries.partialRecount = c
	defer func() { er.entries.partialRecount = nil }()
	for c.grew {
		er.readLists(ctx, c)
		c.grew = false
		er.entries.mu.Unlock()
		err := er.reader.eachSealed(ctx, er.concernsPartialRecount, func(item index.Item) error { return er.observeStored(ctx, item) })
		er.entries.mu.Lock()
		if err != nil {
			return err
		}
	}
	for id, parents := range c.parents {
		found, err := er.index.Get(id)
		if err != nil {
			return err
		}
		if _, isList := c.lists[id]; found.Sealed && !isList && c.listNodes[id] == nil && len(er.entries.unrecounted) > 0 {
			continue // these bytes are also a node, and a damaged one may need its whole subtree
		}
		e := found.Entry
		e.Refs = uint32(len(parents))
		if er.entries.counted.has(id) {
			e.Refs++
		}
		if e.Refs > 0 && (!e.Exists() || (len(c.asNode[id]) > 0 && !e.Sealed)) {
			er.entries.noteUndercount() // release 0.4.0 has freed it from under a seal
		} else if e.Exists() {
			er.entries.set(found.Item, e)
			er.entries.garbage = append(er.entries.garbage, id)
		}
	}
	if err := er.unsealWithdrawnLists(c); err != nil {
		return err
	}
	for list, file := range c.lists {
		if withdrawn := er.entries.withdrawals(); withdrawn.Forbids(file) && !slices.Contains(withdrawn[file].Lists, list) {
			er.entries.erasure.lists = append(er.entries.erasure.lists, list)
		}
	}
	er.entries.remnants.invalidate()
	for file, changes := range c.files {
		if er.entries.overcounted[file] == changes {
			delete(er.entries.overcounted, file)
		}
		if _, withdrawn := er.entries.withdrawals()[file]; withdrawn {
			er.entries.erasure.begin(file)
		}
	}
	return nil
}

// observeStored reads a node for the partial recount. One that is damaged may be beyond repair, so it is
// taken to count no piece of the files, and checked if it ever comes back.
func (er *eraser) observeStored(ctx context.Context, item index.Item) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	node, err := er.reader.storedNode(ctx, item.ID)
	er.entries.mu.Lock()
	defer er.entries.mu.Unlock()
	switch {
	case err == nil:
		er.entries.observe(item.ID, node)
	case errors.Is(err, fail.ErrCorrupt) && !er.index.Damaged():
		er.entries.unrecounted[item.ID] = true
	default:
		return err
	}
	return nil
}

// checkUnrecounted calls for a recount if a node that a partial recount couldn't read has been repaired,
// and needs the content of a withdrawn file, or a count was left too high for its sake.
func (er *eraser) checkUnrecounted(ctx context.Context) error {
	er.entries.mu.Lock()
	nodes := maps.Clone(er.entries.unrecounted)
	er.entries.mu.Unlock()
	for id := range nodes {
		found, err := er.index.Get(id)
		if err != nil {
			return err
		}
		if found.Damaged {
			continue
		}
		children, err := er.reader.storedChildren(ctx, id)
		if err != nil {
			return err
		}
		content := er.entries.withdrawals().Contents()
		for part := range content {
			if found, err := er.index.Get(part); err != nil {
				return err
			} else if found.Sealed {
				er.entries.distrustCounts()
			}
		}
		er.entries.mu.Lock()
		for _, c := range children {
			if _, named := content[c.ID]; named {
				er.entries.noteUndercount()
			}
		}
		delete(er.entries.unrecounted, id)
		er.entries.mu.Unlock()
	}
	return nil
}
