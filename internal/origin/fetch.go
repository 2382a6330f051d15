package origin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/origin/lease"
	"github.com/harborline/slipway/internal/origin/replication"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/transfer"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// catchUp names the job, in the lease table, that fetches many versions.
const catchUp = "catch-up"

// keepPrefetched keeps a tree that the leader is about to propose, so that its
// entry finds nothing left to sync but itself.
func (r *replica) keepPrefetched(request replication.Request) error {
	if request.Upload == archiving {
		return r.recordRefs.KeepUntil(0, request.Tree)
	}
	if strings.HasPrefix(request.Upload, listJob) {
		defer r.leases.Drop(request.Upload)
		r.recordRefs.Linger(request.Tree, longestLinger)
		return r.recordRefs.KeepUntil(0, request.Tree)
	}
	if strings.HasPrefix(request.Upload, stagingJob) {
		return r.stageRefs.KeepUntil(0, request.Tree)
	}
	r.patches.Prepare(r.head().Tree, request.Tree)
	return r.entryRefs.KeepUntil(0, request.Tree)
}

// noteFetch records how a fetch ended. On a full disk its jobs give up what they have
// stored, since their leases also keep all that has expired or been abandoned since they began.
func (r *replica) noteFetch(err error, jobs ...string) {
	r.disk.NoteFetch(err)
	if !errors.Is(err, store.ErrFull) {
		return
	}
	for _, job := range jobs {
		r.leases.Evict(job)
	}
}

// FetchEntries makes the trees that entries name whole and durable. The log calls it on a
// follower before it stores them, so no node acknowledges a version that it lacks.
func (r *replica) FetchEntries(ctx context.Context, from consensus.Member, entries []consensus.Entry) error {
	r.peers.Prefer(from)
	var commands []loggedCommand
	for _, e := range entries {
		command, err := state.DecodeCommand(e.Data)
		if err != nil {
			return err
		}
		commands = append(commands, loggedCommand{command, e.Index, e.Committed})
	}
	var fetching errgroup.Group
	fetching.Go(func() error { return r.fetchRecords(ctx, commands) })
	fetching.Go(func() error { return r.fetchChanges(ctx, from, commands) })
	return fetching.Wait()
}

type loggedCommand struct {
	state.Command
	index     uint64
	committed bool
}

// fetchRecords takes the entries' segments and lists of paths.
func (r *replica) fetchRecords(ctx context.Context, entries []loggedCommand) error {
	for _, e := range entries {
		trees := e.Lists()
		if len(trees) > 0 && len(entries) == 1 {
			r.inbox.AwaitTree(ctx, time.Second, trees[len(trees)-1])
		}
		if e.Archive != nil {
			trees = append(trees, e.Archive.Tree)
		}
		for _, tree := range trees {
			if err := r.fetchRecord(ctx, tree, e.index, e.committed); err != nil {
				return err
			}
		}
	}
	return nil
}

// fetchChanges takes the stages before the publishes, which may land them.
func (r *replica) fetchChanges(ctx context.Context, from consensus.Member, entries []loggedCommand) error {
	var publishes state.Command
	var stagings []state.Staging
	for _, e := range entries {
		publishes.Group = append(publishes.Group, e.Verdicts()...)
		if e.Staging != nil && !e.Staging.To.Tree.IsZero() {
			stagings = append(stagings, *e.Staging)
		}
	}
	last := entries[len(entries)-1]
	trees := publishes.Trees()
	if len(trees) == 0 {
		return r.fetchStagings(ctx, from, stagings, state.Command{}, last)
	}
	var uploads []string
	for _, v := range publishes.Group {
		upload := lease.UploadName(v.By, v.ID)
		uploads = append(uploads, upload)
		defer r.leases.Use(upload)()
	}
	if err := r.fetchStagings(ctx, from, stagings, publishes, last); err != nil {
		r.noteFetch(err, uploads...)
		return err
	}
	if len(entries) == 1 { // any more have waited already
		r.inbox.AwaitTree(ctx, time.Second, trees[len(trees)-1])
	}
	err := r.fetchPublished(ctx, from, trees, publishes.TakedownsSeen(), last)
	r.noteFetch(err, uploads...)
	if err != nil {
		return err
	}
	for _, upload := range uploads {
		r.leases.Drop(upload)
	}
	return nil
}

