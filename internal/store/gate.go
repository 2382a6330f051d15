package store

import (
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/store/index"
)

// The changeGate lets changes in only while the store is open and its index is whole.
type changeGate struct {
	index *index.Index

	// changes is shared by everything that changes the store, and held exclusively to
	// close it, recount it or rebuild its index. Reads do not take it.
	changes    sync.RWMutex
	closed     atomic.Bool
	rebuilding atomic.Bool    // a miss in the index proves nothing
	background sync.WaitGroup // the work that changes have left running
	wake       chan struct{}  // tells Maintain that there may be work
	urgent     chan struct{}  // and that it should not wait for more
}

// beginChange takes the gate for a change to the store. Unless it fails, endChange must follow.
func (g *changeGate) beginChange() error {
	g.changes.RLock()
	if err := g.usable(); err != nil {
		g.changes.RUnlock()
		return err
	}
	return nil
}

func (g *changeGate) endChange() {
	g.changes.RUnlock()
	if g.index.Damaged() {
		g.wakeMaintenance()
	}
}

// IsRecounting reports whether changes must wait for a recount or a rebuild. It never blocks.
func (g *changeGate) IsRecounting() bool {
	if !g.changes.TryRLock() {
		return true
	}
	g.changes.RUnlock()
	return false
}

// change runs work between beginChange and endChange.
func (g *changeGate) change(work func() error) error {
	if err := g.beginChange(); err != nil {
		return err
	}
	defer g.endChange()
	return work()
}

func (g *changeGate) usable() error {
	switch {
	case g.closed.Load():
		return ErrClosed
	case g.rebuilding.Load():
		return ErrRebuilding
	}
	return nil
}

// shut waits out all changes and refuses new ones. It reports whether it was first.
func (g *changeGate) shut() (first bool) {
	g.changes.Lock()
	first = !g.closed.Swap(true)
	g.changes.Unlock()
	g.background.Wait()
	return first
}

func (g *changeGate) wakeMaintenance() { signal(g.wake) }

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
