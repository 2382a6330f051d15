package swarm

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"net/url"
	"slices"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/roster"
)

// Members returns the mirrors that are in the swarm: the fast ones.
func Members(mirrors []roster.Mirror) []roster.Mirror {
	return slices.DeleteFunc(slices.Clone(mirrors), func(m roster.Mirror) bool { return !m.Fast() })
}

// Neighbours draws the ten members that one connects to, eight of them near.
func Neighbours(members []roster.Mirror, self roster.Mirror, seed uint64) []roster.Mirror {
	const all, far = 10, 2
	var others, distant []roster.Mirror
	for _, m := range shuffled(members, seed, uint64(slices.Index(members, self))) {
		switch {
		case m == self:
		case m.Region == self.Region:
			others = append(others, m)
		default:
			distant = append(distant, m)
		}
	}
	// In a small fleet, either kind makes up for a lack of the other.
	near := min(len(others), max(all-far, all-len(distant)))
	return slices.Concat(others[:near], distant[:min(len(distant), all-near)])
}

// FirstHops draws the eight gigabit members that the seed connects to.
func FirstHops(members []roster.Mirror, seed uint64) []roster.Mirror {
	const count = 8
	gigabit := slices.DeleteFunc(shuffled(members, seed, uint64(len(members))), func(m roster.Mirror) bool { return m.Mbit < 1000 })
	return gigabit[:min(count, len(gigabit))]
}

func shuffled(members []roster.Mirror, seed, stream uint64) []roster.Mirror {
	members = slices.Clone(members)
	rand.New(rand.NewPCG(seed, stream)).Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members
}

// Address returns where the node with a URL speaks BitTorrent: on the next port.
func Address(ctx context.Context, node string) (netip.AddrPort, error) {
	u, err := url.Parse(node)
	if err != nil {
		return netip.AddrPort{}, err
	}
	port, err := net.DefaultResolver.LookupPort(ctx, "tcp", u.Port())
	if err != nil {
		return netip.AddrPort{}, err
	}
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", u.Hostname())
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.AddrPortFrom(addresses[0].Unmap(), uint16(port)+1), nil
}

func addresses(ctx context.Context, mirrors []roster.Mirror) (all []netip.AddrPort, err error) {
	for _, m := range mirrors {
		address, err := Address(ctx, m.URL)
		if err != nil {
			return nil, err
		}
		all = append(all, address)
	}
	return all, nil
}
