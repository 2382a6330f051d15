package bulletin

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// Relay is PostRoot for the answer to a watch after version since. It first
// stores the nodes that came with the root, and it passes them on as they came
// to its own watchers at that version.
//
// With [object.ErrNoBase] nothing is posted, and the caller should ask again for
// the nodes whole. Any other error is the source's fault, though a sound root is
// still posted.
func (b *Board) Relay(ctx context.Context, a wire.Announcement, since uint64) error {
	chain := b.Chain()
	root, err := chain.OpenRoot(a.Root)
	if err != nil {
		return err
	}
	records, err := b.unpack(ctx, a)
	if errors.Is(err, object.ErrNoBase) {
		return err
	}
	nodes, badNodes := b.keepNodes(root.Tree, records)
	if badNodes == nil && len(nodes) > 0 && root.Version >= b.State().Newest.Version {
		b.nodeSets.put(span{since, root.Version}, newNodeSet(nodes, a.Patch))
	}
	return errors.Join(err, badNodes, b.postVerified(root, chain))
}

// unpack returns an announcement's records. Those from a patch stay
// uncompressed: nodes are mostly hashes, and a tenth isn't worth the delay.
func (b *Board) unpack(ctx context.Context, a wire.Announcement) ([]object.Record, error) {
	if !a.Patched {
		return a.Nodes, nil
	}
	return a.Patch.Apply(ctx, b.store)
}

// keepNodes stores those of the announced records that the signed tree leads
// to, and returns them. Anything else would let a source fill the disk.
func (b *Board) keepNodes(tree object.ID, records []object.Record) (kept []object.Record, err error) {
	reached := map[object.ID]bool{tree: true}
	for _, record := range records {
		if !reached[record.ID] {
			continue
		}
		delete(reached, record.ID)
		o, err := record.VerifyToStore(nil)
		if err != nil {
			return kept, err
		}
		node, err := manifest.Decode(o.Plain)
		if err != nil {
			return kept, err
		}
		for ref := range node.Refs() {
			if ref.Node {
				reached[ref.ID] = true
			}
		}
		_ = b.store.Put(o) // the sync meets a full disk too, and reports it
		kept = append(kept, record)
	}
	return kept, nil
}
