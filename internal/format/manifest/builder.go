package manifest

import (
	"crypto/sha256"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
)

// A node ends after an item whose key hashes below cutBelow, once it has
// minNodeItems: 31 items, or about 2 kB, on average.
const (
	minNodeItems = 16
	cutBelow     = 256 / 16
	fullNodeSize = maxNodeSize / 2
)

// builder packs a sorted run of items into nodes, bottom up, holding one open
// node a level. The first error from put sticks, and finish returns it.
type builder struct {
	chunkList bool
	put       func(object.Object) error
	levels    []openNode // by height
	err       error
}

type openNode struct {
	data  []byte
	items int
	total Link // of its items; ID is the last item's
}

func (b *builder) addEntry(e *Entry) {
	n := b.open(0)
	n.data = appendEntry(appendText(n.data, e.Name), e)
	b.added(0, Link{First: e.Name, Size: e.Size, Count: 1 + e.Count})
}

// addLink adds a link to the open node at the given height.
func (b *builder) addLink(height int, link Link) {
	n := b.open(height)
	n.data = appendLink(n.data, link, b.chunkList)
	b.added(height, link)
}

func (b *builder) open(height int) *openNode {
	for len(b.levels) <= height {
		b.levels = append(b.levels, openNode{})
	}
	n := &b.levels[height]
	if n.items == 0 {
		nodeType := byte(directoryNode)
		if b.chunkList {
			nodeType = chunkListNode
		}
		n.data = append(make([]byte, 0, 512), formatVersion, nodeType, byte(height))
	}
	return n
}

func (b *builder) added(height int, item Link) {
	n := &b.levels[height]
	n.items++
	if n.items == 1 {
		n.total.First = item.First
	}
	n.total.ID = item.ID
	n.total.Size += item.Size
	n.total.Count += item.Count
	if n.items == maxNodeItems || len(n.data) >= fullNodeSize || (n.items >= minNodeItems && b.cutsAfter(height, item)) {
		b.close(height)
	}
}

// cutsAfter reports whether a node ends after this item. In a directory that depends only on
// the item's name, so changing an entry's content never moves a boundary.
func (b *builder) cutsAfter(height int, item Link) bool {
	if b.chunkList {
		return item.ID[0] < cutBelow
	}
	var key [1 + MaxName]byte
	return sha256.Sum256(append(append(key[:0], byte(height)), item.First...))[0] < cutBelow
}

func (b *builder) close(height int) {
	n := b.levels[height]
	b.levels[height] = openNode{}
	node := object.New(n.data)
	if b.err == nil {
		b.err = b.put(node)
	}
	n.total.ID = node.ID
	b.addLink(height+1, n.total)
}

// closedBelow reports whether no node under the given height is open, so that
// a whole existing node can follow.
func (b *builder) closedBelow(height int) bool {
	return !anyOpen(b.levels[:min(height, len(b.levels))])
}

func anyOpen(levels []openNode) bool {
	return slices.ContainsFunc(levels, func(n openNode) bool { return n.items > 0 })
}

// finish closes the open nodes and returns the link to the top one, which is
// zero if nothing was added.
func (b *builder) finish() (Link, error) {
	for height := 0; height < len(b.levels); height++ { //nolint:intrange // closing a node may add a level
		n := b.levels[height]
		if height > 0 && n.items == 1 && !anyOpen(b.levels[height+1:]) {
			return n.total, b.err
		}
		if n.items > 0 {
			b.close(height)
		}
	}
	return Link{}, b.err
}
