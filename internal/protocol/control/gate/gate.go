// Package gate shares out the connections of an origin node's TLS port, so that
// no caller can shut out the publishers or the other nodes.
package gate

import (
	"context"
	"crypto/tls"
	"math"
	"net"
	"net/http"
	"net/netip"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/harborline/slipway/internal/protocol/credential"
)

// A Class is a kind of caller. Each has a [share] of the connections.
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

// A share is what a class may have.
type share struct {
	reserved int // no other class can take these, though it may borrow them while they are unused
	total    int // with what it borrows
	each     int // for one key or address
}

var shares = [classes]share{
	Stranger:  {512, 1024, 1024},
	returning: {512, 3072, 3072},
	Mirror:    {6144, 8192, 8},    // each keeps one
	Publisher: {1024, 4096, 4096}, // each command opens seven, and a farm may have one key
	Admin:     {512, 4096, 4096},
	Member:    {1280, 1280, 640},
	Stream:    {64, 64, 16},
}

const (
	// MaxConnections is the most that is worth allowing.
	MaxConnections = 16384
	// leastShare keeps every class working under a low limit on open files.
	leastShare = 24
	// strangerBytes is all that a stranger may send: enough for a handshake and a
	// check-in. That bounds what one can make the node hold in memory.
	strangerBytes = 32 << 10
	// knownAddresses is how many addresses count as returning.
	knownAddresses = 4096
)

// A Gate is a listener that gives each class of caller its own connections.
//
// It never stops accepting. When there is no room, it closes a connection of the
// class that has borrowed the most. Every call is safe to repeat, so that costs
// the caller only time.
type Gate struct {
	net.Listener
	limit int // at least the sum of what is reserved
	known *lru.Cache[string, struct{}]

	mu    sync.Mutex
	pools [classes]pool
}

// LimitFor returns the connections that fit a node's limit on open files. Readers get half of that, and the store
// a quarter, or 1,024 at most.
func LimitFor(openFiles uint64) int {
	return int(min(openFiles/2-min(openFiles/4, 1024), MaxConnections))
}

// New returns a listener that keeps about limit connections open at most.
func New(inner net.Listener, limit int) *Gate {
	g := &Gate{Listener: inner}
	g.known, _ = lru.New[string, struct{}](knownAddresses) // the size is valid
	wanted := 0
	for _, s := range shares {
		wanted += s.reserved
	}
	for class, s := range shares {
		s.reserved = max(leastShare, s.reserved*min(limit, wanted)/wanted)
		g.limit += s.reserved
		g.pools[class] = pool{share: s, holders: map[string]*holder{}, turns: newTurns(), backgroundTurns: newTurns()}
	}
	g.limit = max(g.limit, limit)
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
	conn.arrivedIn = &g.pools[class]
	conn.turns = conn.arrivedIn.turns
	g.place(conn, class, conn.address, idle)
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

// ConnOf returns the connection of a call, as the inner listener gave it.
func ConnOf(r *http.Request) net.Conn { return r.Context().Value(connKey{}).(*gatedConn).Conn }

// Sort puts each call's connection in its caller's class, before next sees the call.
func (g *Gate) Sort(classify func(*http.Request) Class, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn := r.Context().Value(connKey{}).(*gatedConn)
		if !g.admit(conn, classify(r), credential.Peer(*r.TLS).OwnersKey()) {
			w.Header().Set("Connection", "close")
		} else {
			defer conn.set(idle)
		}
		next.ServeHTTP(w, r)
	})
}

// admit records a call by the holder of key, and reports whether its connection may stay open afterwards.
// Mirrors call in turn, so one that took another's place would only make that one connect again.
func (g *Gate) admit(conn *gatedConn, class Class, key string) (stays bool) {
	if class == Stranger || (class == Mirror && g.displacesMirror(conn)) {
		conn.allowance.Store(min(conn.allowance.Load(), strangerBytes))
		g.place(conn, Stranger, conn.address, busy)
		return false
	}
	conn.allowance.Store(math.MaxInt64)
	g.place(conn, class, key, busy)
	if class != Mirror {
		g.known.Add(conn.address, struct{}{})
	}
	return true
}

func (g *Gate) displacesMirror(conn *gatedConn) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	mirrors := &g.pools[Mirror]
	return conn.pool != mirrors && g.mustYield(mirrors) == mirrors
}

// place makes a connection its holder's most recently used in a class, and
// closes another if that leaves too many.
func (g *Gate) place(conn *gatedConn, class Class, holder string, now activity) {
	g.mu.Lock()
	var evicted *gatedConn
	if !conn.closed {
		conn.leavePool()
		evicted = g.evictFor(&g.pools[class], holder)
		g.pools[class].add(conn, holder, now)
	}
	g.mu.Unlock()
	if evicted != nil {
		evicted.Conn.Close()
	}
}

// evictFor makes room for a holder's next connection, and returns the one to close, if any.
func (g *Gate) evictFor(p *pool, holder string) (evicted *gatedConn) {
	if own := p.holders[holder]; own != nil && own.open() >= p.each {
		evicted = own.mostExpendable()
	} else if yielding := g.mustYield(p); yielding != nil {
		evicted = yielding.mostExpendable()
	} else {
		return nil
	}
	evicted.leavePool()
	evicted.closed = true
	return evicted
}

// mustYield returns the pool that loses a connection if this one gains one, or nil if there is room.
func (g *Gate) mustYield(gaining *pool) *pool {
	if gaining.open >= gaining.total {
		return gaining
	}
	open := 0
	yielding := gaining
	borrowed := gaining.open + 1 - gaining.reserved
	for class := range g.pools {
		p := &g.pools[class]
		open += p.open
		if p.open-p.reserved > borrowed {
			yielding = p
			borrowed = p.open - p.reserved
		}
	}
	if open < g.limit {
		return nil
	}
	return yielding
}
