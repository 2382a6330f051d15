package indexguard

import (
	"errors"
	"sync/atomic"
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
type Growth struct{ holder *atomic.Pointer[Growth] }

// NewGrowth returns one that must be released when its request ends.
func (g *Guard) NewGrowth() *Growth { return &Growth{&g.growing} }

func (g *Growth) claim() error {
	if g == nil || g.holder.CompareAndSwap(nil, g) || g.holder.Load() == g {
		return nil
	}
	return ErrCrowded
}

// Release lets another request make one.
func (g *Growth) Release() { g.holder.CompareAndSwap(g, nil) }
