package manifest

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
)

// ErrSkipNode from a [Loader] has [Diff] go on as if that part of a directory were empty.
var ErrSkipNode = errors.New("the listing is skipped")

// Diff yields, in tree order, the changes that turn one tree into another,
// with everything beneath an added or removed directory. It loads only the
// nodes that differ.
func Diff(ctx context.Context, nodes Loader, from, to object.ID) iter.Seq2[Change, error] {
	return DiffSkipping(ctx, nodes, from, to, nil)
}

// DiffSkipping is [Diff] that tells skipped, if that is set, of the directory of each [ErrSkipNode].
func DiffSkipping(ctx context.Context, nodes Loader, from, to object.ID, skipped func(dir string)) iter.Seq2[Change, error] {
	return diff(ctx, nodes, from, to, func(c Change) bool { return !c.Old.Same(c.New) }, skipped)
}

// DiffStamps is [Diff] that also yields entries with only a new stamp, and every directory above a change.
func DiffStamps(ctx context.Context, nodes Loader, from, to object.ID) iter.Seq2[Change, error] {
	return diff(ctx, nodes, from, to, func(Change) bool { return true }, nil)
}

func diff(ctx context.Context, nodes Loader, from, to object.ID, wanted func(Change) bool, skipped func(dir string)) iter.Seq2[Change, error] {
	return sequence(func(emit func(Change) error) error {
		d := differ{nodes: nodes, opened: ignoreNode, skipped: skipped}
		d.differs = func(c Change) error {
			if wanted(c) {
				if err := emit(c); err != nil {
					return err
				}
			}
			return d.compare(ctx, c.Path, c.Old.subtree(), c.New.subtree())
		}
		return d.compare(ctx, "", from, to)
	})
}

// NewNodes yields the nodes of to, chunk lists included, that from does not
// have in the same place. Parents come before their children.
func NewNodes(ctx context.Context, nodes Loader, from, to object.ID) iter.Seq2[object.ID, error] {
	return sequence(func(emit func(object.ID) error) error {
		d := differ{nodes: nodes, opened: emit}
		d.differs = func(c Change) error {
			switch {
			case c.New.Tree.IsZero():
				return nil
			case c.New.Kind == Dir:
				return d.compare(ctx, c.Path, c.Old.subtree(), c.New.Tree)
			case c.Old.Kind == Dir:
				c.Old = Entry{}
			}
			return d.compareChunkLists(ctx, c.Old.Tree, c.New.Tree)
		}
		return d.compare(ctx, "", from, to)
	})
}

type differ struct {
	nodes   Loader
	opened  func(object.ID) error // a node that only the newer tree has
	differs func(Change) error    // a name whose entry is not identical
	skipped func(dir string)      // or nil
}

func ignoreNode(object.ID) error { return nil }

// piece is an unread part of a directory: an entry, or else a node.
type piece struct {
	first  string
	entry  *Entry
	node   object.ID
	height int
}

// cursor is the unread rest of a directory, next piece last.
type cursor []piece

func newCursor(top object.ID) cursor {
	if top.IsZero() {
		return nil
	}
	return cursor{{node: top, height: anyHeight}}
}

func (c cursor) next() *piece {
	if len(c) == 0 {
		return nil
	}
	return &c[len(c)-1]
}

// advance takes the next piece off a cursor in dir. An entry is returned; a node
// gives way to its contents.
func (d *differ) advance(ctx context.Context, c *cursor, dir string) (Entry, error) {
	p := *c.next()
	*c = (*c)[:len(*c)-1]
	if p.entry != nil {
		return *p.entry, nil
	}
	n, err := load(ctx, d.nodes, p.node, false, p.height)
	if errors.Is(err, ErrSkipNode) {
		if d.skipped != nil {
			d.skipped(dir)
		}
		return Entry{}, nil
	}
	if err != nil {
		return Entry{}, err
	}
	for _, link := range slices.Backward(n.Links) {
		*c = append(*c, piece{first: link.First, node: link.ID, height: n.Height - 1})
	}
	for i := len(n.Entries) - 1; i >= 0; i-- {
		*c = append(*c, piece{first: n.Entries[i].Name, entry: &n.Entries[i], height: -1})
	}
	return Entry{}, nil
}

// leads reports whether p must be read no later than other: it starts at a
// lower name, or at the same name and is at least as coarse.
func (p *piece) leads(other *piece) bool {
	return p != nil && (other == nil || p.first < other.first || (p.first == other.first && p.height >= other.height))
}

// compare merges two directories by name, stepping over the nodes they share.
func (d *differ) compare(ctx context.Context, dir string, from, to object.ID) error {
	older := newCursor(from)
	newer := newCursor(to)
	for len(older)+len(newer) > 0 {
		a := older.next()
		b := newer.next()
		if a != nil && b != nil && a.entry == nil && a.node == b.node {
			older = older[:len(older)-1]
			newer = newer[:len(newer)-1]
			continue
		}
		var c Change
		var err error
		readOlder := a.leads(b)
		readNewer := b.leads(a)
		if readOlder {
			c.Old, err = d.advance(ctx, &older, dir)
		}
		if err != nil {
			return err
		}
		if readNewer && b.entry == nil {
			if err := d.opened(b.node); err != nil {
				return err
			}
		}
		if readNewer {
			if c.New, err = d.advance(ctx, &newer, dir); err != nil {
				return err
			}
		}
		if c.Old != c.New {
			c.Path = Join(dir, max(c.Old.Name, c.New.Name))
			if err := d.differs(c); err != nil {
				return err
			}
		}
	}
	return nil
}

// compareChunkLists goes down both lists a level at a time, dropping the nodes
// they share. Chunks have no names to merge by, and may have shifted.
func (d *differ) compareChunkLists(ctx context.Context, from, to object.ID) error {
	if from == to {
		return nil
	}
	older := newCursor(from)
	newer := newCursor(to)
	for height := anyHeight; len(newer) > 0; {
		var err error
		if older, err = d.openLevel(ctx, older, height, ignoreNode); err != nil {
			return err
		}
		if newer, err = d.openLevel(ctx, newer, height, d.opened); err != nil {
			return err
		}
		onlyOlder := older.without(newer)
		newer = newer.without(older)
		older = onlyOlder
		height = 0
		for _, level := range []cursor{older, newer} {
			if len(level) > 0 {
				height = max(height, level[0].height)
			}
		}
	}
	return nil
}

// openLevel replaces the chunk-list nodes of one height by the nodes below them.
func (d *differ) openLevel(ctx context.Context, level cursor, height int, opened func(object.ID) error) (below cursor, err error) {
	if len(level) == 0 || level[0].height != height {
		return level, nil
	}
	for _, p := range level {
		if err := opened(p.node); err != nil {
			return nil, err
		}
		if height == 0 {
			continue
		}
		n, err := load(ctx, d.nodes, p.node, true, height)
		if err != nil {
			return nil, err
		}
		for ref := range n.Refs() {
			if ref.Node {
				below = append(below, piece{node: ref.ID, height: n.Height - 1})
			}
		}
	}
	return below, nil
}

// without returns c's nodes, once each, less those in other.
func (c cursor) without(other cursor) cursor {
	return object.Without(c, other, func(p piece) object.ID { return p.node })
}
