package origin

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/keylock"
	"github.com/harborline/slipway/internal/origin/record"
	"github.com/harborline/slipway/internal/origin/stage"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// A group of publishes to a stage is full at maxStageGroup, or once its verdicts take maxStageGroupBytes of an entry's 4 MiB.
const (
	maxStageGroup      = 256
	maxStageGroupBytes = 512 << 10
)

// An addition is a publish that waits for its place in a stage.
type addition struct {
	*publication
	ctx     context.Context
	outcome chan state.Result
}

// stageQueues put each stage's publishes in one order, and commit those that have waited as a group.
// A stage waits for no other, and no version waits for a stage. The zero value is ready.
type stageQueues struct {
	// changing is held for a stage from when it is read until the log has decided what follows from that.
	changing keylock.Set[string]

	previews keptPreviews
	claims   stageClaims

	mu      sync.Mutex
	waiting map[string][]*addition // a stage is here while a goroutine commits for it
}

// add returns the outcome of a publish whose content has been checked.
func (q *stageQueues) add(ctx context.Context, p *publication) state.Result {
	a := &addition{p, ctx, make(chan state.Result, 1)}
	q.mu.Lock()
	if q.waiting == nil {
		q.waiting = map[string][]*addition{}
	}
	others, running := q.waiting[p.Stage]
	q.waiting[p.Stage] = append(others, a)
	q.mu.Unlock()
	if !running {
		p.leader.uploads.replicator.Go(func() { q.commitWaiting(p.publishService, p.leader, p.Stage) })
	}
	return <-a.outcome
}

func (q *stageQueues) commitWaiting(s *publishService, leader *leaderState, name string) {
	var undecided []*addition
	for {
		q.mu.Lock()
		undecided = append(undecided, q.waiting[name]...)
		q.waiting[name] = nil
		if len(undecided) == 0 {
			delete(q.waiting, name)
			q.mu.Unlock()
			return
		}
		q.mu.Unlock()
		undecided = (&stageGroup{publishService: s, leader: leader, name: name}).commit(undecided)
	}
}

// A stageGroup is one log entry's publishes to a stage.
type stageGroup struct {
	*publishService
	leader *leaderState
	name   string
	job    string // in the lease table

	stages  state.Stages
	head    commit.Head
	version uint64        // the head's
	preview stage.Preview // with the revisions so far

	// embargoes are the others, as read for the first revision.
	embargoes    embargoSums
	embargoesErr error

	members   []*addition // that have a verdict
	verdicts  []state.Addition
	revisions []stage.Revision
	returned  *state.Return // if they are versions that a recovery missed
	unsent    []object.ID   // the first of the objects that the followers lack
}

// begin keeps what the group stores, until end.
func (g *stageGroup) begin() (_ context.Context, end func()) {
	idle := g.activity.begin()
	ctx, cancel := context.WithCancel(g.leader.ctx)
	g.job = stagingJob + rand.Text()
	done := g.replica.leases.Use(g.job)
	return ctx, func() {
		done()
		g.replica.leases.Drop(g.job)
		cancel()
		idle()
	}
}

// prune commits a group of no publishes, after which mirrors get only the files that would land. The caller holds the stage's lock.
func (g *stageGroup) prune() error {
	ctx, end := g.begin()
	defer end()
	g.read()
	return g.propose(ctx).Err
}

// commit decides the first of some publishes, and returns those that must be tried again.
func (g *stageGroup) commit(waiting []*addition) (undecided []*addition) {
	ctx, end := g.begin()
	defer end()
	unlock, err := g.leader.stages.changing.Lock(ctx, g.name)
	if err != nil {
		return failAll(waiting, err)
	}
	defer unlock()
	defer g.keepPreview(ctx)
	if err := g.open(ctx); err != nil {
		return failAll(waiting, err)
	}
	for size := 0; len(waiting) > 0 && len(g.members) < maxStageGroup && size < maxStageGroupBytes && !g.preview.Outdated; waiting = waiting[1:] {
		size += g.admit(waiting[0])
	}
	var sealing sync.WaitGroup
	defer sealing.Wait()
	sealing.Go(func() { _ = g.replica.store.Seal(ctx, g.preview.Root.Tree) }) // a head start for keepPreview
	if len(g.members) == 0 {
		return waiting
	}

	result := g.propose(ctx)
	switch {
	case errors.Is(result.Err, state.ErrStale):
		return append(g.members, waiting...)
	case result.Err != nil:
		failAll(g.members, result.Err)
	}
	for i, own := range result.Group {
		g.members[i].outcome <- own
	}
	return waiting
}

