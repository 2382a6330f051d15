package bulletin

import (
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// NewBlobs returns the content that one version has and an earlier one had not in the same place,
// in the tree's order. It is only a shortcut, and returns none if their nodes are too many to announce.
func (b *Board) NewBlobs(from, to uint64) []manifest.Ref {
	old, knowsOld := b.treeOf(from)
	newest, knowsNewest := b.treeOf(to)
	if !knowsOld || !knowsNewest {
		return nil
	}
	return b.BlobsBetween(old, newest)
}

// BlobsBetween is [Board.NewBlobs] for two trees in the store, which need not be versions.
func (b *Board) BlobsBetween(old, newest object.ID) (blobs []manifest.Ref) {
	seen := map[object.ID]bool{}
	for _, ref := range b.blobsInNewNodes(newest, old) {
		seen[ref.ID] = true
	}
	for _, ref := range b.blobsInNewNodes(old, newest) {
		if !seen[ref.ID] {
			seen[ref.ID] = true
			blobs = append(blobs, ref)
		}
	}
	return blobs
}

// TreesAfter returns those of the recent roots above a version.
func (b *Board) TreesAfter(version uint64) (trees []object.ID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, root := range b.recent {
		if root.version > version {
			trees = append(trees, root.tree)
		}
	}
	return trees
}

func (b *Board) blobsInNewNodes(from, to object.ID) (blobs []manifest.Ref) {
	records, _ := b.newNodes(from, to) // any that can be read will do
	for ref := range b.refsIn(records) {
		if !ref.Node {
			blobs = append(blobs, ref)
		}
	}
	return blobs
}
