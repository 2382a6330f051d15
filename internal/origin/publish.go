package origin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
)

func (n *node) publish(ctx context.Context, from control.Caller, request control.Request, body io.Reader) (control.Outcome, error) {
	n.hearOfRecovery(request.KeyList)
	t, grant, err := n.admit(ctx, from, credential.Publisher)
	if err == nil {
		err = n.checkRequest(request)
	}
	if err == nil {
		err = n.witness(request.Seen)
	}
	if err == nil {
		err = n.checkKeyOf(ctx, request.Seen)
	}
	if err != nil {
		return control.Outcome{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)()
	defer reportProgress(from, n.work)()
	free, err := n.publishing.take(ctx, from.Identity)
	if err != nil {
		return control.Outcome{}, n.elsewhere(errNotLeader) // or the caller has gone
	}
	defer free()
	upload := uploadName(from.Identity, request.ID)
	defer n.leases.use(upload)()
	defer t.intakes.Remove(upload)

	p := &publication{node: n, by: from.Identity, grant: grant, intake: n.intake(t, upload), Request: request}
	defer p.close()
	result := p.run(ctx, body)
	if _, refused := errors.AsType[control.Decided](result.Err); result.Landed || refused || request.DryRun {
		n.leases.drop(upload)
	} else if _, retry := errors.AsType[*control.RetryError](result.Err); result.Err != nil && !retry && t.ctx.Err() != nil {
		result.Err = n.elsewhere(errors.New("this node no longer leads"))
	} else {
		result.Err = n.escalate(ctx, upload, result.Err)
	}
	if result.Outcome.Made && !result.Outcome.Repeated {
		t.register.Published(result.Outcome.Version, time.Now())
	}
	return result.Outcome, result.Err
}

func (n *node) checkRequest(r control.Request) error {
	err := errors.Join(state.CheckRequestID(r.ID), trust.Root{Repository: n.config.Repo.Name, Version: 1, Message: r.Message}.Validate())
	if r.Scope != "" {
		err = errors.Join(err, manifest.CheckPath(string(r.Scope)))
	}
	if len(r.Undoes) > control.MaxName {
		err = errors.Join(err, errors.New("what it undoes is too long to record"))
	}
	if len(r.Name) > control.MaxName {
		err = errors.Join(err, fmt.Errorf("the publish's id is %d bytes long; the limit is %d", len(r.Name), control.MaxName))
	}
	if err != nil {
		return fail.As(fail.ErrUsage, "%w", err)
	}
	return nil
}

// checkKeyOf refuses a publisher that has seen a later version under a key which
// the origin doesn't know, as after losing a rotation. That root can't be
// verified, so it stops nobody else.
func (n *node) checkKeyOf(ctx context.Context, seen []byte) error {
	root, err := trust.ParseRoot(seen)
	if err != nil || root.Version <= n.head().Version {
		return nil //nolint:nilerr // a publisher need not have seen any
	}
	if err := n.confirm(ctx); err != nil {
		return err
	}
	if _, err := view(n.replica, (*state.State).Chain).OpenRoot(seen); errors.Is(err, trust.ErrUnknownKey) {
		return fmt.Errorf("this publisher has seen version %d, under a key that the origin lacks (its head is %d), "+
			"so the origin has lost data; run slipway recover", root.Version, n.head().Version)
	}
	return nil
}

// work changes while any publish is advancing, here or on its way to a peer. Work
// on a disk counts throughout, for as long as that disk answers its probes.
func (n *node) work() uint64 {
	if n.preparing.Load() > 0 && !n.disk.stalled() {
		return uint64(time.Now().UnixNano())
	}
	return n.peerReads.Load() + n.head().Version
}

// A publication is one request on its way to the log.
type publication struct {
	control.Request
	node   *node
	by     credential.Identity
	grant  control.Grant
	intake *intake

	changes func(context.Context) changeSeq
	base    *object.ID
	// Of the last draft: the first manifests that it made, and the size of its new files.
	newBytes uint64
	newNodes []object.ID

	mu      sync.Mutex
	cleanup []func()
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

func (p *publication) run(ctx context.Context, body io.Reader) state.Result {
	if result, known := p.decision(); known {
		return result
	}
	if err := p.open(ctx, body); err != nil {
		return state.Result{Err: err}
	}
	if p.DryRun {
		return p.dryRun(ctx)
	}
	verdict, err := p.prepare(ctx)
	if errors.Is(err, control.ErrIncomplete) && p.salvage(ctx) {
		verdict, err = p.prepare(ctx)
	}
	if err != nil {
		return state.Result{Err: err}
	}

	endTurn, err := p.node.takeTurn(ctx)
	if err != nil {
		return state.Result{Err: err}
	}
	defer endTurn()
	for {
		if head := p.node.head(); head.Version != verdict.Head || p.node.takedowns().Serial != verdict.Takedowns {
			if result, known := p.decision(); known { // a retry overtook its original
				return result
			}
			verdict, err = p.judge(ctx, head)
			if err == nil {
				err = p.pin(verdict)
			}
			if err != nil {
				return state.Result{Err: err}
			}
		}
		if result := p.node.propose(state.Command{By: p.by, Publish: &verdict}); !errors.Is(result.Err, state.ErrStale) {
			return result
		}
	}
}

// takeTurn waits for the serial point.
func (n *node) takeTurn(ctx context.Context) (end func(), err error) {
	select {
	case n.serial <- struct{}{}:
		return sync.OnceFunc(func() { <-n.serial }), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p *publication) decision() (state.Result, bool) {
	p.node.mu.RLock()
	defer p.node.mu.RUnlock()
	return p.node.state.Decision(p.by, p.ID, p.Name)
}

// prepare does all that can be done beside other publishes: it checks the files,
// builds the tree on the present head, and has it made durable on a majority. If
// the head then moves, only the manifests are made again.
func (p *publication) prepare(ctx context.Context) (verdict state.Publish, err error) {
	n := p.node
	group, checking := errgroup.WithContext(ctx)
	if p.Revert == 0 {
		group.Go(func() error {
			defer n.busy()()
			p.intake.halt()
			return n.checker.checkFiles(checking, p.changes(checking))
		})
	}
	group.Go(func() (err error) {
		verdict, err = p.judge(checking, n.head())
		if err != nil || verdict.Next == nil {
			return err
		}
		n.patches.Prepare(n.head().Tree, verdict.Next.Tree)
		group.Go(func() error { return p.pin(verdict) })
		// Under ctx, so that the slower peers carry on after the majority is done.
		if !p.intake.spread(ctx, verdict.Next.Tree, p.newNodes) && n.store.Stats().Damaged > 0 {
			// The damage may be to the only copy, and the entry would then hold up the log.
			return incomplete(errors.New("its disk has damaged some"))
		}
		return nil
	})
	err = group.Wait()
	if verdict.Refusal != nil && errors.Is(verdict.Refusal.Err(), fail.ErrTakenDown) {
		return verdict, nil // the check may have found those bytes erased again
	}
	return verdict, err
}

// busy counts local work as progress until its result is called.
func (n *node) busy() (done func()) {
	n.preparing.Add(1)
	return func() { n.preparing.Add(-1) }
}

func (p *publication) pin(verdict state.Publish) error {
	if verdict.Next == nil {
		return nil
	}
	defer p.node.busy()()
	release, err := p.node.pins.pin(verdict.Next.Tree, 0)
	p.onClose(release)
	return err
}

func (p *publication) dryRun(ctx context.Context) state.Result {
	if err := p.node.confirm(ctx); err != nil {
		return state.Result{Err: err}
	}
	head := p.node.head()
	verdict, err := p.judge(ctx, head)
	if verdict.Refusal != nil {
		err = verdict.Refusal.Err()
	}
	outcome := verdict.Counts.Outcome(head)
	return state.Result{Err: err, Settlement: control.Settlement{Outcome: outcome}}
}