// fetchPublished makes trees whole, given the serial of the orders that they were checked against, and keeps them until the last entry is applied.
func (r *replica) fetchPublished(ctx context.Context, leader consensus.Member, trees []object.ID, orders uint64, last loggedCommand) error {
	if err := r.fetcher.RequireTakedowns(ctx, orders); err != nil {
		return err
	}
	lacking := r.fromFirstLacking(ctx, trees)
	if _, far := r.peers.FarLeader(); far && len(lacking) == 1 && r.fetcher.HasMissed(ctx, lacking[0]) {
		r.gatherLatest(ctx, lacking)
	}
	if len(lacking) > 1 {
		if err := r.gather(ctx, lacking); err != nil {
			return err
		}
	}
	for _, tree := range lacking {
		if err := r.fetchNamed(ctx, tree, last.committed); err != nil {
			return err
		}
	}
	if err := r.entryRefs.KeepUntil(last.index, trees...); err != nil {
		return err
	}
	return r.replaceDamaged(ctx, leader)
}

// fromFirstLacking seals trees until one lacks an object, and returns the rest. Their fetch meets any error again.
func (r *replica) fromFirstLacking(ctx context.Context, trees []object.ID) []object.ID {
	for len(trees) > 0 && r.store.Seal(ctx, trees[0]) == nil {
		trees = trees[1:]
	}
	return trees
}

// gather fetches for many trees in the round trips of a few. It takes the latest together, a level of all at a time.
// Then it finishes the newest, after which the rest have little in common that is missing.
func (r *replica) gather(ctx context.Context, trees []object.ID) error {
	r.gatherLatest(ctx, trees)
	if err := r.fetcher.Tree(ctx, trees[len(trees)-1], r.peers.Pool); err != nil {
		return err
	}
	var runs errgroup.Group
	runs.SetLimit(historyRuns)
	for run := range slices.Chunk(trees, gathered) {
		runs.Go(func() error {
			transfer.Gather(ctx, r.store, r.peers.Pool, run)
			return nil
		})
	}
	return runs.Wait()
}

func (r *replica) gatherLatest(ctx context.Context, trees []object.ID) {
	unlock, err := r.gathering.Lock(ctx, struct{}{})
	if err != nil {
		return
	}
	defer unlock()
	trees = trees[max(0, len(trees)-4*gathered):]
	var used []*fetch.Pool
	transfer.GatherWide(ctx, r.store, func() []*fetch.Pool {
		pools := r.peers.NewCatchUpPools()
		used = append(used, pools...)
		return pools
	}, trees, r.askForNewNodes(ctx, trees), r.fetcher.AskForPush)
	for _, pool := range used {
		r.peers.CountFetched(pool)
	}
}

