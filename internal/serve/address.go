package serve

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/serve/conns"
)

// ClientAddress returns where a request came from. Each proxy adds the address
// that it saw to the end of X-Forwarded-For, so the list is read backwards for as
// long as its writers are trusted.
func (s *Settings) ClientAddress(r *http.Request) netip.Addr {
	address := conns.AddressOf(r.RemoteAddr)
	forwarded := strings.Join(r.Header["X-Forwarded-For"], ",")
	for forwarded != "" && s.IsProxy(address) {
		comma := strings.LastIndexByte(forwarded, ',')
		earlier := conns.AddressOf(strings.TrimSpace(forwarded[comma+1:]))
		if !earlier.IsValid() {
			break
		}
		address = earlier
		forwarded = forwarded[:max(comma, 0)]
	}
	return address
}

// IsProxy reports whether an address is believed about its clients'.
func (s *Settings) IsProxy(address netip.Addr) bool {
	return address.IsLoopback() || slices.ContainsFunc(s.TrustedProxies, func(n Network) bool { return n.Contains(address) })
}
