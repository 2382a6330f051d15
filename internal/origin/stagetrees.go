package origin

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/lease"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store/refs"
)

const (
	// stagingJob begins the names, in the lease table, of the jobs that store a stage's tree. No upload's name has a space.
	stagingJob = "stage "
	// replacedFor is how long a follower may still be sent the entry of a stage's tree that has been
	// replaced. That happens at each group, and one that lags by more gets a snapshot.
	replacedFor = 10 * time.Second
)

// A stageTree is one that the state has, or lately had.
type stageTree struct {
	index    uint64    // at or after its entry
	replaced time.Time // zero while the state has it
}

func (r *replica) stages() state.Stages { return view(r, (*state.State).Stages) }

// acquireStage returns a stage as of a revision, and keeps its tree until release.
func (r *replica) acquireStage(at control.StageRevision) (_ state.Stage, release func(), _ error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	found, err := r.state.Stages().At(at)
	if err != nil {
		return state.Stage{}, nil, err
	}
	release, held := r.store.AcquireRef(refs.Hashed(refs.Stage, found.Tree))
	if !held {
		return state.Stage{}, nil, awaitRepair(fmt.Errorf("it lacks stage %q", at.Name))
	}
	return found, release, nil
}

// trackStages follows a change of the state's stages, as of a log index. It needs mu.
func (r *replica) trackStages(index uint64, before []object.ID) {
	after := r.state.Stages().Trees()
	if slices.Equal(before, after) {
		return
	}
	for _, tree := range before {
		if !slices.Contains(after, tree) {
			r.stageTrees[tree] = stageTree{r.stageTrees[tree].index, time.Now()}
		}
	}
	for _, tree := range after {
		if !slices.Contains(before, tree) {
			r.stageTrees[tree] = stageTree{index: index}
		}
	}
}

// noteStaging is told of each entry that names a stage's tree, whether or not the state took it. It needs mu.
func (r *replica) noteStaging(index uint64, tree object.ID) {
	noted := stageTree{index: index}
	if !slices.Contains(r.state.Stages().Trees(), tree) {
		noted.replaced = time.Now()
	}
	r.stageTrees[tree] = noted
}

// neededStageTrees returns those that the state has or lately had, and forgets the others.
func (r *replica) neededStageTrees() []object.ID {
	r.mu.Lock()
	defer r.mu.Unlock()
	needed := slices.Collect(maps.Keys(r.stageTrees))
	for tree, known := range r.stageTrees {
		if !known.replaced.IsZero() && time.Since(known.replaced) >= replacedFor {
			r.stageRefs.Linger(tree, lingerFor)
			r.noteExpired(known.index)
			delete(r.stageTrees, tree)
		}
	}
	return needed
}

// discloseSpreading lets the public have the content of the stages that are spreading.
func (r *replica) discloseSpreading() {
	for _, open := range r.stages().Open {
		if open.Spreading {
			r.store.Disclose(open.Content)
		}
	}
}

// fetchStagings is [replica.FetchEntries] for groups of publishes to stages. The other publishes share their round trips.
func (r *replica) fetchStagings(ctx context.Context, leader consensus.Member, groups []state.Staging, others state.Command, last loggedCommand) error {
	if len(groups) == 0 {
		return nil
	}
	var trees []object.ID
	orders := others.TakedownsSeen()
	for _, group := range groups {
		orders = max(orders, group.Takedowns)
	}
	if err := r.fetcher.RequireTakedowns(ctx, orders); err != nil {
		return err
	}
	defer r.leases.UseOnce()()
	for _, group := range groups {
		if !r.fetcher.TakeWithHole(ctx, group.To.Tree, group.From, r.peers.Pool) || r.stageRefs.KeepUntil(last.index, group.To.Tree) != nil {
			trees = append(trees, group.To.Tree)
		}
	}
	if err := r.fetchStages(ctx, trees, last.index, last.committed, others.Trees()...); err != nil {
		return err
	}
	for _, group := range groups {
		for _, a := range group.Additions {
			r.leases.Drop(lease.UploadName(a.By, a.ID))
		}
	}
	return r.replaceDamaged(ctx, leader)
}

// fetchStages makes stages' trees whole, and keeps them until a log index. What
// has arrived is kept for the next try, by when a stage may have grown. It makes
// a start on the trees that the caller will fetch next, under the caller's lease.
func (r *replica) fetchStages(ctx context.Context, trees []object.ID, until uint64, committed bool, next ...object.ID) error {
	if len(trees) == 0 {
		return nil
	}
	const job = stagingJob + catchUp
	defer r.leases.Use(job)()
	lacking := r.fromFirstLacking(ctx, trees)
	if len(lacking) > 0 && len(lacking)+len(next) > 1 {
		r.gatherLatest(ctx, slices.Concat(next, lacking))
	}
	for _, tree := range trees {
		err := r.fetchNamed(ctx, tree, committed)
		if err == nil {
			err = r.stageRefs.KeepUntil(until, tree)
		}
		if err != nil {
			r.noteFetch(err, job)
			return fmt.Errorf("fetch a stage: %w", err)
		}
	}
	r.leases.Drop(job)
	return nil
}
