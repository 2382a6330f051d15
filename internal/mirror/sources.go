package mirror

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/units"
	"github.com/harborline/slipway/internal/wire"
)

const (
	// watched is how many of its sources a mirror listens to for new versions.
	// With two, no single source can keep one from it.
	watched = 2
	// drawnSources is how many relays a mirror picks for itself if it has no advice.
	drawnSources = 3
)

// sources are the servers that a mirror fetches from: those that the origin
// advises, in its order; relays drawn from the signed list, if that leaves too
// few that work; one found to hold what those lack; and the origin's own nodes
// as the last resort.
type sources struct {
	pool       *fetch.Pool
	http       *http.Client
	configured []string // the origin's nodes in repo.toml
	close      func()

	mu                    sync.Mutex
	advised, drawn, found []string
	listed                []string // the origin's nodes in the signed list
	originNodes           []*wire.Client
	justStarted           bool
	sparingUntil          time.Time // the origin is left out meanwhile
	watches               [watched]struct {
		source string
		cancel context.CancelFunc
	}
}

func newSources(originURLs []string, downloadLimit units.Rate, log *slog.Logger) *sources {
	s := &sources{pool: fetch.NewPool(fetch.PoolOptions{Logger: log}), configured: originURLs}
	s.http, s.close = newHTTPClient(downloadLimit)
	s.setOrigins(nil)
	return s
}

func newHTTPClient(downloadLimit units.Rate) (client *http.Client, closeIdle func()) {
	direct := wire.NewLimitedHTTPClient(downloadLimit)
	return &http.Client{Transport: fetch.Transport(direct.Transport, downloadLimit)}, direct.CloseIdleConnections
}

// advise puts the given servers ahead of the origin, in place of any before.
func (s *sources) advise(urls []string) {
	s.mu.Lock()
	s.advised, s.drawn = urls, nil
	s.arrange()
	s.mu.Unlock()
	s.rewatch()
}

// refill draws relays from the list to stand in for sources that are missing or
// failing, and moves the watches to the best of them all.
func (s *sources) refill(relays []trust.Mirror) {
	defer s.rewatch()
	s.mu.Lock()
	defer s.mu.Unlock()
	failing := s.pool.Failing()
	fails := func(url string) bool { return slices.Contains(failing, url) }
	relays = slices.DeleteFunc(relays, func(m trust.Mirror) bool { return fails(m.URL) || slices.Contains(s.advised, m.URL) })
	s.found = slices.DeleteFunc(s.found, fails)
	s.drawn = slices.DeleteFunc(s.drawn, func(url string) bool {
		return !slices.ContainsFunc(relays, func(m trust.Mirror) bool { return m.URL == url })
	})
	wanted := drawnSources
	if len(s.advised) > 0 {
		wanted = min(watched, len(s.advised)) - len(slices.DeleteFunc(slices.Clone(s.advised), fails))
	}
	for _, url := range fleet.Draw(relays, drawnSources, rand.ExpFloat64) {
		if len(s.drawn) < wanted && !slices.Contains(s.drawn, url) {
			s.drawn = append(s.drawn, url)
		}
	}
	s.arrange()
}

// setFound adds a relay that holds what the other sources lack, in place of the last such.
func (s *sources) setFound(url string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.found = []string{url}
	s.arrange()
}

// setStarting says whether the mirror is within its [startingTime].
func (s *sources) setStarting(starting bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if starting && !s.justStarted {
		s.sparingUntil = time.Now().Add(sparingTime)
	}
	s.justStarted = starting
	s.arrange()
}

func (s *sources) starting() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.justStarted
}

// trouble names the sources to complain of.
func (s *sources) trouble() []string {
	if s.starting() {
		return nil
	}
	return s.pool.Failing()
}

func (s *sources) arrange() {
	var preferred, origins []fetch.Source
	for _, url := range slices.Concat(s.advised, s.drawn, s.found) {
		preferred = append(preferred, wire.NewClient(url, s.http))
	}
	// A fleet with too few relays to go round is too small to stampede.
	sparing := s.justStarted && time.Now().Before(s.sparingUntil) && len(preferred) >= drawnSources
	for _, origin := range s.originNodes {
		if !sparing || slices.Contains(s.advised, origin.String()) {
			origins = append(origins, origin)
		}
	}
	s.pool.SetSources(preferred, origins...)
}

// reviewSources follows a failure, a switch or a new mirror list.
func (m *Mirror) reviewSources() {
	list := m.board.State().Mirrors
	m.followOrigins(list.Origins)
	m.sources.refill(otherRelays(list.Mirrors, m.config.Advertise))
}

// ranked returns the sources, best first as things stand.
func (s *sources) ranked() []*wire.Client {
	var clients []*wire.Client
	for _, source := range s.pool.Sources() {
		clients = append(clients, source.(*wire.Client))
	}
	return clients
}

// pick returns the source of the given rank, or nil if there are too few, and
// a context that ends once rewatch finds another in that place.
func (s *sources) pick(ctx context.Context, rank int) (*wire.Client, context.Context, context.CancelFunc) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	source, name := nth(s.ranked(), rank)
	s.watches[rank].source, s.watches[rank].cancel = name, cancel
	return source, ctx, cancel
}

// rewatch interrupts each watch whose source has lost its rank.
func (s *sources) rewatch() {
	s.mu.Lock()
	defer s.mu.Unlock()
	ranked := s.ranked()
	for rank, watch := range s.watches {
		if _, name := nth(ranked, rank); watch.cancel != nil && watch.source != name {
			watch.cancel()
		}
	}
}

func nth(ranked []*wire.Client, rank int) (source *wire.Client, name string) {
	if rank >= len(ranked) {
		return nil, ""
	}
	return ranked[rank], ranked[rank].String()
}
