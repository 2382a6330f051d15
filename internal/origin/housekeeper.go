package origin

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/refkeeper"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store/refs"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

// The housekeeper releases leases, refs and log entries, on every node.
type housekeeper struct {
	retention time.Duration
	raft      *consensus.Node
	replica   *replica
}

// run lets go of what no upload, log entry or version needs any more, and
// catches up a store that has fallen behind the state, until ctx ends.
func (h *housekeeper) run(ctx context.Context) {
	var warming sync.WaitGroup
	defer warming.Wait()
	warming.Go(func() { h.replica.keepIndexesWarm(ctx) })
	interval := min(max(h.retention/16, 250*time.Millisecond), 5*time.Second)
	warming.Go(func() { h.keepStagesFetched(ctx, interval) })
	warn := warnOnce(h.replica.log, "housekeeping failed")
	for ctx.Err() == nil {
		erased := h.replica.board.State().Erased
		err := h.replica.leases.Rotate(time.Now())
		h.replica.discloseSpreading() // again, in case one has been repaired
		err = errors.Join(err, h.replica.store.MarkDisclosed())
		if status := h.raft.Status(); status.Proven { // so the log has been replayed
			if h.replica.behind() != nil {
				err = errors.Join(err, h.replica.FetchRetained(ctx, nil))
			}
			for _, owner := range []*refkeeper.Keeper{h.replica.entryRefs, h.replica.recordRefs, h.replica.stageRefs} {
				err = errors.Join(err, owner.Sweep(status.Applied, h.treesInTransit))
			}
		}
		warn(ctx, err)

		waiting, cancel := context.WithTimeout(ctx, interval)
		// After an erasure, only leases can hold its takedown up.
		_, _ = h.replica.board.Wait(waiting, func(s *bulletin.State) bool { return s.Erased > erased })
		cancel()
	}
}

// keepStagesFetched gets the stages that a start went without. The other nodes hide those while there is no leader.
func (h *housekeeper) keepStagesFetched(ctx context.Context, interval time.Duration) {
	warn := warnOnce(h.replica.log, "can't fetch a stage that this node lacks")
	delay.Every(ctx, interval, func() {
		for _, tree := range h.replica.stages().Trees() {
			if release, held := h.replica.store.AcquireRef(refs.Hashed(refs.Stage, tree)); held {
				release()
			} else if status := h.raft.Status(); status.Proven && status.Leader.ID != 0 {
				warn(ctx, h.replica.fetchStages(ctx, []object.ID{tree}, 0, false))
			}
		}
	})
}

// compactLog stops lagging followers being sent the entries and snapshots that name expired trees.
func (h *housekeeper) compactLog(ctx context.Context) {
	for {
		select {
		case <-h.replica.expiries:
			h.raft.Compact(h.replica.expiredThrough.Load())
		case <-ctx.Done():
			return
		}
	}
}

// treesInTransit returns the trees of log entries and versions that are not yet
// in the store, and the record's. It looks in the order in which they move, so it misses none.
func (h *housekeeper) treesInTransit() (map[object.ID]bool, error) {
	entries, err := h.raft.Unapplied()
	if err != nil {
		return nil, err
	}
	trees := map[object.ID]bool{}
	for _, data := range entries {
		command, err := state.DecodeCommand(data)
		if err != nil {
			return nil, err
		}
		for _, tree := range slices.Concat(command.Trees(), command.Lists()) {
			trees[tree] = true
		}
	}
	for _, tree := range slices.Concat(view(h.replica, recordTrees), h.replica.neededStageTrees()) {
		trees[tree] = true
	}
	roots := view(h.replica, (*state.State).Roots)
	lacking, _ := compareVersions(roots, h.replica.store.VersionNumbers())
	for _, root := range lacking {
		trees[root.Tree] = true
	}
	return trees, nil
}
