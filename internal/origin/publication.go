package origin

import (
	"context"
	"errors"
	"io"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/filecheck"
	"github.com/harborline/slipway/internal/origin/state"
)

// A publication is one publish request on its way to the log.
//
// What goes into the log is not its changes but their outcome, a [state.Publish]
// that is called the verdict here: a new tree, a refusal, or no change at all.
type publication struct {
	*publishService
	control.Request
	by     credential.Identity
	grant  control.Grant
	upload *activeUpload
	leader *leaderState
	sent   reading // of the publisher's clock

	// openChanges sets these two.
	changes func(context.Context) changeSeq // each call starts from the first change
	judge   *commit.Commit

	// buildTree sets these two.
	result   commit.Result
	newNodes []object.ID // the first manifest nodes that it made

	histories folderHistories // nil until NeverFilled needs them

	mu      sync.Mutex
	cleanup []func()
}

// run returns the outcome of the request, or of an earlier one that it repeats.
func (p *publication) run(ctx context.Context, body io.Reader) state.Result {
	result, decided := p.earlierResult()
	if !decided {
		result = p.runNew(ctx, body)
	} else if errors.Is(result.Err, control.ErrForgotten) && p.Name != "" {
		result = p.recall(ctx, result)
	}
	if !result.Outcome.Repeated {
		result.Outcome.Notes = p.notes()
		return result
	}
	if err := p.checkRepeat(ctx, body, result.Outcome); err != nil {
		return state.Result{Err: err}
	}
	return result
}

// notes returns those of the last tree that was built, or nil.
func (p *publication) notes() *control.Notes {
	notes := p.result.Notes
	if notes.Absent.Total+notes.StillPublic.Total == 0 && !notes.Unsearched {
		return nil
	}
	return &notes
}

// runNew takes a publish through its two phases. prepare does the slow work beside
// other publishes, and commit does the rest one publish at a time.
func (p *publication) runNew(ctx context.Context, body io.Reader) state.Result {
	if err := p.openChanges(ctx, body); err != nil {
		return state.Result{Err: err}
	}
	if p.DryRun {
		return p.dryRun(ctx)
	}
	verdict, err := p.prepare(ctx)
	if errors.Is(err, control.ErrIncomplete) && p.fetchMissing(ctx) {
		verdict, err = p.prepare(ctx)
	}
	if err == nil && verdict.Next == nil {
		err = p.leader.fruitless.wait(ctx, p.by)
	}
	if err != nil {
		return state.Result{Err: err}
	}
	return p.commit(ctx, verdict)
}

// earlierResult returns the outcome of this request, if it is a retry of one that the log has decided.
func (p *publication) earlierResult() (state.Result, bool) {
	p.replica.mu.RLock()
	defer p.replica.mu.RUnlock()
	return p.replica.state.Decision(p.by, p.ID, p.Name)
}

// prepare checks the files' hashes. Meanwhile it builds the tree on the present
// head, and has that made durable on this node and on a majority. Unless the verdict
// is a refusal, every change has then arrived and passed the check.
func (p *publication) prepare(ctx context.Context) (verdict state.Publish, err error) {
	group, groupCtx := errgroup.WithContext(ctx)
	if p.Revert == 0 { // a revert's files were checked when they were first published
		group.Go(func() error {
			defer p.activity.begin()()
			p.upload.prehasher.Stop()
			return p.checker.CheckFiles(groupCtx, p.changes(groupCtx))
		})
	}
	group.Go(func() (err error) {
		verdict, err = p.decide(groupCtx, p.replica.head())
		if err != nil || verdict.Next == nil {
			return err
		}
		p.replica.patches.Prepare(p.replica.head().Tree, verdict.Next.Tree)
		group.Go(func() error { return p.pin(verdict) })
		// Not groupCtx, so that the slower followers carry on after the majority is done.
		return p.replicate(ctx, verdict, p.upload.forwarder.SendTree)
	})
	err = group.Wait()
	if verdict.Refusal != nil && errors.Is(verdict.Refusal.Err(), fail.ErrTakenDown) {
		return verdict, nil // the check may have failed only because those bytes were erased again
	}
	return verdict, err
}

