package manifest

import (
	"iter"

	"github.com/harborline/slipway/internal/format/object"
)

// Node is one decoded manifest object. Nodes are shared and must not be changed.
type Node struct {
	// ChunkList tells a piece of a file's chunk list from a piece of a directory.
	ChunkList bool
	// Height is 0 for a leaf, and otherwise one more than its links' nodes.
	Height int
	// Entries fills a directory's leaf, in name order.
	Entries []Entry
	// Links fills every other node. In a chunk list's leaf they are the chunks.
	Links []Link
}

// Link points to a lower node or to a chunk, and sums up what lies there.
type Link struct {
	First string // the lowest name, in a directory
	ID    object.ID
	Size  uint64
	Count uint64 // of entries at any depth, in a directory
}

// Ref is an object that a node needs.
type Ref struct {
	ID object.ID
	// Node marks a manifest node. Any other object holds exactly Size bytes.
	Node bool
	// Size counts the file bytes at or beneath the object.
	Size uint64
	// Stamp is that of the entry that made the reference, or 0 for a link.
	Stamp int64
	// File is the SHA-256 of the file whose entry made the reference, or else zero.
	File object.ID
}

// Refs yields the objects that the node points to, in order, repeats included.
func (n *Node) Refs() iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		for _, link := range n.Links {
			if !yield(Ref{ID: link.ID, Node: n.Height > 0, Size: link.Size}) {
				return
			}
		}
		for i := range n.Entries {
			if ref, ok := n.Entries[i].Ref(); ok && !yield(ref) {
				return
			}
		}
	}
}

// Ref returns the object that holds the entry's content, if it has any.
func (e *Entry) Ref() (Ref, bool) {
	if !e.Tree.IsZero() {
		return Ref{ID: e.Tree, Node: true, Size: e.Size, Stamp: e.Stamp, File: e.Sum}, true
	}
	return Ref{ID: e.Sum, Size: e.Size, Stamp: e.Stamp, File: e.Sum}, e.Kind == File && e.Size > 0
}
