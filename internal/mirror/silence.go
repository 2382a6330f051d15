package mirror

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/wire"
)

// pingEvery is how often a mirror with nothing to fetch makes sure that its announcer is alive.
const pingEvery = 2 * time.Second

// askOriginIfSilent asks the origin for its newest version whenever the announcer doesn't
// answer, until ctx ends. Peers that are frozen or cut off look just like peers with no news.
func (m *Mirror) askOriginIfSilent(ctx context.Context) {
	for delay.For(ctx, pingEvery) {
		state := m.board.State()
		peer := m.sources.onlyAnnouncer()
		if peer == nil || state.Whole < state.Newest.Version {
			continue
		}
		timeout := announcingTime + 3*m.sources.pool.RoundTrip()
		if answers(ctx, peer, timeout) {
			continue
		}
		for _, origin := range m.sources.origins() {
			asking, cancel := context.WithTimeout(ctx, timeout)
			_, err := m.askHead(asking, origin, false)
			cancel()
			if err == nil {
				break
			}
		}
	}
}

// answers reports whether a peer answers in time, if only with "busy".
func answers(ctx context.Context, peer *wire.Client, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := peer.Ping(ctx)
	return err == nil || errors.Is(err, wire.ErrBusy)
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