// replicate has a quorum fetch a tree, without which its entry would hold up the log.
func (p *publication) replicate(ctx context.Context, verdict state.Publish, send func(context.Context, object.ID, []object.ID, uint64) error) error {
	if verdict.Next == nil {
		return nil
	}
	defer p.activity.begin()()
	err := send(ctx, verdict.Next.Tree, p.newNodes, verdict.Takedowns)
	if err != nil && p.replica.store.Stats().Damaged > 0 { // the damage may be to the only copy
		return filecheck.Incomplete(errors.New("its disk has damaged some"))
	}
	return err
}

// fetchMissing reports whether the other nodes could supply what this one lacks
// of the upload, which may have begun under another leader.
func (p *publication) fetchMissing(ctx context.Context) bool {
	defer p.activity.begin()()
	verdict, err := p.buildTree(ctx, p.replica.head())
	if err != nil || verdict.Next == nil {
		return false
	}
	return p.replica.fetcher.InterruptedUpload(ctx, p.members, verdict.Next.Tree, p.result.NewBytes) == nil
}

// commit proposes the verdict, as of the head at its turn.
func (p *publication) commit(ctx context.Context, verdict state.Publish) state.Result {
	unlock, err := p.gateway.lockHead(ctx)
	if err != nil {
		return state.Result{Err: err}
	}
	defer unlock()
	p.changes = p.whileGranted(p.changes)
	for {
		if result, decided := p.earlierResult(); decided { // a retry or a settle overtook it
			return result
		}
		verdict, err = p.refresh(ctx, verdict)
		if err != nil {
			return state.Result{Err: err}
		}
		result := p.gateway.propose(state.Command{By: p.by, Publish: &verdict})
		if !errors.Is(result.Err, state.ErrStale) {
			return result
		}
	}
}

// refresh decides afresh if another publish or a takedown has come first. That remakes
// the manifests, but checks and sends no content again.
//
// A refusal stands, since it was right at a moment during the call. It must not be decided
// again: its changes may be unchecked, or still arriving while the head is locked.
func (p *publication) refresh(ctx context.Context, verdict state.Publish) (state.Publish, error) {
	head := p.replica.head()
	orders := p.replica.takedowns().Serial
	if verdict.Head == head.Version && verdict.Takedowns == orders {
		return verdict, nil
	}
	if verdict.Refusal != nil {
		verdict.Head = head.Version
		verdict.Takedowns = orders
		return verdict, ctx.Err() // a node that has lost the lead may have judged by an old head
	}
	verdict, err := p.decide(ctx, head)
	if err != nil {
		return verdict, err
	}
	var storing errgroup.Group
	storing.Go(func() error { return p.pin(verdict) })
	storing.Go(func() error { return p.replicate(ctx, verdict, p.upload.forwarder.SendTreeAgain) })
	return verdict, storing.Wait()
}

// pin makes the verdict's tree durable on this node, and keeps it until the publish ends.
func (p *publication) pin(verdict state.Publish) error {
	if verdict.Next == nil {
		return nil
	}
	defer p.activity.begin()()
	release, err := p.replica.pins.pin(verdict.Next.Tree)
	p.onClose(release)
	return err
}

func (p *publication) dryRun(ctx context.Context) state.Result {
	if err := p.gateway.confirm(ctx); err != nil {
		return state.Result{Err: err}
	}
	head := p.replica.head()
	verdict, err := p.decide(ctx, head)
	if err != nil {
		return state.Result{Err: err}
	}
	if verdict.Refusal != nil {
		return state.Result{Err: verdict.Refusal.Err()}
	}
	outcome := verdict.Counts.Outcome(head)
	outcome.Notes = p.notes()
	if p.Effects != nil {
		err = p.Effects(outcome, manifest.Diff(ctx, p.replica.store.Nodes(), head.Tree, p.result.Root.Tree))
	}
	return state.Result{Err: err, Settlement: control.Settlement{Outcome: outcome}}
}

func (p *publication) onClose(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.cleanup = append(p.cleanup, f)
}

func (p *publication) close() {
	for _, f := range p.cleanup {
		f()
	}
}
