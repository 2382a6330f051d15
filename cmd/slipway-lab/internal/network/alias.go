package network

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
)

// AddAliases gives a host that has joined 254 more addresses, and returns them.
// They differ from its own in the second byte.
func (n *Internet) AddAliases(ctx context.Context, h *Host) (aliases []netip.Addr, _ error) {
	var inHost, inHub []string
	for octets := h.Addr.As4(); octets[1] < 255; {
		octets[1]++
		alias := netip.AddrFrom4(octets)
		aliases = append(aliases, alias)
		inHost = append(inHost, fmt.Sprintf("address add %s dev lo", alias))
		inHub = append(inHub, fmt.Sprintf("route add %s via %s", alias, h.Addr), routeToEntry(alias, h))
	}
	return aliases, errors.Join(batch(ctx, h.Do, "ip", inHost...), batch(ctx, nil, "ip", inHub...))
}

// ownerOf returns the address of the host that has an alias.
func ownerOf(alias netip.Addr) netip.Addr {
	octets := alias.As4()
	octets[1] = 1
	return netip.AddrFrom4(octets)
}
