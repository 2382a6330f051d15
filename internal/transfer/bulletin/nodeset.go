package bulletin

import (
	"context"
	"iter"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// An announcement crosses each hop whole, on one cold connection. That carries topBytes in two round trips and
// longBytes in three. More nodes come sooner by hash, over many connections and all hops at once.
const (
	topBytes  = 40_000
	longBytes = 96_000
)

// nodeSet is the nodes that are new in a version, in the two forms that may
// follow an announcement's line. Either may be absent.
type nodeSet struct {
	records []byte
	patch   object.Patch
}

// newNodeSet returns an empty node set if the nodes are too many.
func newNodeSet(nodes []object.Record, patch object.Patch) nodeSet {
	var records []byte
	for _, node := range nodes {
		records = node.Append(records)
		if len(records) > wire.MaxAnnouncedBytes {
			return nodeSet{}
		}
	}
	if len(patch) >= len(records) {
		patch = nil
	}
	return nodeSet{records, patch}
}

// buildNodeSet works out the node set that leads from one tree to another. final is false
// if some nodes haven't reached the store yet.
func (b *Board) buildNodeSet(old, newest object.ID) (p nodeSet, final bool) {
	added, err := b.newNodes(old, newest)
	if err != nil {
		return b.shortened(added, nil), false
	}
	if len(added) == 0 {
		return newNodeSet(added, nil), true
	}
	// A follower rebuilds the nodes of a copied directory itself, so they are not sent. An
	// error here only means that a node hasn't arrived yet.
	if copied, _ := manifest.LikelyCopy(context.Background(), b.store.Nodes(), old, newest); copied {
		return nodeSet{}, true
	}
	dropped, _ := b.newNodes(newest, old) // any bases will do
	return b.shortened(added, object.NewPatch(added, dropped)), true
}

// shortened returns the node set of some nodes, of which the first is the top one. If they are long, and
// the patch saves little, it has only the levels that fit in topBytes.
func (b *Board) shortened(nodes []object.Record, patch object.Patch) nodeSet {
	all := newNodeSet(nodes, patch)
	if len(all.records) <= longBytes || (all.patch != nil && 2*len(all.patch) <= len(all.records)) {
		return all
	}
	var top nodeSet
	reached := map[object.ID]bool{nodes[0].ID: true}
	for {
		levels := slices.DeleteFunc(slices.Clone(nodes), func(node object.Record) bool { return !reached[node.ID] })
		deeper := newNodeSet(levels, nil)
		if len(deeper.records) > topBytes || len(deeper.records) == len(top.records) {
			return top
		}
		top = deeper
		for ref := range b.refsIn(levels) {
			reached[ref.ID] = true
		}
	}
}

// refsIn yields the references in some nodes, up to one that can't be read.
func (b *Board) refsIn(nodes []object.Record) iter.Seq[manifest.Ref] {
	return func(yield func(manifest.Ref) bool) {
		for _, record := range nodes {
			node, err := b.store.Nodes().Load(context.Background(), record.ID)
			if err != nil {
				return
			}
			for ref := range node.Refs() {
				if !yield(ref) {
					return
				}
			}
		}
	}
}

// newNodes returns the nodes that are new in one tree since another, or none if
// they are too many. With an error, it returns those before it.
func (b *Board) newNodes(from, to object.ID) (nodes []object.Record, _ error) {
	room := wire.MaxAnnouncedBytes
	// Many watchers share the result, so no one watcher's leaving may cancel it.
	for id, err := range manifest.NewNodes(context.Background(), b.store.Nodes(), from, to) {
		if err != nil {
			return nodes, err
		}
		node, err := b.store.Record(id, nil)
		if err != nil {
			return nodes, err
		}
		room -= object.MaxHeaderSize + len(node.Data)
		if room < 0 {
			return nil, nil
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}
