package origin

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/disk"
	"github.com/harborline/slipway/internal/protocol/control"
)

// reportEvery is how often a waiting caller may be told that the node is at work.
const reportEvery = 200 * time.Millisecond

// activity tells the callers of long calls that the node is still at work, since
// a timeout alone can't tell a large import from a dead node.
type activity struct {
	disk *disk.Health
	head func() trust.SignedRoot

	steps      atomic.Int64  // of work under way on this node
	peerReads  atomic.Uint64 // answers to other nodes' fetches
	keyChanges atomic.Uint64 // that have had their turn
}

// begin counts a step of local work as progress, until end is called.
func (a *activity) begin() (end func()) {
	a.steps.Add(1)
	return func() { a.steps.Add(-1) }
}

// counter changes while any publish or change of keys is advancing, here or on its way to a peer.
// Local work counts throughout, for as long as the disk answers its probes.
func (a *activity) counter() uint64 {
	if a.steps.Load() > 0 && !a.disk.Stalled() {
		return uint64(time.Now().UnixNano())
	}
	return a.peerReads.Load() + a.keyChanges.Load() + a.head().Version
}

// reportTo tells a caller whenever there has been progress, until stop is called.
func (a *activity) reportTo(caller control.Caller) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	last := a.counter()
	watching.Go(func() {
		delay.Every(ctx, reportEvery, func() {
			if now := a.counter(); now != last {
				last = now
				caller.Progress.Add(1)
			}
		})
	})
	return func() {
		cancel()
		watching.Wait()
	}
}
