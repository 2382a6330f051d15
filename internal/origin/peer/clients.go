// Package peer is an origin node's view of the other nodes: who they are
// ([Membership]), and how to call them and fetch from them ([Clients]).
package peer

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/origin/consensus"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	// ReadPrefix is the path under which the TLS port serves the public protocol to other nodes.
	ReadPrefix = "/v1/peer/read"
	// HeaderPermit has a recovery's permit for such a read, in base64.
	HeaderPermit = "Slipway-Permit"
	// Timeout is how long another node may be silent.
	Timeout = 3 * time.Second
)

// The log knows a member by its TLS port, and everybody else by its public port, which is the one before.

// ToLog returns a member as the log knows it.
func ToLog(m control.Member) consensus.Member {
	return consensus.Member{ID: m.ID, Addr: config.ControlAddr(m.Address)}
}

// ToPublic is the reverse of [ToLog]. The zero member, as when no leader is known, stays zero.
func ToPublic(m consensus.Member) control.Member {
	host, port, err := net.SplitHostPort(m.Addr)
	if err != nil {
		return control.Member{}
	}
	n, _ := strconv.Atoi(port)
	return control.Member{ID: m.ID, Address: net.JoinHostPort(host, strconv.Itoa(n-1))}
}

// Dial is like [net.Dialer.DialContext].
type Dial func(ctx context.Context, network, address string) (net.Conn, error)

// Clients holds the connections to the other nodes. It is safe for concurrent use.
type Clients struct {
	// Transport and HTTP reach the other nodes' TLS ports, with this node's credential.
	Transport *http.Transport
	HTTP      *http.Client
	// Pool fetches objects from all the other nodes, the leader first.
	Pool *fetch.Pool
	// OwnMirrors are the URLs of mirrors whose addresses the admin chose. Set it before any use.
	OwnMirrors []string
	RoundTrips RoundTrips

	self       uint64
	otherPools atomic.Uint64 // the bytes given to CountFetched

	mu      sync.Mutex
	sources []consensus.Member         // of Pool, best first
	members []consensus.MemberStatus   // as of the last Update
	leader  consensus.Member           // likewise
	control map[string]*control.Client // by address
}

// NewClients returns the clients of the node whose ID is self. measure gives a connection's round trip, if the kernel knows it.
func NewClients(self uint64, secure *tls.Config, dial Dial, measure func(net.Conn) (time.Duration, bool), log *slog.Logger) *Clients {
	transport := &http.Transport{
		TLSClientConfig:     secure,
		TLSHandshakeTimeout: Timeout,
		MaxIdleConnsPerHost: 256,
		IdleConnTimeout:     time.Minute,
		ReadBufferSize:      64 << 10,
	}
	c := &Clients{
		Transport: transport,
		HTTP:      &http.Client{Transport: transport},
		Pool:      fetch.NewPool(fetch.PoolOptions{Logger: log}),
		self:      self,
		control:   map[string]*control.Client{},
	}
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if roundTrip, known := measure(conn); known {
			c.noteNetwork(address, roundTrip)
		}
		return conn, nil
	}
	return c
}

// noteNetwork takes a new connection's round trip, if it leads to a member.
func (c *Clients) noteNetwork(address string, roundTrip time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range c.sources {
		if m.Addr == address {
			c.RoundTrips.networks.Store(m.ID, roundTrip)
		}
	}
}

// Public returns a new client for the public port of any server, mirrors included. The admin
// chose the members' URLs and OwnMirrors, so those are reached wherever they are. The caller closes its idle connections.
func (c *Clients) Public(members []string) *http.Client {
	return wire.Guard{Origins: members, Trusted: slices.Concat(members, c.OwnMirrors), Direct: true, Dial: c.Transport.DialContext}.Client()
}

// Prefer makes these members the first that Pool asks, even if they have failed before.
func (c *Clients) Prefer(members ...consensus.Member) {
	c.Pool.ResetBackoffs()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.setSources(slices.Concat(members, c.sources))
}

