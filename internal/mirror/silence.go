package mirror

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
)

// pingEvery is how often a mirror with nothing to fetch makes sure that its announcer is alive.
const pingEvery = 2 * time.Second

// announcerSilent reports whether an idle mirror's only source of news fails to answer in time, if only with "busy".
func (m *Mirror) announcerSilent(ctx context.Context) bool {
	state := m.board.State()
	peer := m.sources.onlyAnnouncer()
	if peer == nil || state.Whole < state.Newest.Version {
		return false
	}
	return pingAll(ctx, []*wire.Client{peer}, announcingTime+3*m.sources.pool.RoundTrip())[0] != nil
}

// onlyAnnouncer returns the announcer, or nil if the mirror listens to the origin anyway.
func (s *sources) onlyAnnouncer() *wire.Client {
	followed := s.followed()
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(followed, s.originNodes[0]) {
		return nil
	}
	return s.announcer()
}