func failAll(additions []*addition, err error) (none []*addition) {
	for _, a := range additions {
		a.outcome <- state.Result{Err: err}
	}
	return nil
}

// read takes the stage and the head as they are now.
func (g *stageGroup) read() {
	g.replica.mu.RLock()
	g.stages = g.replica.state.Stages()
	head := headOf(g.replica.state)
	g.replica.mu.RUnlock()
	g.head, g.version = head.Head, head.Version
	g.head.Stamp = max(g.head.Stamp, 1)
	for _, tree := range []object.ID{g.head.Tree, g.stages.Find(g.name).Tree} {
		_, _ = g.replica.store.Whole(tree) // so that the lease keeps it; reading it tells of any failure
	}
}

// open reads the stage and the head, and makes the preview. The caller holds the stage's lock, and then calls keepPreview.
func (g *stageGroup) open(ctx context.Context) error {
	g.read()
	w := g.replica.store.NewWriter()
	preview, err := g.stageObjects().Preview(ctx, g.stages.Find(g.name), g.head, g.leader.stages.previews.get(g.name), w.Put)
	if err := cmp.Or(w.Flush(), err); err != nil {
		return err
	}
	g.preview = preview
	return nil
}

// admit gives a publish a verdict and returns the size of that, or else its outcome.
func (g *stageGroup) admit(a *addition) (size int) {
	if result, decided := a.earlierResult(a.ctx); decided {
		a.outcome <- result
		return 0
	}
	verdict := state.Addition{By: a.by, ID: a.ID, Name: a.Name, Message: a.Message, Segments: a.segments, Shared: a.shared}
	err := g.judge(a, &verdict)
	if _, refused := errors.AsType[commit.Refusal](err); refused {
		verdict.Refusal = describeRefusal(err)
	} else if err != nil {
		a.outcome <- state.Result{Err: err}
		return 0
	}
	g.members = append(g.members, a)
	g.verdicts = append(g.verdicts, verdict)
	encoded, _ := json.Marshal(verdict) // the log meets the same error
	return len(encoded)
}

// judge applies a publish to the preview under all the rules, and makes its revision.
func (g *stageGroup) judge(a *addition, verdict *state.Addition) error {
	err := view(g.replica, func(s *state.State) error { return s.MayPublish(a.by) })
	if _, suspended := errors.AsType[*control.RetryError](err); suspended {
		return err
	}
	takesOut, checkRoom := a.Intent != nil && a.Intent.TakesOut, g.stages.CheckRoom
	if takesOut {
		checkRoom = g.stages.CheckSpareRoom
	}
	if err := cmp.Or(err, checkRoom(g.name, len(g.revisions)+1)); err != nil {
		return commit.Refusal{Err: err}
	}
	// A preview's entries get the head's own stamp, so that the next takedown covers them.
	on := commit.Head{Tree: g.preview.Root.Tree, Count: g.preview.Root.Count, Stamp: g.head.Stamp - 1, Takedowns: g.head.Takedowns, Paths: g.head.Paths, Published: g.head.Tree}
	result, err := a.draft.judge.Apply(a.ctx, on, g.head.Stamp)
	if err != nil {
		return err
	}
	if err := cmp.Or(g.checkSpreadWithin(a), g.checkEmbargo(a)); err != nil {
		return err
	}
	if err := a.takeDigest(a.ctx); err != nil {
		return err
	}
	verdict.Digest = a.digest
	if result.Root.Tree != on.Tree {
		if err := a.checkNew(a.ctx, a.now()); err != nil {
			return commit.Refusal{Err: err}
		}
		if err := a.refuseRevertedJob(a.ctx, on.Tree, result.Root.Tree); err != nil {
			return err
		}
	}
	if !a.grantCoversScope() {
		result.Notes.StillPublic = control.PathList{} // which could name staged paths outside the grant
	}
	a.draft.result = result
	if a.DryRun {
		return nil
	}

	w := g.newWriter(a.ctx, a.draft.chargeNode)
	g.note(a.draft.unsentContent...)
	effect := stage.Effect{Head: g.head, Before: on.Tree, After: result.Root.Tree, Base: a.draft.judge.BaseTree, Preview: &g.preview}
	effect.Borrows = g.borrows(a)
	effect.TakesOut, effect.AddOnly = takesOut, a.grant.AddOnly
	if a.Intent == nil || !a.Intent.SpreadOnly {
		effect.Asked = a.draft.judge
	}
	revision, err := g.stageObjects().Write(a.ctx, effect, w.Put)
	if err := cmp.Or(w.Close(), err); err != nil {
		return err
	}
	if revision.IsEmpty() {
		return nil
	}
	if err := a.draft.sealTree(a.ctx, revision.Content()); err != nil {
		return err
	}
	if verdict.Paths, err = record.Staged(manifest.Diff(a.ctx, commit.Retained(g.replica.store.Nodes()), on.Tree, result.Root.Tree)); err != nil {
		return err
	}
	verdict.Made, verdict.Base, verdict.TakesOut = true, a.Base, takesOut || revision.MayTakeOut()
	verdict.Size = revision.Size()
	verdict.Counts = state.Counts{result.Added, result.Changed, result.Deleted}
	g.revisions = append(g.revisions, revision)
	g.preview.Root, g.preview.Of = result.Root, stage.Extent{} // until the log has the revision
	g.stageObjects().Uncover(a.ctx, &g.preview, revision, g.head)
	return nil
}

