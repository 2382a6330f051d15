package mirror

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/push/feed"
	"github.com/harborline/slipway/internal/transfer/push/receive"
)

// takeShreds has the mirror's feeders push each version to it, until ctx ends.
func (m *Mirror) takeShreds(ctx context.Context) {
	clients := map[string]*wire.Client{}
	m.receiver.Run(ctx, func() []receive.Feeder {
		state := m.board.State()
		catchingUp := state.Whole == 0 || (!state.BehindSince.IsZero() && time.Since(state.BehindSince) > feed.KeepFor)
		if catchingUp || m.sources.transport.Limited() {
			return nil
		}
		position := m.sources.position()
		position.Nodes = m.nodeChecks.answering(position.Nodes)
		position.Absent = m.receiver.Absent
		known := clients
		clients = map[string]*wire.Client{}
		feeders := position.Feeders()
		for i, feeder := range feeders {
			url := feeder.Client.String()
			if clients[url] = known[url]; clients[url] == nil {
				clients[url] = m.sources.unmetered(url, feeder.Origin)
			}
			feeders[i].Client = clients[url]
		}
		return feeders
	})
}

// position describes the mirror's place by the origin's plan. With none, it has no feeders.
func (s *sources) position() receive.Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.given == nil {
		return receive.Position{}
	}
	distances := map[string]time.Duration{}
	for _, stat := range s.pool.Stats() {
		distances[stat.Source.String()] = stat.Distance
	}
	peers := s.peers
	return receive.Position{
		Plan: *s.given, Nodes: s.nearNodes(), Rate: s.pool.Rate(),
		Distance: func(c *wire.Client) time.Duration { return distances[c.String()] },
		Relay: func(url string) *wire.Client {
			if i := slices.IndexFunc(peers, named(url)); i >= 0 {
				return peers[i]
			}
			return nil
		},
	}
}

// unmetered returns a client whose replies aren't read in small pieces, as the pool's are.
func (s *sources) unmetered(url string, origin bool) *wire.Client {
	if origin {
		return wire.NewMirrorClient(url, s.direct)
	}
	return wire.NewMirrorClient(url, s.directToRelays)
}
