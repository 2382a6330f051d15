// Package gate shares out the connections of an origin node's TLS port, so that
// no caller can shut out the publishers or the other nodes.
package gate

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/harborline/slipway/internal/credential"
)

// A Class is a kind of caller. Each has connections of its own, which no caller
// of another class can take.
type Class int

// The classes.
const (
	// Stranger is a connection that has yet to make a call, or whose key is
	// revoked or unknown.
	Stranger Class = iota
	// returning is a Stranger from an address where a publisher, the admin or a
	// member has been seen. So their handshakes needn't compete with a flood.
	returning
	Mirror
	Publisher
	Admin
	Member // of the origin
	// Stream is a member's stream of log messages. It is one endless call, so beside
	// other calls it would always be the least recently used.
	Stream
	classes
)

// shares gives each class's connections in all, and the most for one key or address.
var shares = [classes]struct{ total, each int }{
	Stranger:  {1024, 1024},
	returning: {512, 512},
	Mirror:    {4096, 8}, // 2,000 mirrors keep one each
	Publisher: {2048, 1024},
	Admin:     {512, 512},
	Member:    {960, 256},
	Stream:    {64, 16},
}

const (
	// MaxConnections is the sum of the shares.
	MaxConnections = 9216
	// leastShare keeps every class working under a low limit on open files.
	leastShare = 24
	// strangerBytes is all that a stranger may send: enough for a handshake and a
	// check-in. That bounds what one can make the node hold in memory.
	strangerBytes = 32 << 10
	// knownAddresses is how many addresses count as returning.
	knownAddresses = 256
)

// A Gate is a listener that gives each class of caller its own connections.
//
// It never stops accepting. When a class is full, it closes the least recently
// used connection of whichever key or address has the most. Every call is safe
// to repeat, so that costs the caller only time.
type Gate struct {
	net.Listener
	known *lru.Cache[string, struct{}]

	mu    sync.Mutex
	pools [classes]pool
}

// A pool is the open connections of one class.
type pool struct {
	total, each int
	open        int
	uses        uint64                // counts arrivals and calls, to order them
	byHolder    map[string]*list.List // of *gatedConn, least recently used first
}

// New returns a listener that keeps about limit connections open at most.
func New(inner net.Listener, limit int) *Gate {
	g := &Gate{Listener: inner}
	g.known, _ = lru.New[string, struct{}](knownAddresses) // the size is valid
	for class, share := range shares {
		total := max(leastShare, share.total*min(limit, MaxConnections)/MaxConnections)
		g.pools[class] = pool{total: total, each: share.each, byHolder: map[string]*list.List{}}
	}
	return g
}

// Accept admits the next connection as a stranger.
func (g *Gate) Accept() (net.Conn, error) {
	inner, err := g.Listener.Accept()
	if err != nil {
		return nil, err
	}
	conn := &gatedConn{Conn: inner, gate: g, address: addressOf(inner)}
	conn.allowance.Store(strangerBytes)
	class := Stranger
	if g.known.Contains(conn.address) {
		class = returning
	}
	g.place(conn, class, conn.address)
	return conn, nil
}

// addressOf names a connection's host. One IPv6 host commonly has a whole /64.
func addressOf(conn net.Conn) string {
	remote, err := netip.ParseAddrPort(conn.RemoteAddr().String())
	if err != nil {
		return ""
	}
	host := remote.Addr().Unmap()
	if host.Is4() {
		return host.String()
	}
	return netip.PrefixFrom(host, 64).Masked().String()
}

type connKey struct{}

// ConnContext is for the [http.Server] that serves the gate through TLS.
func (g *Gate) ConnContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn.(*tls.Conn).NetConn())
}

// Sort puts each call's connection in its caller's class, before next sees the
// call. A stranger gets its answer, and then loses the connection.
func (g *Gate) Sort(classify func(*http.Request) Class, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn := r.Context().Value(connKey{}).(*gatedConn)
		class := classify(r)
		if class == Stranger {
			w.Header().Set("Connection", "close")
		}
		g.admit(conn, class, credential.Peer(*r.TLS).Key)
		next.ServeHTTP(w, r)
	})
}

// admit records a call by the holder of key.
func (g *Gate) admit(conn *gatedConn, class Class, key string) {
	if class == Stranger {
		conn.allowance.Store(min(conn.allowance.Load(), strangerBytes))
		g.place(conn, Stranger, conn.address)
		return
	}
	conn.allowance.Store(math.MaxInt64)
	g.place(conn, class, key)
	if class != Mirror {
		g.known.Add(conn.address, struct{}{})
	}
}

// place makes a connection its holder's most recently used in a class, and
// closes another if that leaves too many.
func (g *Gate) place(conn *gatedConn, class Class, holder string) {
	g.mu.Lock()
	var evicted *gatedConn
	if !conn.closed {
		conn.leavePool()
		evicted = g.pools[class].add(conn, holder)
	}
	g.mu.Unlock()
	if evicted != nil {
		evicted.Conn.Close()
	}
}

// add returns the connection that had to make way, if any.
func (p *pool) add(conn *gatedConn, holder string) (evicted *gatedConn) {
	own := p.byHolder[holder]
	switch {
	case own != nil && own.Len() >= p.each:
		evicted = own.Front().Value.(*gatedConn)
	case p.open >= p.total:
		evicted = p.mostExpendable()
	}
	if evicted != nil {
		evicted.leavePool()
		evicted.closed = true
	}
	if p.byHolder[holder] == nil {
		p.byHolder[holder] = list.New()
	}
	p.uses++
	p.open++
	conn.pool = p
	conn.holder = holder
	conn.usedAt = p.uses
	conn.place = p.byHolder[holder].PushBack(conn)
	return evicted
}

// mostExpendable returns the least recently used connection of the holders with the most.
func (p *pool) mostExpendable() (found *gatedConn) {
	most := 0
	for _, conns := range p.byHolder {
		oldest := conns.Front().Value.(*gatedConn)
		if conns.Len() > most || (conns.Len() == most && oldest.usedAt < found.usedAt) {
			most = conns.Len()
			found = oldest
		}
	}
	return found
}

// A gatedConn is a connection with its place in a pool.
type gatedConn struct {
	net.Conn
	gate      *Gate
	address   string
	allowance atomic.Int64 // the bytes that may still be read

	// Guarded by the gate's lock.
	closed bool
	pool   *pool
	holder string
	usedAt uint64
	place  *list.Element
}

var errStrangerSentTooMuch = errors.New("too much data from a caller with no granted key")

func (c *gatedConn) Read(p []byte) (int, error) {
	if c.allowance.Load() <= 0 {
		return 0, errStrangerSentTooMuch
	}
	n, err := c.Conn.Read(p)
	c.allowance.Add(-int64(n))
	return n, err
}

func (c *gatedConn) Close() error {
	c.gate.mu.Lock()
	c.leavePool()
	c.closed = true
	c.gate.mu.Unlock()
	return c.Conn.Close()
}

func (c *gatedConn) leavePool() {
	if c.pool == nil {
		return
	}
	conns := c.pool.byHolder[c.holder]
	conns.Remove(c.place)
	if conns.Len() == 0 {
		delete(c.pool.byHolder, c.holder)
	}
	c.pool.open--
	c.pool = nil
}