// newWriter returns a place for objects of the stage's tree.
func (g *stageGroup) newWriter(ctx context.Context, charge func(object.Object) error) *nodeWriter {
	return newNodeWriter(ctx, g.replica.store, g.compressors, func(o object.Object) error {
		g.note(o.ID)
		return charge(o)
	})
}

func (g *stageGroup) note(unsent ...object.ID) {
	g.unsent = append(g.unsent, unsent[:min(len(unsent), fetch.MaxBatch-len(g.unsent))]...)
}

func (g *stageGroup) nextTrees(ctx context.Context, current state.Stage, put func(object.Object) error) (state.StageTrees, error) {
	if len(g.verdicts) == 0 {
		return g.stageObjects().Prune(ctx, current, put)
	}
	return g.stageObjects().Extend(ctx, current, g.revisions, put)
}

// propose makes the stage's next tree durable here and on a quorum, and commits the verdicts.
func (g *stageGroup) propose(ctx context.Context) state.Result {
	current := g.stages.Find(g.name)
	staging := state.Staging{Stage: g.name, Last: current.Last, From: current.Tree, Takedowns: g.head.Takedowns.Serial, Additions: g.verdicts, Return: g.returned}
	staging.Before = g.version + 1
	if g.returned != nil { // whose publishers saw none of this history's later versions
		staging.Before = g.returned.Version + 1
	}
	if len(g.verdicts) == 0 {
		sizes, err := g.stageObjects().Sizes(ctx, current)
		if err != nil {
			return state.Result{Err: err}
		}
		staging.SetSizes(current, sizes, g.replica.clusterVersion())
	}
	if len(g.revisions) > 0 || len(g.verdicts) == 0 {
		w := g.newWriter(ctx, func(object.Object) error { return nil })
		to, err := g.nextTrees(ctx, current, w.Put)
		if err := cmp.Or(w.Close(), err); err != nil {
			return state.Result{Err: err}
		}
		release, err := g.store(ctx, to.Tree)
		defer release()
		if err != nil {
			return state.Result{Err: err}
		}
		staging.To = to
	}
	result := g.gateway.propose(state.Command{Staging: &staging})
	if result.Err == nil {
		g.preview.Of = stage.ExtentOf(current, len(g.revisions))
	}
	return result
}

// store makes a stage's tree durable here and on a quorum, and keeps it until release.
func (g *stageGroup) store(ctx context.Context, tree object.ID) (release func(), _ error) {
	last := g.stages.Find(g.name).Tree
	var sending errgroup.Group
	sending.Go(func() error {
		return g.leader.uploads.replicator.NewForwarder(g.leader.ctx, ctx, g.job).SendStage(ctx, tree, last, g.unsent, g.head.Takedowns.Serial)
	})
	g.replica.fetcher.TakeWithHole(ctx, tree, last, g.replica.peers.Pool)
	release, err := g.replica.stageRefs.Keep(tree)
	return release, cmp.Or(err, sending.Wait())
}
