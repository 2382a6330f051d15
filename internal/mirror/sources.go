package mirror

import (
	"cmp"
	"context"
	"hash/maphash"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/quota"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// drawnRelays is how many relays a mirror picks for itself from the signed list.
const drawnRelays = 8

// sources are the servers that a mirror fetches from: the relays in its plan, some spares, and
// the origin's nodes.
type sources struct {
	counter   *quota.Counter // of all that comes from them
	passes    *passTransport
	transport *fetch.MeteredTransport
	pool      *fetch.Pool
	tagPool   *fetch.Pool // see [tagKeeper]
	repo      config.Repo
	fixed     []string     // the only sources, if the operator has named any
	self      string       // the mirror's URL, if it is a relay
	seed      maphash.Seed // gives it an order of its own among equal relays
	close     func()
	// originHTTP reaches the origin's nodes, and relayHTTP the addresses that mirrors chose.
	originHTTP, relayHTTP *http.Client
	sparing               *sparingTransport // is originHTTP's
	// direct and directToRelays are the same without the meter.
	direct, directToRelays *http.Client
	// rearranged wakes whoever keeps a stream of offers open to each peer.
	rearranged chan struct{}

	mu sync.Mutex
	// The spares: a relay found to hold what the others lack, those that the origin advises, and
	// some drawn from the signed list if none of those works.
	found, advised, drawn []string
	drawnFrom             time.Time      // of the list
	given                 *fleet.Plan    // by the origin, or nil
	plan                  fleet.Plan     // in use
	routed                *fleet.Plan    // which the pool has, or nil
	peers                 []*wire.Client // the relays, those first that hear of a version before this mirror
	listed                []string       // the origin's nodes in the signed list
	members               int            // how many that list has, also if origin_urls take their place
	originNodes           []*wire.Client
	// The source that is being watched for announcements, and how to stop that.
	watched     string
	cancelWatch context.CancelFunc
	watches     atomic.Uint64 // how many have begun
	quicker     *wire.Client  // the last source to bring a version while the announcer said nothing
}

func newSources(repo config.Repo, downloadLimit units.Rate, log *slog.Logger) *sources {
	plain := wire.NewLimitedHTTPClient(downloadLimit)
	passes := &passTransport{base: plain.Transport}
	counter := &quota.Counter{RoundTripper: passes}
	direct := &http.Client{Transport: counter}
	transport := fetch.Transport(direct.Transport, downloadLimit)
	metered := &http.Client{Transport: transport}
	sparing := &sparingTransport{base: transport}
	s := &sources{
		counter:    counter,
		passes:     passes,
		transport:  transport,
		tagPool:    fetch.NewPool(fetch.PoolOptions{Logger: log, Limit: downloadLimit}),
		pool:       fetch.NewPool(fetch.PoolOptions{Logger: log, Limit: downloadLimit}),
		sparing:    sparing,
		originHTTP: &http.Client{Transport: sparing},
		relayHTTP:  wire.Confine(metered, repo.Origins, wire.Literal(repo.Mirrors)),
		repo:       repo,
		seed:       maphash.MakeSeed(),
		close:      plain.CloseIdleConnections,
		rearranged: make(chan struct{}, 1),

		direct:         direct,
		directToRelays: wire.Confine(direct, repo.Origins, wire.Literal(repo.Mirrors)),
	}
	s.setOrigins(nil)
	return s
}

// fix makes some servers the only sources. They are peers, since they may be fetching too,
// and are also asked whatever the origin would be.
func (s *sources) fix(urls []URL) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, url := range urls {
		s.fixed = append(s.fixed, string(url))
	}
	s.self = ""
	s.relayHTTP = wire.Confine(s.originHTTP, nil, nil, s.fixed...)
	s.arrange()
}

// advise takes the origin's advice, in place of any before. With no plan, the mirror makes one of its spares.
func (s *sources) advise(spares []string, plan *fleet.Plan) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.advised = spares
	s.given = plan
	s.quicker = nil
	s.arrange()
}

// draw keeps some of the listed relays as spares. They serve a mirror that
// has no advice, or whose advised relays all fail while the origin is down.
// A draw costs as much as the list is long, so there is none until a spare fails or the list of that time is replaced.
func (s *sources) draw(listedAt time.Time, listed func() []trust.Mirror) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.arrange()
	failing := s.failing()
	if listedAt.Equal(s.drawnFrom) && len(s.drawn) == drawnRelays && !slices.ContainsFunc(s.drawn, func(url string) bool { return failing[url] }) {
		return
	}
	s.drawnFrom = listedAt
	relays := listed()
	s.drawn = slices.DeleteFunc(s.drawn, func(url string) bool {
		return failing[url] || !slices.ContainsFunc(relays, func(m trust.Mirror) bool { return m.URL == url })
	})
	fresh := trust.Draw(relays, 2*drawnRelays, rand.ExpFloat64)
	working := slices.DeleteFunc(slices.Clone(fresh), func(url string) bool { return failing[url] })
	for _, url := range slices.Concat(working, fresh) {
		if len(s.drawn) < drawnRelays && !slices.Contains(s.drawn, url) {
			s.drawn = append(s.drawn, url)
		}
	}
}

