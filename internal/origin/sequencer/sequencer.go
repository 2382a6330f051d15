// Package sequencer puts a leader's publishes in one order, and commits them in groups.
//
// A publish takes a [Turn], is judged against the tip, and submits its verdict. The tip is the head
// as it will be once all earlier verdicts have committed, so the next turn needn't wait for the log.
// Whatever is submitted while earlier groups are being stored or agreed on makes the next group.
//
// Safety rests on none of this. Each verdict names the head that it was judged on, and the state refuses it as
// stale on any other. This package only makes that rare, and sees that nobody waits for a slow publish.
package sequencer

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/state"
)

// A Head is a version, which may have yet to commit.
type Head struct {
	commit.Head
	Version uint64
}

// An Item is one publish's part of a group.
type Item struct {
	state.Verdict
	// Objects are those of its tree that the followers have not been sent, children first.
	Objects []object.ID
}

// A Log is what a [Sequencer] commits to.
type Log interface {
	// Head returns the newest version that has committed.
	Head() Head
	// Store makes a group's trees durable on this node, and keeps them until release is called, even if it fails.
	Store(group []Item) (release func(), err error)
	// Append gives a command the next place in the log.
	Append(state.Command) (wait func() state.Result)
}

// A Sequencer is safe for concurrent use.
type Sequencer struct {
	log      Log
	turn     chan struct{} // full while a turn lasts
	inFlight chan struct{} // holds a token for each group
	latency  atomic.Int64  // of the last group, in nanoseconds

	mu       sync.Mutex
	waiting  []*pending // for a group
	grouping bool       // commitWaiting is running
	open     int        // verdicts whose outcome is not yet known, the waiting ones included
	tip      Head       // if any are open
	// broken says that an open verdict's version was not made, so that the tip leads nowhere.
	broken bool
	idle   chan struct{} // closed while none is open
	newest chan struct{} // closed once the last verdict to be submitted has its outcome
	// recent are the heads that the open verdicts make, after the last that has committed.
	recent []Head
}

// New returns a sequencer. It uses the log only while somebody awaits an outcome.
func New(log Log) *Sequencer {
	s := &Sequencer{log: log, turn: make(chan struct{}, 1), inFlight: make(chan struct{}, groupsInFlight), idle: make(chan struct{})}
	close(s.idle)
	s.newest = s.idle
	return s
}

// Committed returns the newest version that has committed.
func (s *Sequencer) Committed() Head {
	s.mu.Lock()
	defer s.mu.Unlock()
	head := s.log.Head()
	for _, made := range s.recent {
		if made.Same(head.Head) {
			head.Links = made.Links // which the log doesn't keep
		}
	}
	return head
}

// AwaitTip returns once the present tip has committed or failed to. Other verdicts go on meanwhile.
func (s *Sequencer) AwaitTip(ctx context.Context) error {
	s.mu.Lock()
	newest := s.newest
	s.mu.Unlock()
	return await(ctx, newest)
}

// Pause waits until every verdict has its outcome, and lets no other in until
// release is called. That may be done more than once.
func (s *Sequencer) Pause(ctx context.Context) (release func(), err error) {
	_, release, err = s.acquire(ctx, true)
	return release, err
}

// acquire waits for the turn, and then for a tip to build on.
func (s *Sequencer) acquire(ctx context.Context, alone bool) (tip Head, release func(), _ error) {
	select {
	case s.turn <- struct{}{}:
	case <-ctx.Done():
		return Head{}, nil, ctx.Err()
	}
	release = sync.OnceFunc(func() { <-s.turn })
	s.mu.Lock()
	tip = s.tip
	idle := s.idle
	ahead := s.open > 0 && !s.broken && !alone
	s.mu.Unlock()
	if ahead {
		return tip, release, nil
	}
	if err := await(ctx, idle); err != nil {
		release()
		return Head{}, nil, err
	}
	return s.Committed(), release, nil
}

func await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
