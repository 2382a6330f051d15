package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/trust"
)

// catchUp names the use of the store by the fetch of many versions.
const catchUp = "catch-up"

func (r *replica) FetchEntry(ctx context.Context, from consensus.Member, index uint64, data []byte) error {
	command, err := state.DecodeCommand(data)
	tree := command.Tree()
	if err != nil || tree.IsZero() {
		return err
	}
	r.peers.prefer(from)
	upload := uploadName(command.By, command.Publish.ID)
	defer r.leases.use(upload)()
	err = r.fetchAndPin(ctx, tree, index)
	if r.disk.noteFetch(err); err != nil {
		return err
	}
	r.leases.drop(upload)
	return nil
}

func (r *replica) FetchSnapshot(ctx context.Context, from consensus.Member, index uint64, snapshot []byte) error {
	restored, err := state.Restore(r.first, snapshot)
	if err != nil {
		return err
	}
	r.peers.prefer(from)
	return r.fetchVersions(ctx, restored.Roots(), index)
}

func (r *replica) FetchRetained(ctx context.Context, peers []consensus.Member) error {
	r.peers.prefer(peers...)
	if err := r.fetchVersions(ctx, view(r, (*state.State).Roots), 0); err != nil {
		return err
	}
	if err := r.reconcile(); err != nil || len(peers) == 0 {
		return err
	}
	return r.refill(ctx, peers)
}

// refill fetches what the store has lost of the versions that it lists.
func (r *replica) refill(ctx context.Context, peers []consensus.Member) error {
	defer r.leases.use(catchUp)()
	incomplete := r.store.Incomplete()
	for _, root := range slices.Backward(view(r, (*state.State).Roots)) {
		if slices.Contains(incomplete, root.Version) {
			if err := r.fetchAndPin(ctx, root.Tree, 0); err != nil {
				return fmt.Errorf("fetch version %d again: %w", root.Version, err)
			}
		}
	}
	damaged, _ := r.store.Damaged()
	before := r.store.Stats().Damaged
	var voters []fetch.Source // a member that is still joining proves nothing by lacking an object
	for _, m := range peers {
		voters = append(voters, r.peers.source(m))
	}
	pool := fetch.NewPool(fetch.PoolOptions{Logger: r.log})
	pool.SetSources(voters)
	err := transfer.Mend(ctx, r.store, pool, damaged, r.log)
	// A majority held all that was acknowledged, so any majority of the peers includes one of them.
	if short, ok := errors.AsType[*fetch.IncompleteError](err); err != nil && (!ok || short.Refusals <= len(voters)/2) {
		return fmt.Errorf("replace damaged objects: %w", err)
	}
	// A damaged object may be garbage, so those that the peers lack hold nothing up.
	if left := r.store.Stats().Damaged; left > 0 && (err == nil || left < before) {
		return errors.New("more of them are damaged")
	}
	return nil
}

// fetchVersions takes the newest first, as it holds most of the bytes and has
// longest to live, and then the oldest, which expires next. If one does expire
// on the way, what has arrived is kept for the next try.
func (r *replica) fetchVersions(ctx context.Context, roots []trust.SignedRoot, index uint64) error {
	defer r.leases.use(catchUp)()
	held := r.heldVersions()
	newest := max(len(roots)-1, 0)
	for _, root := range slices.Concat(roots[newest:], roots[:newest]) {
		if held[root.Version] || r.expiredHere(root.Version) {
			continue
		}
		if err := r.fetchAndPin(ctx, root.Tree, index); err != nil {
			return fmt.Errorf("fetch version %d: %w", root.Version, err)
		}
	}
	r.leases.drop(catchUp)
	return nil
}

func (r *replica) fetchAndPin(ctx context.Context, tree object.ID, until uint64) error {
	if err := r.fetchTree(ctx, tree, r.peers.pool, 0); err != nil {
		return err
	}
	unpin, err := r.pins.pin(tree, until)
	unpin()
	return err
}

// fetchTree makes a tree whole in the store. The caller is using a lease.
func (r *replica) fetchTree(ctx context.Context, tree object.ID, pool *fetch.Pool, wait time.Duration) error {
	done := make(chan struct{})
	for { // an entry often arrives while the fetch ahead of it still runs
		other, busy := r.syncing.LoadOrStore(tree, done)
		if !busy {
			break
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer close(done)
	defer r.syncing.Delete(tree)
	return transfer.Sync(ctx, r.store, pool, tree, transfer.SyncOptions{Wait: wait})
}
