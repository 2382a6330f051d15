package mirror

import (
	"context"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
	pushdemand "github.com/harborline/slipway/internal/transfer/push/demand"
	"github.com/harborline/slipway/internal/transfer/push/feed"
)

// takeShreds has the mirror's feeders push each version to it, until ctx ends.
func (m *Mirror) takeShreds(ctx context.Context) {
	m.receiver.Run(ctx, m.sources.unmetered, func(absent map[string]bool) []pushdemand.Feeder {
		state := m.board.State()
		catchingUp := state.Whole == 0 || (!state.BehindSince.IsZero() && time.Since(state.BehindSince) > feed.KeepFor)
		if catchingUp || m.sources.transport.Limited() || m.isFrugal() {
			return nil
		}
		position := m.sources.position()
		for _, node := range m.nodeChecks.answering(m.sources.origins()) {
			position.Nodes = append(position.Nodes, node.String())
		}
		for _, node := range m.sources.origins() {
			position.Members = append(position.Members, node.String())
		}
		position.Absent, position.ToOrigin = absent, m.fleet.roundTrips.least()
		return position.Feeders()
	})
}

// position describes the mirror's place by the origin's plan.
func (s *sources) position() pushdemand.Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.given == nil {
		return pushdemand.Position{}
	}
	distances := map[string]time.Duration{}
	for _, stat := range s.pool.Stats() {
		distances[stat.Source.String()] = stat.Distance
	}
	return pushdemand.Position{Plan: *s.given, Rate: s.pool.Rate(), Distances: distances}
}

// unmetered returns a client whose replies aren't read in small pieces, as the pool's are.
func (s *sources) unmetered(feeder pushdemand.Feeder) *wire.Client {
	if feeder.Origin {
		return wire.NewMirrorClient(feeder.URL, s.direct)
	}
	return wire.NewMirrorClient(feeder.URL, s.directToRelays)
}
