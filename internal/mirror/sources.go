package mirror

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/schedule"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/units"
	"github.com/harborline/slipway/internal/wire"
)

const (
	// drawnRelays is how many candidates a mirror picks for itself from the signed list.
	drawnRelays = 12
	// A fleet of under fewRelays is small enough for all of it to listen to the origin.
	fewRelays = 8
)

// sources are the servers that a mirror fetches from. Its peers are some of
// the candidates, and the origin's nodes are its last resort.
type sources struct {
	pool  *fetch.Pool
	repo  config.Repo
	close func()
	// originHTTP reaches the origin's nodes, and relayHTTP the addresses that mirrors chose.
	originHTTP, relayHTTP *http.Client
	// rearranged wakes whoever keeps a stream of offers open to each peer.
	rearranged chan struct{}

	mu sync.Mutex
	// The candidates, best first: a relay found to hold what the others lack, those
	// that the origin advises, and some drawn from the signed list if it advises none.
	found, advised, drawn []string
	chooser               schedule.Peers
	peers                 []*wire.Client
	share                 fleet.Share // what it fetches from the origin, if it is a seed
	listed                []string    // the origin's nodes in the signed list
	originNodes           []*wire.Client
	// The source that is being watched for announcements, and how to stop that.
	watched     string
	cancelWatch context.CancelFunc
}

func newSources(repo config.Repo, downloadLimit units.Rate, log *slog.Logger) *sources {
	direct := wire.NewLimitedHTTPClient(downloadLimit)
	metered := &http.Client{Transport: fetch.Transport(direct.Transport, downloadLimit)}
	s := &sources{
		pool:       fetch.NewPool(fetch.PoolOptions{Logger: log, Limit: downloadLimit}),
		originHTTP: metered,
		relayHTTP:  wire.Confine(metered, repo.Origins, wire.Literal(repo.Mirrors)),
		repo:       repo,
		close:      direct.CloseIdleConnections,
		rearranged: make(chan struct{}, 1),
	}
	s.setOrigins(nil)
	return s
}

// advise takes the origin's advice, in place of any before.
func (s *sources) advise(urls []string, share fleet.Share) {
	s.pool.SetShare(schedule.Arc(share))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.advised = urls
	s.share = share
	s.arrange()
}

// draw keeps some of the listed relays as candidates. They serve a mirror that
// has no advice, or whose advised relays all fail while the origin is down.
func (s *sources) draw(relays []trust.Mirror) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.drawn = slices.DeleteFunc(s.drawn, func(url string) bool {
		return s.chooser.Rested(url) || !slices.ContainsFunc(relays, func(m trust.Mirror) bool { return m.URL == url })
	})
	for _, url := range trust.Draw(relays, 2*drawnRelays, rand.ExpFloat64) {
		if len(s.drawn) < drawnRelays && !slices.Contains(s.drawn, url) {
			s.drawn = append(s.drawn, url)
		}
	}
	s.arrange()
}

// setFound adds a relay that holds what the peers lack, in place of the last such.
func (s *sources) setFound(url string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.found = []string{url}
	s.arrange()
}

// arrange chooses the peers, and tells the pool. The caller holds mu.
func (s *sources) arrange() {
	previous := s.peers
	s.peers = nil
	for _, url := range s.chooser.Choose(s.candidates(), s.pool.Rate()) {
		if i := slices.IndexFunc(previous, named(url)); i >= 0 {
			s.peers = append(s.peers, previous[i])
		} else {
			s.peers = append(s.peers, wire.NewMirrorClient(url, s.relayHTTP))
		}
	}
	s.pool.Use(fetch.Sources{Peers: asSources(s.peers), LastResorts: asSources(s.originNodes)})
	s.moveWatch()
	select {
	case s.rearranged <- struct{}{}:
	default:
	}
}

// moveWatch ends the watch if it is not on the announcer. The caller holds mu.
func (s *sources) moveWatch() {
	if s.cancelWatch != nil && s.announcer().String() != s.watched {
		s.cancelWatch()
	}
}

// reviewWatch frees the watch's connection, if a transfer has found that it needs it.
func (s *sources) reviewWatch() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.moveWatch()
}

func (s *sources) candidates() []string {
	working := func(url string) bool { return !s.chooser.Rested(url) }
	candidates := slices.Concat(s.found, s.advised)
	if !slices.ContainsFunc(s.advised, working) {
		candidates = append(candidates, s.drawn...)
	}
	return candidates
}

func named(url string) func(*wire.Client) bool {
	return func(c *wire.Client) bool { return c.String() == url }
}

func asSources(clients []*wire.Client) []fetch.Source {
	sources := make([]fetch.Source, len(clients))
	for i, c := range clients {
		sources[i] = c
	}
	return sources
}

// reviewSources follows a failure, a switch, a new mirror list or the passing of time.
func (m *Mirror) reviewSources() {
	m.followOrigins(m.board.State().Mirrors.Origins)
	m.sources.rest(time.Now())
	m.sources.draw(m.otherRelays())
}

// otherRelays returns the relays in the signed list. Until there is one, the mirrors in repo.toml stand in.
func (m *Mirror) otherRelays() []trust.Mirror {
	list := m.board.State().Mirrors
	if list.Time.IsZero() {
		return m.configuredMirrors()
	}
	return slices.DeleteFunc(slices.Clone(list.Mirrors), func(r trust.Mirror) bool { return !r.Relay || m.isSelf(r) })
}

// configuredMirrors returns the other mirrors in repo.toml.
func (m *Mirror) configuredMirrors() (mirrors []trust.Mirror) {
	for _, url := range m.sources.repo.Mirrors {
		mirrors = append(mirrors, trust.Mirror{URL: strings.TrimRight(url, "/"), Relay: true})
	}
	return slices.DeleteFunc(mirrors, m.isSelf)
}

func (m *Mirror) isSelf(other trust.Mirror) bool { return other.URL == string(m.config.Advertise) }

// rest passes over the peers that have let the mirror down.
func (s *sources) rest(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.chooser.Review(s.pool.Standings(), now)
}

// ranked returns the sources, best first as things stand.
func (s *sources) ranked() []*wire.Client {
	var clients []*wire.Client
	for _, source := range s.pool.Sources() {
		clients = append(clients, source.(*wire.Client))
	}
	return clients
}

// relays returns the peers.
func (s *sources) relays() []*wire.Client {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.peers
}

// followed returns the sources whose offers the mirror listens to. A seed hears
// each origin node too, so that no one node can keep a version from it. So does a
// mirror that knows few relays, since they may all be out of touch at once.
func (s *sources) followed() []*wire.Client {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.share.Empty() || len(s.candidates()) < fewRelays {
		return slices.Concat(s.peers, s.originNodes)
	}
	return s.peers
}

// announcer is the source to watch for announcements: the first that works and
// has a connection to spare, and for a seed an origin node. The caller holds mu.
func (s *sources) announcer() *wire.Client {
	stats := s.pool.Stats()
	for _, stat := range stats {
		source := stat.Source.(*wire.Client)
		if stat.Failures == 0 && !stat.Cramped && (s.share.Empty() || slices.Contains(s.originNodes, source)) {
			return source
		}
	}
	return stats[0].Source.(*wire.Client)
}

// pickAnnouncer returns the announcer, and a context that ends once it is another.
func (s *sources) pickAnnouncer(ctx context.Context) (*wire.Client, context.Context, context.CancelFunc) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ctx, cancel := context.WithCancel(ctx)
	source := s.announcer()
	s.watched = source.String()
	s.cancelWatch = cancel
	return source, ctx, cancel
}
