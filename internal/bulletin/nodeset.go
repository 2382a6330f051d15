package bulletin

import (
	"context"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/wire"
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
		return newNodeSet(added, nil), false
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
	return newNodeSet(added, object.NewPatch(added, dropped)), true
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
