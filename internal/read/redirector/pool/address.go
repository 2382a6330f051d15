package pool

import (
	"context"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
)

const (
	resolveEvery    = 10 * time.Minute
	resolvePatience = 5 * time.Second
)

// A family is a version of IP.
type family = int32

const (
	noFamily family = iota
	ipv4
	ipv6
)

func familyOf(address netip.Addr) family {
	if address.Unmap().Is4() {
		return ipv4
	}
	return ipv6
}

// isReachedFrom reports whether the mirror's name has an address like a client's, which is the only kind that it is known to reach.
// One on loopback, such as a proxy that doesn't name its own client, shows nothing.
func (m *Mirror) isReachedFrom(client netip.Addr) bool {
	return !client.IsValid() || client.IsLoopback() || m.lacks.Load() != familyOf(client)
}

// locate keeps the mirror's place and families current until ctx ends. A name that can't be resolved keeps those that it had.
func (m *Mirror) locate(ctx context.Context) {
	for wait := time.Duration(0); delay.For(ctx, wait); {
		addresses := resolve(ctx, m.URL)
		if len(addresses) == 0 {
			wait = min(2*wait+pollFor, resolveEvery)
			continue
		}
		wait = resolveEvery
		lacks := noFamily
		for _, f := range []family{ipv4, ipv6} {
			if !slices.ContainsFunc(addresses, func(a netip.Addr) bool { return familyOf(a) == f }) {
				lacks = f
			}
		}
		m.lacks.Store(lacks)
		if at := m.pool.GeoIP.find(addresses[0].Unmap()); *m.place.Swap(&at) != at {
			signal(m.pool.relist)
		}
	}
}

func resolve(ctx context.Context, server string) []netip.Addr {
	parsed, err := url.Parse(server)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, resolvePatience)
	defer cancel()
	addresses, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", parsed.Hostname()) // it is tried again
	return addresses
}
