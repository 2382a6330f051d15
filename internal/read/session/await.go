package session

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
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

// A TakedownWatch keeps a long poll on every origin node and listed mirror, so that the reader
// has each order as soon as any server that it can reach does. It is for one goroutine.
type TakedownWatch struct {
	reader   *Reader
	notify   func()
	polls    map[string]context.CancelFunc // by URL
	watching sync.WaitGroup
}

// WatchTakedowns returns a watch that calls notify after new orders. It begins at its first Update.
func (r *Reader) WatchTakedowns(notify func()) *TakedownWatch {
	return &TakedownWatch{reader: r, notify: notify, polls: map[string]context.CancelFunc{}}
}

// Update watches the servers that are listed now, and no others.
func (w *TakedownWatch) Update(ctx context.Context) {
	set := w.reader.known()
	listed := map[string]bool{}
	for _, url := range set.OriginURLs {
		listed[url] = true
	}
	for _, m := range set.Listed {
		listed[m.URL] = true
	}
	for url, stop := range w.polls {
		if !listed[url] {
			stop()
			delete(w.polls, url)
		}
	}
	for url := range listed {
		if w.polls[url] != nil {
			continue
		}
		polling, stop := context.WithCancel(ctx)
		w.polls[url] = stop
		w.watching.Go(func() { w.poll(polling, w.reader.servers([]string{url})[0]) })
	}
}

// Close ends the polls, and waits for them.
func (w *TakedownWatch) Close() {
	for _, stop := range w.polls {
		stop()
	}
	w.watching.Wait()
}

// poll holds no lock while it asks, so a server that stalls delays no other.
func (w *TakedownWatch) poll(ctx context.Context, c *wire.Client) {
	r := w.reader
	for ctx.Err() == nil {
		next, serial := time.Now().Add(time.Second), r.KnownTakedowns().Serial
		a, err := c.Watch(ctx, wire.Watch{After: math.MaxInt64, Takedowns: serial + 1})
		if err == nil && a.Takedowns > r.KnownTakedowns().Serial {
			if orders, err := r.askTakedowns(ctx, c); err == nil {
				_ = r.adoptTakedowns(orders) // they are in force even if they can't be saved
			}
		}
		if r.KnownTakedowns().Serial > serial {
			w.notify()
			continue
		}
		delay.For(ctx, time.Until(next))
	}
}
