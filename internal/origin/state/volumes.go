package state

import (
	"slices"

	"github.com/harborline/slipway/internal/format/object"
)

// A Volume is a tree of the record that takes no more segments, because it was found damaged.
type Volume struct {
	// Tree is zero if a recovery has given it up.
	Tree object.ID `json:"tree,omitzero"`
	// Last is the number of its last segment.
	Last uint64 `json:"last"`
	// Pruned says that Tree is only what a backup could read of it. It needs [Version9].
	Pruned bool `json:"pruned,omitempty"`
}

// A PathList lists the paths in which two trees differ. The record keeps it until their act is archived.
type PathList struct {
	// Tree has the list as its one file. It is zero if the stores had no room, and Packed has that file, compressed.
	Tree   object.ID `json:"tree,omitzero"`
	Packed []byte    `json:"packed,omitempty"`
	From   object.ID `json:"from,omitzero"`
	To     object.ID `json:"to,omitzero"`
	// Index is as in [Entry].
	Index uint64 `json:"index"`
}

// ListOf returns the list of an entry's paths, or an empty one.
func (r Record) ListOf(e Entry) PathList {
	for _, list := range r.Lists {
		if list.From == e.From && list.To == e.To {
			return list
		}
	}
	return PathList{}
}

// Trees returns all that the record needs.
func (r Record) Trees() []object.ID {
	trees := []object.ID{r.Tree}
	for _, volume := range r.Closed {
		trees = append(trees, volume.Tree)
	}
	for _, list := range r.Lists {
		trees = append(trees, list.Tree)
	}
	return slices.DeleteFunc(trees, object.ID.IsZero)
}

// Without returns the record less its closed volumes and lists that are lost. It reports whether a volume was.
func (r Record) Without(lost func(tree object.ID) bool) (_ Record, lostActs bool) {
	r.Lists = slices.DeleteFunc(slices.Clone(r.Lists), func(list PathList) bool { return !list.Tree.IsZero() && lost(list.Tree) })
	r.Closed = slices.Clone(r.Closed)
	for i, volume := range r.Closed {
		if !volume.Tree.IsZero() && lost(volume.Tree) {
			r.Closed[i].Tree, lostActs = object.ID{}, true
		}
	}
	return r, lostActs
}
