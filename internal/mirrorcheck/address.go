package mirrorcheck

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"time"
)

// connectTimeout leaves time to try a host's other addresses.
const connectTimeout = 7 * time.Second

var errBadAddress = errors.New("which others can't reach")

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
	thisNetwork = netip.MustParsePrefix("0.0.0.0/8")     // RFC 1122
	carrierNAT  = netip.MustParsePrefix("100.64.0.0/10") // RFC 6598
	nat64       = netip.MustParsePrefix("64:ff9b::/96")  // RFC 6052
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
	case address.IsPrivate() || carrierNAT.Contains(address):
		return private
	}
	return public
}

// network is how the checker finds and reaches hosts.
type network struct {
	lookUp func(ctx context.Context, network, host string) ([]netip.Addr, error)
	dial   func(ctx context.Context, network, address string) (net.Conn, error)
}

func systemNetwork() network {
	return network{net.DefaultResolver.LookupNetIP, http.DefaultTransport.(*http.Transport).DialContext}
}

// newClient returns a client that connects only within the origins' scope,
// whatever names resolve to and wherever redirects lead. It uses no proxy,
// which would do the resolving itself.
func newClient(n network, origins []string) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return n.dialWithin(ctx, origins, address)
		},
		DisableCompression:     true,
		MaxResponseHeaderBytes: 32 << 10,
	}}
}

func (n network) dialWithin(ctx context.Context, origins []string, hostPort string) (conn net.Conn, err error) {
	host, port, err := net.SplitHostPort(hostPort)
	if err != nil {
		return nil, err
	}
	addresses, err := n.lookUp(ctx, "ip", host)
	if err != nil {
		return nil, err
	}
	for _, address := range addresses { // a client might use any of them
		if s := scopeOf(address); s != public && s < n.scopeOfOrigin(ctx, origins) {
			return nil, fmt.Errorf("%s is a %v address, %w", address.Unmap(), s, errBadAddress)
		}
	}
	for _, address := range addresses {
		connecting, cancel := context.WithTimeout(ctx, connectTimeout)
		conn, err = n.dial(connecting, "tcp", net.JoinHostPort(address.Unmap().String(), port))
		cancel()
		if err == nil {
			break
		}
	}
	return conn, err
}

// scopeOfOrigin returns the widest scope of any origin node.
func (n network) scopeOfOrigin(ctx context.Context, origins []string) scope {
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
	if widest == unusable {
		return public
	}
	return widest
}
