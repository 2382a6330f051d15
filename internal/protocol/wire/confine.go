package wire

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// These keep an origin whose name servers are down from holding up its mirrors.
const (
	originLookupTimeout = time.Second
	mirrorLookupTimeout = 500 * time.Millisecond
	lookUpAgainAfter    = 30 * time.Second
)

// ownName is what Debian resolves a machine's own name to. It leads only where the machine's
// private address would, and not to what listens on 127.0.0.1.
var ownName = netip.MustParseAddr("127.0.1.1")

// Confine is [Guard.Client] for readers and mirrors, which have an HTTP client of their own and
// may need its proxy. The result holds every request and redirect to the guard's rule, unless it
// is to the host of a trusted URL. origins are the origin nodes' HOST:PORT. A client for one mirror that
// the user has named gets its URL as named: it is trusted, and may redirect within its own scope.
//
// A host's name is judged by the address that it connects to, before anything is sent. That
// needs hc to come from [NewHTTPClient], and the request to go through no proxy. Otherwise
// it is judged by what it resolves to here, if anything.
func Confine(hc *http.Client, origins, trusted []string, named ...string) *http.Client {
	var urls []string
	for _, origin := range origins {
		urls = append(urls, "http://"+origin)
	}
	resolver := network{lookUp: net.DefaultResolver.LookupNetIP}
	// A private fleet must go on serving when the origin's names have gone with it.
	scopes := []func() scope{resolver.lazyScope(urls, private)}
	for _, mirror := range named {
		scopes = append(scopes, resolver.lazyScope([]string{mirror}, public))
	}
	confined := *hc
	confined.Transport = &confinedTransport{
		base:    cmp.Or(hc.Transport, http.DefaultTransport),
		lookUp:  resolver.recentLookups(),
		trusted: hostsOf(slices.Concat(trusted, named)),
		narrowest: func() scope {
			s := public
			for _, next := range scopes {
				s = min(s, next())
			}
			return s
		},
	}
	return &confined
}

// lazyScope returns a function that gives the widest scope of some hosts. It keeps the first
// answer. Until there is one it gives fallback, and looks them up again now and then.
func (n network) lazyScope(urls []string, fallback scope) func() scope {
	var mu sync.Mutex
	var found scope
	var next time.Time
	return func() scope {
		mu.Lock()
		defer mu.Unlock()
		if found == unusable && !time.Now().Before(next) {
			ctx, cancel := context.WithTimeout(context.Background(), originLookupTimeout)
			defer cancel()
			found = n.widestScope(ctx, urls)
			next = time.Now().Add(lookUpAgainAfter)
		}
		return cmp.Or(found, fallback)
	}
}

// recentLookups returns a function that gives a name's addresses, or none, and keeps each answer for a while.
func (n network) recentLookups() func(host string) []netip.Addr {
	var mu sync.Mutex
	var answers map[string]func() []netip.Addr
	var next time.Time
	return func(host string) []netip.Addr {
		mu.Lock()
		if !time.Now().Before(next) {
			answers, next = map[string]func() []netip.Addr{}, time.Now().Add(lookUpAgainAfter)
		}
		if answers[host] == nil {
			answers[host] = sync.OnceValue(func() []netip.Addr {
				ctx, cancel := context.WithTimeout(context.Background(), mirrorLookupTimeout)
				defer cancel()
				addresses, _ := n.lookUp(ctx, "ip", host) // only the proxy may be able to
				return addresses
			})
		}
		answer := answers[host]
		mu.Unlock()
		return answer()
	}
}

// Literal returns the URLs that give an address and not a name, so that no mirror can repoint them.
func Literal(urls []string) []string {
	return slices.DeleteFunc(slices.Clone(urls), func(text string) bool {
		parsed, err := url.Parse(text)
		return err != nil || net.ParseIP(parsed.Hostname()) == nil
	})
}

type confinedTransport struct {
	base      http.RoundTripper
	trusted   []string     // hosts, with any port
	narrowest func() scope // that is allowed
	lookUp    func(host string) []netip.Addr
}

// confinement is what the transport needs to know of a confined request.
type confinement struct {
	request   *http.Request
	narrowest func() scope
	lookUp    func(host string) []netip.Addr
	// refusal is why checkGiven closed a connection.
	refusal atomic.Pointer[error]
	// direct is set once a transport of [NewHTTPClient] has chosen no proxy for the request.
	direct atomic.Bool
}

func (c *confinement) check(address netip.Addr) error {
	if err := checkScope(address, c.narrowest); err != nil {
		return fmt.Errorf("%w; a reader can name a mirror there with --mirror", err)
	}
	return nil
}

// checkConn judges a connection by the address that it leads to.
func (c *confinement) checkConn(conn net.Conn) error {
	remote, _ := netip.ParseAddrPort(conn.RemoteAddr().String()) // the zero address is refused
	return c.checkResolved(remote.Addr())
}

func (c *confinement) checkResolved(address netip.Addr) error {
	if address == ownName && c.narrowest() <= private {
		return nil
	}
	return c.check(address)
}

// checkName judges the request's host by what it resolves to.
func (c *confinement) checkName() error {
	for _, address := range c.lookUp(c.request.URL.Hostname()) {
		if err := c.checkResolved(address.Unmap()); err != nil {
			return err
		}
	}
	return nil
}

// checkGiven closes a connection that was dialled for a request with wider rights, or by a transport that judges
// none. Nothing has been sent yet. The transport then fails the request, or tries another connection, which is judged too.
func (c *confinement) checkGiven(got httptrace.GotConnInfo) {
	var err error
	if !c.direct.Load() {
		err = c.checkName()
	} else if got.Reused {
		err = c.checkConn(got.Conn)
	}
	if err != nil {
		c.refusal.Store(&err)
		got.Conn.Close()
	}
}

type confinementKey struct{}

func (t *confinedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if slices.Contains(t.trusted, r.URL.Host) {
		return t.base.RoundTrip(r)
	}
	c := &confinement{request: r, narrowest: t.narrowest, lookUp: t.lookUp}
	ctx := context.WithValue(r.Context(), confinementKey{}, c)
	if address, err := netip.ParseAddr(r.URL.Hostname()); err != nil {
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: c.checkGiven})
	} else if err := c.check(address); err != nil {
		if r.Body != nil {
			r.Body.Close()
		}
		return nil, err
	}
	response, err := t.base.RoundTrip(r.WithContext(ctx))
	if err != nil {
		return nil, *cmp.Or(c.refusal.Load(), &err)
	}
	return response, nil
}

type proxyFunc = func(*http.Request) (*url.URL, error)

// notingDirect makes a transport's choice of proxy known to the request's confinement, and asks no proxy for a bad name.
func notingDirect(choose proxyFunc) proxyFunc {
	return func(r *http.Request) (*url.URL, error) {
		proxy, err := choose(r)
		if c, confined := r.Context().Value(confinementKey{}).(*confinement); confined {
			c.direct.Store(proxy == nil)
			if proxy != nil {
				err = c.checkName()
			}
		}
		return proxy, err
	}
}

// confining makes a transport's dialler refuse the addresses that [Confine] rules out.
func confining(t *http.Transport) dialFunc {
	dial := t.DialContext
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		c, confined := ctx.Value(confinementKey{}).(*confinement)
		if err != nil {
			return conn, err
		}
		if !confined {
			return conn, nil
		}
		if proxy, _ := t.Proxy(c.request); proxy != nil { // the transport has met any error
			return conn, nil
		}
		if err := c.checkConn(conn); err != nil {
			conn.Close()
			return nil, err
		}
		return conn, nil
	}
}