// askForNewNodes returns what a far leader lists of the nodes that some trees add to this node's newest, or nil.
func (r *replica) askForNewNodes(ctx context.Context, trees []object.ID) []object.ID {
	leader, far := r.peers.FarLeader()
	newest, hasOne := r.store.Newest()
	lacksATop := slices.ContainsFunc(trees, func(tree object.ID) bool { return !r.store.Holds(tree) })
	if !far || !hasOne || !lacksATop || len(trees) > replication.MaxListedTrees {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	nodes, _ := replication.NewNodesCall.Do(ctx, r.peers.Control(leader), slices.Concat([]object.ID{newest.Tree}, trees)) // release 0.7.0 has no such call
	return nodes
}

// replaceDamaged fetches the objects that are known to be damaged here. A fetch stops at
// a sealed node, and so passes over them. What the leader lacks is no part of its tree.
func (r *replica) replaceDamaged(ctx context.Context, leader consensus.Member) error {
	damaged, _ := r.store.Damaged()
	if len(damaged) == 0 {
		return nil
	}
	err := transfer.RepairOnce(ctx, r.store, r.poolOf([]consensus.Member{leader}), damaged, r.log)
	if err != nil && replication.Refusals(err) == 0 {
		return fmt.Errorf("replace damaged objects: %w", err)
	}
	return nil
}

// FetchSnapshot is FetchEntries for every version in a snapshot, and the record.
func (r *replica) FetchSnapshot(ctx context.Context, from consensus.Member, index uint64, snapshot []byte) error {
	restored, err := state.Restore(r.first, snapshot)
	if err != nil {
		return err
	}
	if _, lacks := restored.Lacks(r.head().Note); lacks {
		return consensus.ErrForked
	}
	r.peers.Prefer(from)
	if err := r.board.AdoptTakedowns(restored.Takedowns()); err != nil {
		return err
	}
	r.firstCopySize.Store(restored.Head().Size)
	var fetching errgroup.Group
	fetching.Go(func() error {
		for _, tree := range restored.Record.Trees() {
			if err := r.fetchRecord(ctx, tree, index, true); err != nil {
				return err
			}
		}
		return nil
	})
	fetching.Go(func() error {
		defer r.leases.UseOnce()()
		if err := r.fetchStages(ctx, restored.Stages().Trees(), index, true, treesOf(r.lackingOf(restored.Roots()))...); err != nil {
			return err
		}
		return r.fetchVersions(ctx, restored.Roots(), index)
	})
	return fetching.Wait()
}

// firstCopy says how far a node that has no version has come with its first. It is empty for any other.
func (r *replica) firstCopy() string {
	size := r.firstCopySize.Load()
	if _, hasOne := r.store.Newest(); hasOne || size == 0 {
		return ""
	}
	return fmt.Sprintf("fetching its first copy: %v stored, of a tree that has %v before compression", units.Bytes(r.store.Stats().LiveBytes), units.Bytes(size))
}

// fetchVersions makes the trees of the versions that the store lacks whole, and
// keeps them until a log index. If one expires on the way, what has arrived is kept
// for the next try.
func (r *replica) fetchVersions(ctx context.Context, roots []trust.SignedRoot, until uint64) error {
	lacking := r.lackingOf(roots)
	if len(lacking) == 0 {
		return nil
	}
	defer r.leases.Use(catchUp)()
	err := r.fetchHistory(ctx, lacking)
	if err == nil {
		err = r.entryRefs.KeepUntil(until, treesOf(lacking)...)
	}
	r.noteFetch(err, catchUp)
	if err != nil {
		return err
	}
	r.leases.Drop(catchUp)
	return nil
}

func (r *replica) lackingOf(roots []trust.SignedRoot) []trust.SignedRoot {
	lacking, _ := compareVersions(roots, r.store.VersionNumbers())
	return slices.DeleteFunc(lacking, func(root trust.SignedRoot) bool { return r.expiredHere(root.Version) })
}

func treesOf(roots []trust.SignedRoot) (trees []object.ID) {
	for _, root := range roots {
		trees = append(trees, root.Tree)
	}
	return trees
}

const (
	// historyRuns is how many runs of consecutive versions are fetched side by side.
	historyRuns = 16
	// gathered is how many versions of a run share their requests.
	gathered = 64
)

// fetchHistory takes the newest version first, as it holds most of the bytes and
// has longest to live. Then it takes the first of each run, from the oldest, which
// expires next. After that the runs have next to nothing in common that is missing.
func (r *replica) fetchHistory(ctx context.Context, roots []trust.SignedRoot) error {
	fetchEach := func(ctx context.Context, roots []trust.SignedRoot) error {
		for _, root := range roots {
			if err := r.fetchCommitted(ctx, root.Tree); err != nil {
				return fmt.Errorf("fetch version %d: %w", root.Version, err)
			}
		}
		return nil
	}
	r.gatherLatest(ctx, treesOf(roots)) // or a far node would need many round trips for each run, while versions expire
	runs := slices.Collect(slices.Chunk(roots, len(roots)/historyRuns+1))
	first := []trust.SignedRoot{roots[len(roots)-1]}
	for _, run := range runs {
		first = append(first, run[0])
	}
	if err := fetchEach(ctx, first); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, run := range runs {
		group.Go(func() error {
			for some := range slices.Chunk(run, gathered) {
				transfer.Gather(ctx, r.store, r.peers.Pool, treesOf(some))
				if err := fetchEach(ctx, some); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
