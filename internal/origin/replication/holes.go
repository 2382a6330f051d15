package replication

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// A node that has joined past a stage's lost object has no seal above that. So each later tree of the stage would
// need the object, where a node on which it has rotted takes the tree. This file lets both do the same.

// TakeWithHole is for a stage's next tree, if the store keeps its last one with a hole. It fetches all that the next adds, and
// lets the store keep that too. It doesn't ask for what was lost, since a silent member would hold every stage up.
// If it reports false, the tree must be made whole.
func (f *Fetcher) TakeWithHole(ctx context.Context, next, last object.ID, pool *fetch.Pool) bool {
	if last.IsZero() || f.Store.Sealed(last) || !slices.Contains(f.Store.Refs(refs.Stage), refs.Hashed(refs.Stage, last)) {
		return false
	}
	if f.fetchAdded(ctx, next, last, pool) != nil {
		return false
	}
	f.Store.Excuse(next)
	return true
}

var errHasFiles = errors.New("the folder has files")

// fetchAdded makes a folder of folders whole, but for those that it shares with a base.
func (f *Fetcher) fetchAdded(ctx context.Context, folder, base object.ID, pool *fetch.Pool) error {
	held := manifest.Tree{Nodes: f.Store.Nodes(), Root: base}
	for e, err := range (manifest.Tree{Nodes: fetchedNodes{f, pool}}).List(ctx, manifest.Entry{Kind: manifest.Dir, Tree: folder}, "") {
		if err != nil {
			return err
		}
		old, err := held.Find(ctx, e.Name)
		switch {
		case err != nil:
		case e.Kind == manifest.Dir && old.Kind == manifest.Dir && e.Tree == old.Tree:
		case e.Kind != manifest.Dir:
			err = errHasFiles
		case old.Kind != manifest.Dir || f.Store.Sealed(old.Tree) || f.fetchAdded(ctx, e.Tree, old.Tree, pool) != nil:
			err = transfer.Sync(ctx, f.Store, pool, e.Tree, transfer.SyncOptions{})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// fetchedNodes are the store's, to which it adds those that are lacking.
type fetchedNodes struct {
	*Fetcher
	pool *fetch.Pool
}

func (n fetchedNodes) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	if held, _ := n.Store.Has(id); !held { // Put meets the same error
		if err := n.pool.Fetch(ctx, []object.ID{id}, n.Store.Put); err != nil {
			return nil, err
		}
	}
	return n.Store.Nodes().Load(ctx, id)
}
