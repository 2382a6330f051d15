package mirror

import (
	"context"
	"slices"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	// A mirror hears of versions from newsSources at once, so that no one or two can keep one from it.
	newsSources = 3
	// A fleet of under fewRelays is small enough for all of it to listen to the origin too.
	fewRelays = 8
)

// byNews describes the sources in the order in which they should hear of a version. The caller holds mu.
func (s *sources) byNews() []fetch.SourceStats {
	order := slices.Concat(s.peers, s.originNodes)
	if s.plan.FromOrigin() {
		order = slices.Concat(s.nearNodes(), s.originNodes, s.peers)
	}
	if slices.Contains(order, s.quicker) && slices.Contains(s.originNodes, s.quicker) == s.plan.FromOrigin() {
		order = slices.Insert(order, 0, s.quicker)
	}
	place := func(stat fetch.SourceStats) int { return slices.IndexFunc(order, named(stat.Source.String())) }
	return slices.SortedFunc(slices.Values(s.pool.Stats()), func(a, b fetch.SourceStats) int { return place(a) - place(b) })
}

// preferForNews makes a source the announcer, if the mirror's plan allows one of its kind.
func (s *sources) preferForNews(source *wire.Client) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.quicker = source
	s.moveWatch()
}

// followed returns the sources whose offers the mirror listens to: the first few that work, and
// some of those before them, to learn when they are back.
func (s *sources) followed() (followed []*wire.Client) {
	s.mu.Lock()
	defer s.mu.Unlock()
	working := 0
	for _, stat := range s.byNews() {
		source := stat.Source.(*wire.Client)
		always := slices.Contains(s.originNodes, source) && (s.plan.FromOrigin() || len(s.peers) < fewRelays)
		if always || (working < newsSources && len(followed) < 2*newsSources) {
			followed = append(followed, source)
		}
		if stat.Failures == 0 {
			working++
		}
	}
	return followed
}

// announcer is the source to watch for announcements: the first that works and
// has a connection to spare. The caller holds mu.
func (s *sources) announcer() *wire.Client {
	for _, stat := range s.byNews() {
		if stat.Failures == 0 && !stat.Cramped {
			return stat.Source.(*wire.Client)
		}
	}
	return s.ranked()[0]
}

// pickAnnouncer returns the announcer, and a context that ends once it is another.
func (s *sources) pickAnnouncer(ctx context.Context) (*wire.Client, context.Context, context.CancelFunc) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	source := s.announcer()
	s.watches.Add(1)
	s.watched = source.String()
	s.cancelWatch = cancel
	return source, ctx, cancel
}

// moveWatch ends the watch if it is not on the announcer. The caller holds mu.
func (s *sources) moveWatch() {
	if s.cancelWatch != nil && s.announcer().String() != s.watched {
		s.cancelWatch()
	}
}

// restartWatch has the announcer asked again at once.
func (s *sources) restartWatch() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cancelWatch != nil {
		s.cancelWatch()
	}
}

// reviewWatch frees the watch's connection, if a transfer has found that it needs it.
func (s *sources) reviewWatch() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.moveWatch()
}