// setFound adds a relay that holds what the peers lack, in place of the last such.
func (s *sources) setFound(url string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.found = []string{url}
	s.arrange()
}

// failing returns the sources that have lied, or failed twice running.
func (s *sources) failing() map[string]bool {
	failing := map[string]bool{}
	for _, stat := range s.pool.Stats() {
		failing[stat.Source.String()] = stat.Lied || stat.Failures >= 2
	}
	return failing
}

// spares returns the relays to ask when those in the plan fail. The caller holds mu.
func (s *sources) spares() []string {
	if s.fixed != nil {
		return s.fixed
	}
	failing := s.failing()
	spares := slices.Concat(s.found, s.advised)
	if !slices.ContainsFunc(s.advised, func(url string) bool { return !failing[url] }) {
		spares = append(spares, s.drawn...)
	}
	return spares
}

// planned returns the relays in the plan, the standby and partners last. The caller holds mu.
func (s *sources) planned() (urls []string) {
	for _, tier := range [][]fleet.Relay{s.plan.Holders, s.plan.Feeders, s.plan.Standby, s.plan.Partners} {
		start := len(urls)
		for _, holder := range tier {
			if holder.URL != "" && holder.Place != s.plan.Self {
				urls = append(urls, holder.URL)
			}
		}
		slices.SortFunc(urls[start:], func(a, b string) int { return cmp.Compare(maphash.String(s.seed, a), maphash.String(s.seed, b)) })
	}
	return urls
}

// place returns the mirror's own.
func (s *sources) place() fleet.Place {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.plan.Self
}

// arrange tells the pool of the sources and the plan. The caller holds mu.
func (s *sources) arrange() {
	spares := s.spares()
	s.plan = fleet.DrawnPlan(s.self, spares[:min(len(spares), drawnRelays)])
	if s.given != nil && len(s.given.Holders)+len(s.given.Feeders) > 0 { // a new leader may know of no relay yet
		s.plan = *s.given
	}

	previous := s.peers
	s.peers = nil
	for _, url := range slices.Concat(s.planned(), spares) {
		if slices.ContainsFunc(s.peers, named(url)) {
			continue
		}
		if i := slices.IndexFunc(previous, named(url)); i >= 0 {
			s.peers = append(s.peers, previous[i])
		} else {
			s.peers = append(s.peers, wire.NewMirrorClient(url, s.relayHTTP))
		}
	}
	use := fetch.Sources{Peers: asSources(s.peers), LastResorts: asSources(s.originNodes)}
	if s.fixed != nil {
		s.originNodes = s.peers
		use.LastResorts = nil
	}
	s.pool.Use(use)
	if !reflect.DeepEqual(s.routed, &s.plan) { // or every object that is wanted would be routed again
		s.routed = new(s.plan)
		s.pool.SetRoutes(s.plan.Routes(), s.plan.Self.String())
	}
	s.moveWatch()
	select {
	case s.rearranged <- struct{}{}:
	default:
	}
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
	list := m.board.State().Mirrors
	m.followOrigins(list.Origins)
	m.sources.draw(list.Time, m.otherRelays)
	m.witnesses.wake()
}

// otherRelays returns the relays in the signed list. Until there is one, the mirrors in repo.toml stand in.
func (m *Mirror) otherRelays() []trust.Mirror {
	list := m.board.State().Mirrors
	if list.Time.IsZero() || m.sources.fixed != nil {
		return m.configuredMirrors()
	}
	return slices.DeleteFunc(slices.Clone(list.Mirrors), func(r trust.Mirror) bool { return !r.Relay || m.isSelf(r) })
}

// configuredMirrors returns the other mirrors in repo.toml, unless the sources are fixed.
func (m *Mirror) configuredMirrors() (mirrors []trust.Mirror) {
	if m.sources.fixed != nil {
		return nil
	}
	for _, url := range m.sources.repo.Mirrors {
		mirrors = append(mirrors, trust.Mirror{URL: strings.TrimRight(url, "/"), Relay: true})
	}
	return slices.DeleteFunc(mirrors, m.isSelf)
}

func (m *Mirror) isSelf(other trust.Mirror) bool { return other.URL == string(m.config.Advertise) }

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
