package conns

import (
	"net"
	"net/netip"
	"strings"
)

// AddressOf returns the IP address in "HOST:PORT" or "HOST", or the zero address.
func AddressOf(text string) netip.Addr {
	if strings.Contains(text, ":") { // an error would be garbage at each request through a proxy
		if host, _, err := net.SplitHostPort(text); err == nil {
			text = host
		}
	}
	address, _ := netip.ParseAddr(text)
	return address.Unmap().WithZone("")
}

// hostOf returns what counts as one host for fair shares: an IPv4 address, or an
// IPv6 /64, since one machine can use all of that.
func hostOf(address netip.Addr) netip.Addr {
	if address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().Addr()
	}
	return address
}
