package transfer

import (
	"context"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// ScanMissing calls missing for each blob of a version that the store lacks, with its
// file's stamp, and once for each place that needs it. It fetches the tree's
// nodes but no blob. Everything of the tree that the store does hold comes under
// the leases that are open, so an older lease can then be released.
func ScanMissing(ctx context.Context, s *store.Store, p *fetch.Pool, root trust.Root, missing func(manifest.Ref)) error {
	return fetcher{store: s, pool: p, version: root.Version}.scanMissing(ctx, root.Tree, missing)
}

// ScanStage is [ScanMissing] for a tree that spreads before it is a version. It returns the bytes that the store lacks.
func ScanStage(ctx context.Context, s *store.Store, p *fetch.Pool, tree object.ID) (lacking uint64, err error) {
	err = fetcher{store: s, pool: p, priority: fetch.Staging}.scanMissing(ctx, tree, func(blob manifest.Ref) { lacking += blob.Size })
	return lacking, err
}

func (s fetcher) scanMissing(ctx context.Context, tree object.ID, missing func(manifest.Ref)) error {
	if tree.IsZero() {
		return nil
	}
	return s.withPrefetch(ctx, tree, func(ctx context.Context, nodes *nodeLoader) error {
		return scanMissing(ctx, nodes, manifest.Ref{ID: tree, Node: true}, 0, missing)
	})
}

func scanMissing(ctx context.Context, nodes *nodeLoader, parent manifest.Ref, depth int, missing func(manifest.Ref)) error {
	held, err := holds(nodes.store, parent)
	if err != nil {
		return err
	}
	if held {
		return nil
	}
	if !parent.Node {
		missing(parent)
		return nil
	}
	if depth > store.MaxDepth {
		return store.TooDeep(parent.ID)
	}
	node, err := nodes.load(ctx, parent.ID, func() error { return nil })
	if err != nil {
		return err
	}
	for ref := range children(node, parent) {
		if err := scanMissing(ctx, nodes, ref, depth+1, missing); err != nil {
			return err
		}
	}
	return nil
}
