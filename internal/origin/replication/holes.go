package replication

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// A node that has joined past a stage's lost object has no seal above that. So each later tree of the stage would
// need the object, where a node on which it has rotted takes the tree. This file lets both do the same.

// StagingJob begins the [Request.Upload] of a stage's tree.
const StagingJob = "stage "

// TakeWithHole is for a stage's next tree, whose fetch has failed. It fetches all that the tree adds to a committed one, which is
// among [Fetcher.Stages] or else is from, and lets the store keep it. If it can't, it returns that failure.
func (f *Fetcher) TakeWithHole(ctx context.Context, tree, from object.ID, pool *fetch.Pool, failure error) error {
	for _, base := range append(f.Stages(), from) {
		if base.IsZero() || base == tree || f.Store.Sealed(base) || !f.Store.Holds(base) {
			continue
		}
		if f.fetchAdded(ctx, tree, base, pool) == nil {
			f.Store.Excuse(tree)
			return nil
		}
	}
	return failure
}

var errNewFile = errors.New("a file was added beside a lost one")

// fetchAdded makes a folder whole, but for the entries that it shares with a base.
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
			err = errNewFile // no revision is rewritten, so this is another stage's tree
		default:
			err = transfer.Sync(ctx, f.Store, pool, e.Tree, transfer.SyncOptions{})
			if Refusals(err) > 0 && old.Kind == manifest.Dir {
				err = f.fetchAdded(ctx, e.Tree, old.Tree, pool)
			}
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
