package session

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

// AwaitNewer waits until the session's server says that it has a newer version or newer
// takedown orders, for [wire.MaxWait] at most. That is only a hint that a pin is worth making.
func (s *Session) AwaitNewer(ctx context.Context) (news bool) {
	watch := wire.Watch{After: math.MaxInt64, Whole: s.root.Version + 1, Takedowns: s.reader.takedowns.known.Load().Serial + 1}
	a, err := s.holder.Watch(ctx, watch)
	return err == nil && (a.Whole >= watch.Whole || a.Takedowns >= watch.Takedowns)
}

// KnownTakedowns returns the orders that the reader has, and asks no server.
func (r *Reader) KnownTakedowns() trust.Takedowns { return r.takedowns.known.Load().Takedowns }

// AwaitTakedowns watches every origin node, where an order is first in force. It returns once it
// has fetched new orders, or after [wire.MaxWait], since the nodes may have changed.
func (r *Reader) AwaitTakedowns(ctx context.Context) {
	ctx, done := context.WithTimeout(ctx, wire.MaxWait)
	defer done()
	serial := r.KnownTakedowns().Serial
	var watching sync.WaitGroup
	for _, node := range r.known().origins {
		watching.Go(func() {
			for ctx.Err() == nil {
				if a, err := node.Watch(ctx, wire.Watch{After: math.MaxInt64, Takedowns: serial + 1}); err == nil && a.Takedowns > serial {
					r.takedowns.fetching.Lock()
					_ = r.fetchTakedowns(ctx, serverSet{mirrors: []server{node}}) // it is asked again
					r.takedowns.fetching.Unlock()
				}
				if r.KnownTakedowns().Serial > serial {
					done()
				}
				delay.For(ctx, time.Second)
			}
		})
	}
	<-ctx.Done()
	watching.Wait()
}
