package indexguard

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A move is large once it has added this fraction of a catalog's limit, which is about 100,000 symlinks.
const largeMove = 12

var (
	// ErrCrowded is no verdict. A request that gets it may be tried again once another has ended.
	ErrCrowded = errors.New("another publish of very many symlinks or indexes is under way")
	// ErrFar says that a step must be made again. To carry it would take two more copies of what others have added.
	ErrFar = errors.New("others have added very many symlinks or indexes")
)

// A Growth is one request's claim to make a large move. Only one at a time may, since each holds its catalog until it ends.
type Growth struct {
	turn *semaphore.Weighted

	mu     sync.Mutex
	isHeld bool
}

// NewGrowth returns one that must be released when its request ends.
func (g *Guard) NewGrowth() *Growth { return &Growth{turn: g.growing} }

func (g *Growth) claim() error {
	if g == nil {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.isHeld = g.isHeld || g.turn.TryAcquire(1); !g.isHeld {
		return ErrCrowded
	}
	return nil
}

// Wait follows [ErrCrowded], and returns once it is this request's turn. Nobody else may be waiting for the request meanwhile.
func (g *Growth) Wait(ctx context.Context) (err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.isHeld {
		err = g.turn.Acquire(ctx, 1)
	}
	g.isHeld = err == nil
	return err
}

// Release lets another request make one.
func (g *Growth) Release() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.isHeld {
		g.isHeld = false
		g.turn.Release(1)
	}
}
