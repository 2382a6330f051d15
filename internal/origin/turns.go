package origin

import (
	"context"
	"errors"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/sequencer"
	"github.com/harborline/slipway/internal/origin/state"
)

// A contender gets one publish its place in the order.
//
// A small publish is judged in its turn. A slow one is judged beside the others, and only carried over
// to the tip in its turn. If it has too many nodes to remake there, it is bulky: it queues behind the other bulky
// ones, and is remade under a stamp that the head has yet to reach. If others keep undoing that work, it reserves
// the paths on which they meet. Nobody waits for the clock, and nobody queues while holding a reservation.
type contender struct {
	*publication
	paid bool // it has been counted as fruitless

	misses      int  // turns that it could not use
	overlaps    int  // times that it has been judged again beside the others
	remakes     int  // times that the head has reached its stamp, since it came first among the bulky
	firstBulky  bool // the other bulky publishes wait for it
	reservation *sequencer.Reservation
}

const (
	// A publish reserves a path at its second overlap, and the whole tree after maxMisses or maxRemakes.
	freeOverlaps = 1
	maxMisses    = 6
	maxRemakes   = 2
	// stampMargin is how many seconds a bulky publish has to be remade in, before a small one's stamp reaches its own.
	stampMargin = 2
)

// A postponedError gives a turn up. The publish takes another once the function has returned.
type postponedError func(context.Context) error

func (postponedError) Error() string { return "the turn was given up" }

// commit takes turns until the request is decided.
func (c *contender) commit(ctx context.Context) state.Result {
	c.changes = c.whileGranted(c.changes)
	defer c.unreserve()
	for {
		result := c.takeTurn(ctx)
		wait, again := errors.AsType[postponedError](result.Err)
		switch {
		case errors.Is(result.Err, state.ErrStale):
			continue
		case errors.Is(result.Err, sequencer.ErrTooSlow):
			wait = c.catchUp
		case !again:
			return result
		}
		if err := wait(ctx); err != nil {
			return state.Result{Err: err}
		}
	}
}

func (c *contender) takeTurn(ctx context.Context) state.Result {
	c.yieldSlot()
	unlock, err := c.gateway.lockRequest(ctx, c.by, c.ID, c.Name)
	if err != nil {
		return state.Result{Err: err}
	}
	defer unlock()
	if result, decided := c.earlierResult(ctx); decided { // a retry or a settle overtook it
		return result
	}
	if err := c.updateLanding(ctx); err != nil { // which leaves little for the turn
		return state.Result{Err: err}
	}
	outcome, err := c.submit(ctx)
	if err != nil {
		return state.Result{Err: err}
	}
	return <-outcome
}

func (c *contender) submit(ctx context.Context) (<-chan state.Result, error) {
	release, err := c.turns.acquire(ctx, c.by)
	if err != nil {
		return nil, err
	}
	defer release()
	// Only the log knows which folders have ever been filled, and has each version that a rehearsal must be carried over.
	turn, err := c.gateway.sequencer.Take(ctx, c.KeepTimes || c.rehearsal != nil)
	if err != nil {
		return nil, err
	}
	defer turn.End()
	if err := c.useTurn(ctx, turn.Tip); err != nil {
		return nil, err
	}
	return turn.Submit(c.draft.item(), c.draft.result.Next()), nil
}

// useTurn brings the draft up to the tip during a turn, so that it can be submitted.
func (c *contender) useTurn(ctx context.Context, tip sequencer.Head) error {
	committed := c.gateway.sequencer.Committed()
	if err := c.updateLanding(ctx); err != nil {
		return err
	}
	if err := c.refresh(ctx, tip); err != nil {
		return err
	}
	if !c.draft.makesVersion() {
		return c.payIfFruitless()
	}
	if c.draft.tooManyUnsent() {
		return sequencer.ErrTooSlow
	}
	if err := c.draft.listManyPaths(ctx); err != nil {
		return err
	}
	if err := c.awaitDeletions(ctx, committed, tip); err != nil {
		return err
	}
	nodes := commit.Retained(c.replica.store.Nodes())
	before, after := manifest.Tree{Nodes: nodes, Root: tip.Tree}, manifest.Tree{Nodes: nodes, Root: c.draft.tree()}
	blocking, err := c.leader.reservations.Blocking(ctx, c.reservation, before, after)
	if blocking == nil {
		return err
	}
	return postponedError(blocking.Wait)
}

