package serve

import (
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// addressOf returns the IP address in "HOST:PORT" or "HOST", or the zero address.
func addressOf(text string) netip.Addr {
	if host, _, err := net.SplitHostPort(text); err == nil {
		text = host
	}
	address, _ := netip.ParseAddr(text)
	return address.Unmap().WithZone("")
}

// clientAddress returns where a request came from. Each proxy adds the address
// that it saw to the end of X-Forwarded-For, so the list is read backwards for as
// long as its writers are trusted.
func (s *Server) clientAddress(r *http.Request) netip.Addr {
	address := addressOf(r.RemoteAddr)
	forwarded := strings.Join(r.Header["X-Forwarded-For"], ",")
	for forwarded != "" && s.isProxy(address) {
		comma := strings.LastIndexByte(forwarded, ',')
		earlier := addressOf(strings.TrimSpace(forwarded[comma+1:]))
		if !earlier.IsValid() {
			break
		}
		address = earlier
		forwarded = forwarded[:max(comma, 0)]
	}
	return address
}

func (s *Server) isProxy(address netip.Addr) bool {
	return address.IsLoopback() || slices.ContainsFunc(s.TrustedProxies, func(n Network) bool { return n.Contains(address) })
}

// hostOf returns what counts as one host for fair shares: an IPv4 address, or an
// IPv6 /64, since one machine can use all of that.
func hostOf(address netip.Addr) netip.Addr {
	if address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().Addr()
	}
	return address
}
