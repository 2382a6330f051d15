package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// At every start the log has the store checked, by FetchLogged and FetchRetained,
// before the node is proven, and so may vote or answer. With a sound store neither touches the
// network or writes to the disk, so they pass with the peers down or the disk full.

// FetchRetained makes every retained version whole in the store.
func (r *replica) FetchRetained(ctx context.Context, peers []consensus.Member) error {
	r.peers.Prefer(peers...)
	err := r.board.AdoptTakedowns(r.takedowns())
	if err != nil && !errors.Is(err, store.ErrFull) {
		return err
	}
	if err := r.fetchVersions(ctx, view(r, (*state.State).Roots), 0); err != nil {
		return err
	}
	for _, tree := range view(r, recordTrees) {
		taken := slices.Contains(r.store.Refs(refs.Record), refs.Hashed(refs.Record, tree)) // then repairRefs judges what it lacks
		if err := r.fetchRecord(ctx, tree, 0, true); err != nil && (!taken || r.mustAwait(err, len(peers))) {
			return err
		}
	}
	for _, tree := range r.stages().Trees() {
		taken := slices.Contains(r.store.Refs(refs.Stage), refs.Hashed(refs.Stage, tree))
		if err := r.fetchStages(ctx, []object.ID{tree}, 0, false); mayYetCome(err, len(peers)) && (!taken || r.mustAwait(err, len(peers))) {
			return err
		}
	}
	// The trees have refs, so a full disk loses nothing. It must not keep the node
	// from counting, since only the log can expire versions and make room.
	err = r.reconcile()
	if err != nil && !errors.Is(err, store.ErrFull) {
		return err
	}
	if err := r.restoreVersions(ctx, peers); err != nil {
		return err
	}
	if len(peers) == 0 {
		return nil
	}
	if err := r.listExcused(ctx); err != nil {
		return err
	}
	if err := r.repairRefs(ctx, peers); err != nil {
		return err
	}
	r.noteForgone()
	return r.checkHeadNotExcused()
}

// mayYetCome reports whether a fetch from so many voters has failed for now only. A majority held all that
// was acknowledged, so any majority of the peers includes one of them. What they lack is garbage, or
// beyond repair: its versions are not offered, and hold nothing up.
func mayYetCome(err error, peers int) bool {
	return err != nil && peers > 0 && replication.Refusals(err) <= peers/2
}

// restoreVersions brings back the retained versions that the store takes for expired. It
// does so for one whose line in the catalog is lost, if a later version has expired.
func (r *replica) restoreVersions(ctx context.Context, peers []consensus.Member) error {
	lacking, _ := compareVersions(view(r, (*state.State).Roots), r.store.VersionNumbers())
	ahead := r.retainedAhead()
	lost := slices.DeleteFunc(lacking, func(root trust.SignedRoot) bool { return !r.expiredHere(root.Version) || ahead.skips(root.Version) })
	if len(lost) == 0 {
		return nil
	}
	defer r.leases.Drop(catchUp)
	defer r.leases.Use(catchUp)()
	pool := r.poolOf(peers)
	for _, root := range slices.Backward(lost) {
		err := r.fetchTree(ctx, root.Tree, pool)
		if err == nil {
			err = r.store.Commit(root)
		}
		if mayYetCome(err, len(peers)) {
			return fmt.Errorf("fetch version %d again: %w", root.Version, err)
		}
		if err != nil {
			r.log.Warn("a retained version is lost, and reads as expired", "version", root.Version, "error", err)
		}
	}
	return nil
}

// repairRefs fetches what the store has lost of its refs. What no member has is left to [replica.repair].
func (r *replica) repairRefs(ctx context.Context, peers []consensus.Member) error {
	if r.store.Stats().Damaged == 0 {
		return nil
	}
	defer r.leases.Drop(catchUp)
	defer r.leases.Use(catchUp)()
	pool := r.poolOf(peers)
	for _, ref := range r.store.IncompleteRefs() {
		if _, retained := r.root(ref.Number()); ref.Kind == refs.Version && !retained {
			continue
		}
		if err := r.fetcher.Tree(ctx, ref.Tree, pool); r.mustAwait(err, len(peers)) {
			return fmt.Errorf("fetch %s again: %w", ref, err)
		}
	}
	if err := transfer.RepairAll(ctx, r.store, pool, r.log); r.mustAwait(err, len(peers)) && !r.mayRepairLater(err, len(peers)) {
		return fmt.Errorf("replace damaged objects: %w", err)
	}
	return nil
}

// mayRepairLater reports whether the store has only bytes that have rotted in place, and the peers that lack them too
// make a majority with this node. Such rot is no sign of an old disk, and stops no node that finds it while it runs.
func (r *replica) mayRepairLater(err error, peers int) bool {
	return len(r.store.IncompleteRefs()) == 0 && 2*replication.Refusals(err) >= peers
}

// FetchLogged makes the trees of an entry whole, which is in the log but may not be committed.
func (r *replica) FetchLogged(ctx context.Context, peers []consensus.Member, data []byte) error {
	command, err := state.DecodeCommand(data)
	if err != nil {
		return err
	}
	trees := command.Trees()
	if len(trees) == 0 || len(peers) == 0 {
		return nil // a sole member commits the entry in any case, and FetchRetained then checks it
	}
	defer r.leases.UseOnce()()
	r.peers.Prefer(peers...)                                     // for their takedowns
	_ = r.fetcher.RequireTakedowns(ctx, command.TakedownsSeen()) // a sound store passes with the peers down
	pool := r.poolOf(peers)
	for _, tree := range slices.Concat(trees, command.Lists()) {
		if command.Staging != nil && r.fetcher.TakeWithHole(ctx, tree, command.Staging.From, pool) {
			continue
		}
		err = r.fetchTree(ctx, tree, pool)
		if err == nil && r.store.Stats().Damaged > 0 {
			err = r.repairTree(ctx, tree, pool)
		}
		if replication.Refusals(err) == len(peers) {
			return fmt.Errorf("%w: %w", consensus.ErrLost, err)
		}
		if err != nil {
			return err
		}
	}
	if command.Staging != nil {
		return r.stageRefs.KeepUntil(0, trees...)
	}
	return errors.Join(r.entryRefs.KeepUntil(0, trees...), r.recordRefs.KeepUntil(0, command.Lists()...))
}

// repairTree replaces the damaged objects of a sealed tree. Only a walk through all
// of its nodes can tell those from damaged garbage.
func (r *replica) repairTree(ctx context.Context, tree object.ID, pool *fetch.Pool) error {
	for id, err := range manifest.NewNodes(ctx, r.store.NodesLessWithdrawn(), object.ID{}, tree) {
		if err != nil {
			return err
		}
		node, err := r.store.NodesLessWithdrawn().Load(ctx, id)
		if err != nil {
			return err
		}
		var damaged []object.ID
		for child := range node.Refs() {
			sound, err := r.store.Has(child.ID)
			if err != nil {
				return err
			}
			if !sound {
				damaged = append(damaged, child.ID)
			}
		}
		if len(damaged) == 0 {
			continue
		}
		if err := transfer.RepairOnce(ctx, r.store, pool, damaged, r.log); err != nil {
			return err
		}
	}
	return nil
}

// poolOf returns a pool of just these voters. A member that is still joining
// proves nothing by lacking an object.
func (r *replica) poolOf(voters []consensus.Member) *fetch.Pool {
	var sources []fetch.Source
	for _, m := range voters {
		sources = append(sources, r.peers.Reader(m))
	}
	pool := fetch.NewPool(fetch.PoolOptions{Logger: r.log})
	pool.SetSources(sources)
	return pool
}
