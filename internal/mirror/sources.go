package mirror

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"

	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/units"
	"github.com/harborline/slipway/internal/wire"
)

// watched is how many of its sources a mirror listens to for new versions. With
// two, no single source can keep one from it.
const watched = 2

// sources are the servers that a mirror fetches from: those that the origin
// advises, in its order, and then the origin's own nodes as the last resort.
type sources struct {
	pool    *fetch.Pool
	http    *http.Client
	origins []*wire.Client
	close   func()

	mu      sync.Mutex
	watches [watched]struct {
		source string
		cancel context.CancelFunc
	}
}

func newSources(originURLs []string, downloadLimit units.Rate, log *slog.Logger) *sources {
	s := &sources{pool: fetch.NewPool(fetch.PoolOptions{Logger: log})}
	direct := wire.NewHTTPClient()
	s.http, s.close = &http.Client{Transport: fetch.Transport(direct.Transport, downloadLimit)}, direct.CloseIdleConnections
	for _, i := range rand.Perm(len(originURLs)) { // spreads the fleet over the nodes
		s.origins = append(s.origins, wire.NewClient(originURLs[i], s.http))
	}
	s.advise(nil)
	return s
}

// advise puts the given servers ahead of the origin, in place of any before.
func (s *sources) advise(urls []string) {
	var advised, origins []fetch.Source
	for _, url := range urls {
		advised = append(advised, wire.NewClient(url, s.http))
	}
	for _, origin := range s.origins {
		origins = append(origins, origin)
	}
	s.pool.SetSources(advised, origins...)
	s.rewatch()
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
