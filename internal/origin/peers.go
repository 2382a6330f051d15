package origin

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/consensus"
	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/wire"
)

// What origin nodes ask of each other, besides the log's own messages.
const (
	// peerReads is the prefix under which the TLS port serves the public protocol.
	peerReads = "/v1/peer/read"
	// relayCall gives the leader a follower's holds, and gets what the leader has signed.
	relayCall control.Call[[]uint64, relayed] = "/v1/peer/relay"
	// fleetCall gets the leader's view of the mirrors.
	fleetCall control.Call[control.None, fleet.View] = "/v1/peer/fleet"

	peerTimeout = 3 * time.Second
)

type relayed struct {
	Heartbeat []byte `json:"heartbeat,omitempty"`
	Mirrors   []byte `json:"mirrors,omitempty"`
	// Uploads are those under way, whose forwarded objects are still wanted.
	Uploads []string `json:"uploads,omitempty"`
}

// peers reaches the other origin nodes.
type peers struct {
	self      uint64
	transport *http.Transport
	http      *http.Client
	public    *http.Client // for the public ports of any servers, which are seldom asked twice
	pool      *fetch.Pool
	// chained counts the bytes fetched through pools that were made for one task.
	chained atomic.Uint64
	// catchingUp says whether any of them is.
	catchingUp atomic.Bool

	mu      sync.Mutex
	sources []consensus.Member // best first
	clients map[string]*control.Client
}

func newPeers(self uint64, secure *tls.Config, dial Dial, log *slog.Logger) *peers {
	if dial == nil {
		dial = (&net.Dialer{Timeout: peerTimeout}).DialContext
	}
	transport := &http.Transport{
		DialContext:         dial,
		TLSClientConfig:     secure,
		TLSHandshakeTimeout: peerTimeout,
		MaxIdleConnsPerHost: 32,
		IdleConnTimeout:     time.Minute,
		ReadBufferSize:      64 << 10,
	}
	return &peers{
		self: self, transport: transport, http: &http.Client{Transport: transport},
		public: &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}},
		pool:   fetch.NewPool(fetch.PoolOptions{Logger: log}), clients: map[string]*control.Client{},
	}
}

// prefer makes these members the first to fetch from, even if they have failed before.
func (p *peers) prefer(members ...consensus.Member) {
	p.pool.Pardon()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.setSources(slices.Concat(members, p.sources))
}

// follow makes the members the only ones to fetch from, their leader first.
func (p *peers) follow(status consensus.Status) {
	members := []consensus.Member{status.Leader}
	catchingUp := false
	for _, m := range status.Members {
		members = append(members, m.Member)
		catchingUp = catchingUp || m.CatchingUp
	}
	p.catchingUp.Store(catchingUp)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.setSources(members)
}

func (p *peers) setSources(members []consensus.Member) {
	var distinct []consensus.Member
	var sources []fetch.Source
	for _, m := range members {
		if m.ID != 0 && m.ID != p.self && !slices.Contains(distinct, m) {
			distinct = append(distinct, m)
			sources = append(sources, p.source(m))
		}
	}
	if !slices.Equal(distinct, p.sources) {
		p.sources = distinct
		p.pool.SetSources(sources)
	}
}

// readers returns a client of the public protocol for each source, best first.
func (p *peers) readers() (readers []*wire.Client) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, m := range p.sources {
		readers = append(readers, p.source(m))
	}
	return readers
}

func (p *peers) source(m consensus.Member) *wire.Client {
	return wire.NewClient("https://"+m.Addr+peerReads, &http.Client{Transport: fetch.Transport(p.transport, 0)})
}

func (p *peers) client(m consensus.Member) *control.Client {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.clients[m.Addr] == nil {
		p.clients[m.Addr] = control.NewPeer(fromPeer(m).Address, p.transport, peerTimeout)
	}
	return p.clients[m.Addr]
}

func (p *peers) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.http.CloseIdleConnections()
	for _, c := range p.clients {
		c.Close()
	}
}