// refresh brings the draft to the tip, or fails with [sequencer.ErrTooSlow] if it knows that to take long.
func (c *contender) refresh(ctx context.Context, tip sequencer.Head) error {
	d := c.draft
	d.judge.InTurn = true
	defer func() { d.judge.InTurn = false }()
	switch {
	case d.holdsOn(tip):
		return ctx.Err() // a node that has lost the lead may have judged by an old head
	case !d.slow:
		err := d.decide(ctx, tip, c.now())
		if errors.Is(err, commit.ErrSlow) {
			d.outdated = true
			return sequencer.ErrTooSlow
		}
		return err
	case d.refusal != nil, d.outdated, d.bulky && d.result.Stale(tip.Head):
		return sequencer.ErrTooSlow
	}
	err := d.rebase(ctx, tip, c.now())
	if _, overlaps := errors.AsType[*manifest.OverlapError](err); overlaps || errors.Is(err, commit.ErrSlow) {
		return sequencer.ErrTooSlow
	}
	return err
}

func (c *contender) payIfFruitless() error {
	paid := c.paid || c.leader.fruitless.of(c.by).Allow()
	c.paid = true
	if paid {
		return nil
	}
	return postponedError(c.leader.fruitless.of(c.by).Wait)
}

// catchUp does the work that was too slow for a turn. It runs outside any turn, so it blocks no other publish.
func (c *contender) catchUp(ctx context.Context) error {
	d := c.draft
	d.slow = true
	c.misses++
	d.bulky = d.bulky || c.misses > maxMisses/2
	if d.bulky && !c.firstBulky {
		if err := c.queueAmongBulky(ctx); err != nil {
			return err
		}
	}
	if d.bulky && d.result.Stale(c.gateway.sequencer.Committed().Head) {
		c.remakes++
	}
	if c.misses > maxMisses || c.remakes > maxRemakes {
		c.reserve("")
	}
	// Until the version that overtook it has committed there is nothing to catch up with, and it would miss every turn.
	if err := c.gateway.sequencer.AwaitTip(ctx); err != nil {
		return err
	}
	defer c.activity.begin()()
	if err := c.slot.take(ctx); err != nil {
		return err
	}
	if err := c.follow(ctx); err != nil {
		return err
	}
	if !d.bulky || !d.makesVersion() {
		return d.listManyPaths(ctx)
	}
	if err := d.store(ctx); err != nil {
		return err
	}
	if d.result.Stale(c.gateway.sequencer.Committed().Head) {
		return nil
	}
	return c.follow(ctx) // which leaves little for the turn
}

// follow brings the draft to the newest version.
func (c *contender) follow(ctx context.Context) error {
	d := c.draft
	head := c.gateway.sequencer.Committed()
	defer func() { d.refusalStands = d.refusal != nil }()
	if d.holdsOn(head) {
		return nil
	}
	stamp := c.now()
	if d.bulky {
		stamp = max(stamp+stampMargin, head.Stamp+1)
	}
	if d.refusal != nil || d.outdated {
		return d.decide(ctx, head, stamp)
	}
	err := d.rebase(ctx, head, stamp)
	overlap, overlaps := errors.AsType[*manifest.OverlapError](err)
	if !overlaps {
		return err
	}
	c.overlaps++
	if c.overlaps > freeOverlaps {
		c.reserve(overlap.Path)
	}
	return d.decide(ctx, head, stamp)
}

// queueAmongBulky waits until the bulky publishes that came earlier have ended. Side by side, each would undo the others' work.
func (c *contender) queueAmongBulky(ctx context.Context) error {
	c.unreserve()
	c.slot.release() // the first may be of the same publisher
	if err := c.gateway.bulky.Acquire(ctx, 1); err != nil {
		return err
	}
	c.onClose(func() { c.gateway.bulky.Release(1) })
	c.firstBulky = true
	return nil
}

func (c *contender) reserve(path string) {
	if !c.reservation.IsHeld() {
		c.reservation = c.leader.reservations.Reserve(path)
	}
	c.reservation.Widen(path)
	// A short request can take any time to judge. Beyond its own folders a key gets only what its changes and nodes should need.
	// The nodes of every try count, so a large publish has longer each time.
	if !commit.MayRead(c.grant, manifest.Change{Path: c.reservation.Path()}) {
		const least, perChange, perNode = 2 * time.Second, 20 * time.Microsecond, 200 * time.Microsecond
		d := c.draft
		time.AfterFunc(least+time.Duration(d.result.Asked)*perChange+time.Duration(d.nodesMade)*perNode, c.reservation.Release)
	}
}

func (c *contender) unreserve() {
	if c.reservation != nil {
		c.reservation.Release()
		c.reservation = nil
	}
}
