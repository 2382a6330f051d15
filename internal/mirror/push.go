package mirror

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
	"reflect"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	// A push has no regard for the receiver's window. So a slow link has only one stream for each ratePerStream.
	ratePerStream = 8e3
	// assumedRate stands in until the link has been measured. Both are in bytes a second.
	assumedRate = 1e6
)

// A subscription asks the origin to push a holder's share to it. The zero value means no subscription.
type subscription struct {
	wire.Push
	nodes []*wire.Client
}

// subscription returns the one that suits the mirror's plan, and a link of that rate.
func (s *sources) subscription(rate units.Rate) subscription {
	s.mu.Lock()
	defer s.mu.Unlock()
	streams := min(s.pool.FeedConnections(), 1<<bits.Len(uint(cmp.Or(rate, assumedRate)/ratePerStream)))
	if streams == 0 {
		return subscription{}
	}
	sub := subscription{wire.Push{Place: s.plan.Self.String(), Streams: streams}, s.nearNodes()}
	for _, holder := range s.plan.Holders {
		sub.Cell = append(sub.Cell, holder.Place.String())
	}
	return sub
}

// takePushes has the origin push the mirror's share while it is a distant holder, until ctx ends.
// That spares its whole cell the round trip of asking.
func (m *Mirror) takePushes(ctx context.Context) {
	pool := m.sources.pool
	var best units.Rate
	wanted := func() subscription {
		if m.receiver.OriginPushes() { // shreds, in place of parts
			return subscription{}
		}
		best = max(best, pool.Rate())
		sub := m.sources.subscription(best)
		sub.nodes = m.nodeChecks.answering(sub.nodes)
		return sub
	}
	for ctx.Err() == nil {
		sub := wanted()
		if sub.Streams == 0 {
			delay.Beat(ctx, time.Second)
			continue
		}
		subscribed, cancel := context.WithCancel(ctx)
		var nodes sync.WaitGroup
		for i := range sub.nodes {
			nodes.Go(func() { m.subscribe(subscribed, sub, i) })
		}
		pool.ExpectPushes(true)
		for delay.Beat(ctx, time.Second) && sub.equal(wanted()) {
			continue
		}
		pool.ExpectPushes(false)
		cancel()
		nodes.Wait()
	}
}

func (s subscription) equal(other subscription) bool {
	return reflect.DeepEqual(s.Push, other.Push) && slices.Equal(s.nodes, other.nodes)
}

// subscribe keeps one node's part of the streams open, until ctx ends. What they don't bring is asked for.
func (m *Mirror) subscribe(ctx context.Context, sub subscription, i int) {
	node := sub.nodes[i]
	for retry := (backoff{longest: time.Minute, last: time.Second}); ctx.Err() == nil; retry.pause(ctx) {
		began := time.Now()
		// If one is refused all are closed, since they may have filled a proxy's cap on connections.
		streams, open := errgroup.WithContext(ctx)
		for stream := i * sub.Streams / len(sub.nodes); stream < (i+1)*sub.Streams/len(sub.nodes); stream++ {
			push := sub.Push
			push.Stream = stream
			streams.Go(func() error { return m.takeStream(open, node, push) })
		}
		if err := streams.Wait(); !errors.Is(err, context.Canceled) {
			m.log.Debug("the origin's pushes broke off", "node", node.String(), "error", err)
		}
		if time.Since(began) > wire.PushEvery {
			retry.last = time.Second
		}
	}
}

// takeStream passes a stream's parts to the pool. The origin ends one that has lost a packet, so
// one that has brought something is opened again.
func (m *Mirror) takeStream(ctx context.Context, node *wire.Client, push wire.Push) error {
	for {
		brought := false
		err := node.Pushes(ctx, push, func(part object.Part, of int) {
			brought = true
			m.sources.pool.Pushed(node, part, of)
		})
		if !brought || !errors.Is(err, wire.ErrInterrupted) {
			return err
		}
	}
}