// Update makes the present members the only ones that Pool asks, their leader first.
func (c *Clients) Update(status consensus.Status) {
	members := []consensus.Member{status.Leader}
	for _, m := range status.Members {
		members = append(members, m.Member)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members, c.leader = status.Members, status.Leader
	c.setSources(members)
}

// Any reports whether any member passed a test at the last Update.
func (c *Clients) Any(test func(consensus.MemberStatus) bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.members, test)
}

// InTouch returns how many of the other members are reachable.
func (c *Clients) InTouch() (count int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range c.members {
		if m.Reachable && m.ID != c.self {
			count++
		}
	}
	return count
}

// FarLeader returns the leader at the last Update, if that is another node and isn't known to be near.
func (c *Clients) FarLeader() (_ consensus.Member, far bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.leader, c.leader.ID != 0 && c.leader.ID != c.self && !c.RoundTrips.isNear(c.leader.ID)
}

// catchUpPools open up to eight connections each at first.
const catchUpPools = 8

// WarmCatchUp opens the connections that [Clients.NewCatchUpPools] would need to a member, and leaves them idle.
func (c *Clients) WarmCatchUp(ctx context.Context, m consensus.Member) {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	var pings sync.WaitGroup
	for range 8 * catchUpPools {
		pings.Go(func() { _ = c.Reader(m).Ping(ctx) }) // a fetch will find out as much
	}
	pings.Wait()
}

// NewCatchUpPools returns pools for a burst of a few round trips, which is over before one pool's window has widened.
// They ask the members that are in touch: the leader first, and those that are catching up last.
// There is only one if the leader is near, where handshakes cost more than the round trips that they save.
func (c *Clients) NewCatchUpPools() (pools []*fetch.Pool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var sources, behind []fetch.Source
	for i, source := range c.sources {
		for _, m := range c.members {
			switch {
			case m.Member != source || !m.Reachable || m.Forked:
			case m.CatchingUp && i > 0:
				behind = append(behind, c.Reader(source))
			default:
				sources = append(sources, c.Reader(source))
			}
		}
	}
	count := catchUpPools
	if len(c.sources) > 0 && c.RoundTrips.isNear(c.sources[0].ID) {
		count = 1
	}
	for range count {
		pool := fetch.NewPool(fetch.PoolOptions{IdleTimeout: Timeout})
		pool.SetSources(slices.Concat(sources, behind))
		pools = append(pools, pool)
	}
	return pools
}

// setSources needs mu.
func (c *Clients) setSources(members []consensus.Member) {
	var distinct []consensus.Member
	var sources []fetch.Source
	for _, m := range members {
		if m.ID != 0 && m.ID != c.self && !slices.Contains(distinct, m) {
			distinct = append(distinct, m)
			sources = append(sources, c.Reader(m))
		}
	}
	if !slices.Equal(distinct, c.sources) {
		c.sources = distinct
		c.Pool.SetSources(sources)
	}
}

// Readers returns a Reader for each other member that is not known to have another history, best first.
func (c *Clients) Readers() (readers []*wire.Client) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range c.sources {
		if !slices.ContainsFunc(c.members, func(s consensus.MemberStatus) bool { return s.Member == m && s.Forked }) {
			readers = append(readers, c.Reader(m))
		}
	}
	return readers
}

// Reader returns a client of the public protocol that uses a member's TLS port,
// where the public can't crowd it.
func (c *Clients) Reader(m consensus.Member) *wire.Client {
	return wire.NewClient("https://"+m.Addr+ReadPrefix, &http.Client{Transport: fetch.Transport(c.Transport, 0)})
}

// Control returns the client for calls to a member.
func (c *Clients) Control(m consensus.Member) *control.Client {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.control[m.Addr] == nil {
		c.control[m.Addr] = control.NewPeer(ToPublic(m).Address, c.Transport, Timeout)
	}
	return c.control[m.Addr]
}

// CountFetched adds what a pool other than Pool has received to Fetched. Call it once, when that pool is done.
func (c *Clients) CountFetched(pool *fetch.Pool) { c.otherPools.Add(pool.Received()) }

// Fetched returns the bytes of objects that this node has fetched from the others.
func (c *Clients) Fetched() uint64 { return c.Pool.Received() + c.otherPools.Load() }

// Close closes the idle connections.
func (c *Clients) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.HTTP.CloseIdleConnections()
	for _, client := range c.control {
		client.Close()
	}
}
