package wire

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"time"
)

// connectTimeout is how long each of a host's addresses has to answer.
const connectTimeout = 7 * time.Second

// ErrBadAddress is an address that a [Guard] refused.
var ErrBadAddress = errors.New("which others can't reach")

// A scope is who can reach an address. A mirror's may be no narrower than the
// origin's: others would take it for a host of their own, and send requests there.
type scope int

const (
	unusable scope = iota
	loopback
	private
	public
)

func (s scope) String() string {
	return [...]string{unusable: "reserved", loopback: "loopback", private: "private", public: "public"}[s]
}

var (
	thisNetwork = netip.MustParsePrefix("0.0.0.0/8")      // RFC 1122
	carrierNAT  = netip.MustParsePrefix("100.64.0.0/10")  // RFC 6598
	nat64       = netip.MustParsePrefix("64:ff9b::/96")   // RFC 6052
	localNAT64  = netip.MustParsePrefix("64:ff9b:1::/48") // RFC 8215
	siteLocal   = netip.MustParsePrefix("fec0::/10")      // RFC 3879
)

func scopeOf(address netip.Addr) scope {
	address = address.Unmap()
	if nat64.Contains(address) {
		address = netip.AddrFrom4([4]byte(address.AsSlice()[12:]))
	}
	switch {
	case address.IsLoopback():
		return loopback
	case !address.IsGlobalUnicast() || thisNetwork.Contains(address):
		return unusable
	case address.IsPrivate() || carrierNAT.Contains(address) || localNAT64.Contains(address) || siteLocal.Contains(address):
		return private
	}
	return public
}

// checkScope refuses an address that is narrower than the origin's.
func checkScope(address netip.Addr, originScope func() scope) error {
	if s := scopeOf(address); s != public && s < originScope() {
		return fmt.Errorf("%s is a %v address, %w", address.Unmap(), s, ErrBadAddress)
	}
	return nil
}

// A Guard makes the HTTP client for addresses that a mirror chose, in the signed list or
// by a redirect. It connects only within the origin's scope, whatever names resolve to,
// and bounds a reply's headers. It uses no proxy, which would do the resolving itself.
type Guard struct {
	// Origins are the origin nodes' URLs. Where they are decides which addresses are allowed.
	Origins []string
	// Trusted are URLs that the user chose. Their hosts are reached as by any client,
	// but a redirect to another is held to the rule.
	Trusted []string
	// Direct keeps even those from going through the environment's proxy.
	Direct bool
	// Dial is the default transport's if nil.
	Dial dialFunc
}

// Client returns a new client, whose idle connections the caller closes.
func (g Guard) Client() *http.Client {
	n := network{net.DefaultResolver.LookupNetIP, g.Dial}
	if g.Dial == nil {
		n.dial = http.DefaultTransport.(*http.Transport).DialContext
	}
	return g.clientOn(n)
}

func (g Guard) clientOn(n network) *http.Client {
	direct := &http.Transport{DialContext: n.dial, MaxResponseHeaderBytes: maxHeaderBytes, MaxIdleConnsPerHost: 16}
	t := &guardedTransport{guarded: direct.Clone(), plain: direct, trusted: hostsOf(g.Trusted)}
	t.guarded.DisableCompression = true
	if !g.Direct {
		t.plain.Proxy = http.ProxyFromEnvironment
	}
	t.guarded.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		return n.dialWithin(ctx, g.Origins, address)
	}
	return &http.Client{Transport: t}
}

// hostsOf returns the host of each URL, with any port.
func hostsOf(urls []string) (hosts []string) {
	for _, text := range urls {
		if parsed, err := url.Parse(text); err == nil {
			hosts = append(hosts, parsed.Host)
		}
	}
	return hosts
}

type guardedTransport struct {
	guarded, plain *http.Transport
	trusted        []string // the hosts, with any port, that plain is for
}

func (t *guardedTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if slices.Contains(t.trusted, r.URL.Host) {
		return t.plain.RoundTrip(r)
	}
	return t.guarded.RoundTrip(r)
}

func (t *guardedTransport) CloseIdleConnections() {
	t.guarded.CloseIdleConnections()
	t.plain.CloseIdleConnections()
}

// network is how a guard finds and reaches hosts.
type network struct {
	lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)
	dial   dialFunc
}

func (n network) dialWithin(ctx context.Context, origins []string, hostPort string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	addresses, err := n.lookUp(ctx, "ip", host)
	if err != nil {
		return nil, err
	}
	originScope := func() scope { return cmp.Or(n.widestScope(ctx, origins), public) }
	for _, address := range addresses { // a client might use any of them
		if err := checkScope(address, originScope); err != nil {
			return nil, err
		}
	}
	return race(ctx, n.dialOne, addresses, port)
}

func (n network) dialOne(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	return n.dial(ctx, network, address)
}

// widestScope returns the widest scope of any origin node, or unusable if none can be found.
func (n network) widestScope(ctx context.Context, origins []string) scope {
	widest := unusable
	for _, origin := range origins {
		parsed, err := url.Parse(origin)
		if err != nil {
			continue
		}
		host := parsed.Hostname()
		addresses, _ := n.lookUp(ctx, "ip", host) // the other nodes may tell
		for _, address := range addresses {
			s := scopeOf(address)
			// Many systems resolve their own name to loopback, whatever others get.
			if s == loopback && host != "localhost" && net.ParseIP(host) == nil {
				s = private
			}
			widest = max(widest, s)
		}
	}
	return widest
}
