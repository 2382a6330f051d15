package sequencer

import (
	"context"
	"errors"
	"time"

	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/state"
)

// MaxTurn is how long a publish may keep the others waiting. A small one needs about a millisecond.
const MaxTurn = 100 * time.Millisecond

// ErrTooSlow is the outcome of a verdict that came after its turn had passed to another.
var ErrTooSlow = errors.New("the turn has passed")

// A Turn is the right to add one verdict to the order. It ends by itself after [MaxTurn],
// whatever its holder is doing.
type Turn struct {
	Tip Head

	sequencer *Sequencer
	release   func()
	expiry    *time.Timer
}

// Take waits for a turn, in order of arrival. With alone, it also waits until the tip has committed.
func (s *Sequencer) Take(ctx context.Context, alone bool) (*Turn, error) {
	tip, release, err := s.acquire(ctx, alone)
	if err != nil {
		return nil, err
	}
	return &Turn{Tip: tip, sequencer: s, release: release, expiry: time.AfterFunc(MaxTurn, release)}, nil
}

// End gives the turn up, if it still lasts.
func (t *Turn) End() {
	t.expiry.Stop()
	t.release()
}

// Submit ends the turn with a verdict on the tip, which leads to next. It returns at once, with a channel for the outcome.
// After [ErrTooSlow] or [state.ErrStale] the request is undecided, and may take another turn.
func (t *Turn) Submit(item Item, next commit.Head) <-chan state.Result {
	defer t.release()
	item.Head = t.Tip.Version
	item.Basis = &state.Basis{Tree: t.Tip.Tree, Stamp: t.Tip.Stamp}
	item.Takedowns = t.Tip.Takedowns.Serial
	item.Patterns = len(t.Tip.Paths.Immutable())
	p := &pending{Item: item, after: t.Tip, outcome: make(chan state.Result, 1)}
	if item.Next != nil {
		p.after = Head{Head: next, Version: t.Tip.Version + 1}
	}
	if t.expiry.Stop() {
		t.sequencer.enqueue(p)
	} else {
		p.outcome <- state.Result{Err: ErrTooSlow}
	}
	return p.outcome
}
