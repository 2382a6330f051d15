package origin

import (
	"context"
	"errors"
	"time"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/sequencer"
	"github.com/harborline/slipway/internal/origin/state"
)

// A contender gets one publish its place in the order.
//
// A small publish is judged in its turn. A slow one is judged beside the others, and only carried over
// to the tip in its turn. If it has too many nodes to remake there, it is made ahead with a stamp that the
// head has yet to reach. If others keep undoing that work, it reserves the paths on which they meet.
type contender struct {
	*publication
	paid bool // it has been counted as fruitless

	misses      int   // turns that it could not use
	overlaps    int   // times that it has been judged again beside the others
	lead        int64 // the seconds by which it was last stamped ahead
	reservation *sequencer.Reservation
}

const (
	// A publish reserves a path at its second overlap, and the whole tree after maxMisses.
	freeOverlaps = 1
	maxMisses    = 6
	// remakeEach is a high guess at the time to remake one change.
	remakeEach = 6 * time.Microsecond
	// stampMargin is how many seconds before its stamp a version that was made ahead may commit.
	stampMargin = 2
)

// A postponedError gives a turn up. The publish takes another once the function has returned.
type postponedError func(context.Context) error

func (postponedError) Error() string { return "the turn was given up" }

// commit takes turns until the request is decided.
func (c *contender) commit(ctx context.Context) state.Result {
	c.changes = c.whileGranted(c.changes)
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
	if result, decided := c.earlierResult(); decided { // a retry or a settle overtook it
		return result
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
	// Release 0.5.0 can't read a group, and only the log knows which folders have ever been filled.
	turn, err := c.gateway.sequencer.Take(ctx, c.KeepTimes || !c.replica.hasGroups())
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
	if err := c.refresh(ctx, tip); err != nil {
		return err
	}
	if !c.draft.makesVersion() {
		return c.payIfFruitless()
	}
	if c.draft.tooManyUnsent() {
		return sequencer.ErrTooSlow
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
	switch {
	case d.holdsOn(tip):
		return ctx.Err() // a node that has lost the lead may have judged by an old head
	case !d.slow:
		return d.decide(ctx, tip, c.now())
	case d.refusal != nil, d.bulky && d.result.Stale(tip.Head):
		return sequencer.ErrTooSlow
	}
	err := d.rebase(ctx, tip, c.now())
	if _, overlaps := errors.AsType[*manifest.OverlapError](err); overlaps {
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
	// Until the version that overtook it has committed there is nothing to catch up with, and it would miss every turn.
	if err := c.gateway.sequencer.AwaitTip(ctx); err != nil {
		return err
	}
	defer c.activity.begin()()
	d := c.draft
	d.slow = true
	if err := c.slot.take(ctx); err != nil {
		return err
	}
	c.misses++
	d.bulky = d.bulky || c.misses > maxMisses/2
	if c.misses > maxMisses {
		c.reserve("")
	}
	if err := c.follow(ctx); err != nil {
		return err
	}
	if !d.bulky || !d.makesVersion() {
		return nil
	}
	if err := d.store(ctx); err != nil {
		return err
	}
	c.awaitStamp(ctx)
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
	stamp := c.stampFor(head)
	if d.refusal != nil {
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

// stampFor returns a stamp that should still be ahead of the head's once the draft has been remade.
func (c *contender) stampFor(head sequencer.Head) int64 {
	result := c.draft.result
	switch {
	case !c.draft.bulky:
		return c.now()
	case c.misses == 1:
		remake := time.Duration(result.Added+result.Changed+result.Deleted) * remakeEach
		store := min(c.draft.storeTook*5/4, 4*remake) // the first time, content had to be sent too
		c.lead = int64((remake + store).Seconds())
	case result.Stale(head.Head):
		c.lead = 2 * (c.lead + 1 + head.Stamp - result.Stamp)
	}
	return max(c.now()+stampMargin, head.Stamp+1) + c.lead
}

// awaitStamp waits until the clock is near the draft's stamp, unless the head's stamp has already passed it.
func (c *contender) awaitStamp(ctx context.Context) {
	for ctx.Err() == nil {
		near := c.now() + stampMargin
		if c.draft.result.Stamp <= near || c.gateway.sequencer.Committed().Stamp > near {
			return
		}
		delay.For(ctx, sequencer.MaxTurn)
	}
}

func (c *contender) reserve(path string) {
	if c.reservation == nil {
		c.reservation = c.leader.reservations.Reserve(path)
		c.onClose(c.reservation.Release)
	}
	c.reservation.Widen(path)
}
