// Package serverset chooses the servers that a session reads from, and puts them in order. The origin
// is always the last resort. Nothing that a session returns rests on this choice, only its speed.
//
// A client wants mirrors that are near and current, and the fleet wants clients
// spread in proportion to the mirrors' uplinks. Nobody tells a client where it
// is, so it times the requests that it has to make anyway.
//
//  1. It shuffles the signed list, weighted by uplink. This alone spreads the load.
//  2. It moves to the front, in that same order, the mirrors that it has found to
//     be near: about as quick as the quickest. See [latencies.rank].
//  3. It asks a first wave for their version: four near mirrors, and two that it
//     has never timed. A client that knows fewer than four near ones, as a new one
//     does, asks up to 32, so that some are likely to be in its region.
//  4. The first good answer starts a short timer, and whoever is silent when that
//     runs out is dropped. So a dead, frozen or distant mirror costs no more.
//  5. The timings are saved, and the mirrors ranked again. Up to four of those that
//     answered share the session's transfers, and the rest stand by.
//
// Further waves go out only while no answer is good enough: more mirrors, then the
// origin, and the spares, which aren't on the list. If none of those helps and the
// origin is down, every other listed mirror is asked.
package serverset

import (
	"errors"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/hedge"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	// SampleSize is how many mirrors one session may read from.
	SampleSize = 12
	// The first wave has nearAsked near mirrors and explored untimed ones.
	nearAsked = 4
	explored  = 2
	// UsualWave is the size of that wave.
	UsualWave = nearAsked + explored
	// maxPeers is how many of the mirrors that answered share a session's
	// transfers. More would add handshakes, and no speed.
	maxPeers = 4
	// WidestWave is the first wave of a client that knows too few near mirrors. It
	// misses a region that has a fifth of the fleet about once in a thousand times.
	WidestWave = 32
	// listWave is how many of repo.toml's mirrors are asked for the list at once.
	listWave = 6
	// Linger is how long listed mirrors have to beat the first good answer.
	Linger = 50 * time.Millisecond
	// sweepEvery spaces a reader's fruitless requests to the whole list.
	sweepEvery = 10 * time.Second
)

// Set is the servers that one session may use, best first.
type Set struct {
	Mirrors []*wire.Client // the caller's, or a sample of the signed list
	Origins []*wire.Client // the last resort; none when the caller named the servers
	// Spares are for when the origin is down and no listed mirror is known or up:
	// those in repo.toml, and those that have answered this client before.
	Spares []*wire.Client

	firstWave  int                            // how many of the mirrors are asked at once
	peers      int                            // how many of them share the transfers
	roundTrips map[*wire.Client]time.Duration // of those that have answered
	silent     []*wire.Client                 // mirrors that were outwaited
	Listed     []trust.Mirror                 // the list that the mirrors come from
	OriginURLs []string                       // recognises an origin node, also among named servers
}

// Named reports whether the caller named the servers.
func (set Set) Named() bool { return len(set.Origins) == 0 }

// IsOrigin reports whether a server is an origin node.
func (set Set) IsOrigin(c *wire.Client) bool { return slices.Contains(set.OriginURLs, c.String()) }

// Waves groups the servers for a question that any one of them can answer.
func (set Set) Waves() [][]*wire.Client { return set.WavesFrom(1) }

// ExploringWaves is Waves for a question that also finds out which mirrors are near.
func (set Set) ExploringWaves() [][]*wire.Client { return set.WavesFrom(set.firstWave) }

// WavesFrom is Waves with a first wave of that many mirrors.
func (set Set) WavesFrom(size int) [][]*wire.Client {
	return slices.Concat(hedge.Waves(set.Mirrors, size), hedge.Waves(set.Origins, 1), hedge.Waves(set.Spares, WidestWave))
}

// InOrder sorts some of the set's servers, best first.
func (set Set) InOrder(servers []*wire.Client) []*wire.Client {
	all := slices.Concat(set.Mirrors, set.Origins, set.Spares)
	return slices.SortedStableFunc(slices.Values(servers), func(a, b *wire.Client) int {
		return slices.Index(all, a) - slices.Index(all, b)
	})
}

// Preferring puts the given servers first among the mirrors that will share the
// transfers. Origin nodes stay the last resort.
func (set Set) Preferring(best ...*wire.Client) Set {
	if set.Named() {
		best = slices.DeleteFunc(slices.Clone(best), func(c *wire.Client) bool { return !slices.Contains(set.Mirrors, c) })
		set.Mirrors = slices.Concat(best, Without(set.Mirrors, best))
		return set
	}
	best = slices.DeleteFunc(slices.Clone(best), set.IsOrigin)
	// A mirror that answered with an older version still has nearly every object.
	for _, c := range Without(set.Mirrors, best) {
		if _, answered := set.roundTrips[c]; answered {
			best = append(best, c)
		}
	}
	mirrors := slices.Concat(best, Without(set.Mirrors, best))
	set.Mirrors = mirrors[:min(len(mirrors), SampleSize)]
	set.peers = min(len(best), maxPeers)
	return set
}

// FirstAnswering returns the first mirror that has answered, with whatever version, or nil.
func (set Set) FirstAnswering() *wire.Client {
	for _, c := range set.Mirrors {
		if _, answered := set.roundTrips[c]; answered {
			return c
		}
	}
	return nil
}

// Without returns the servers that aren't among the others.
func Without(servers, others []*wire.Client) []*wire.Client {
	return slices.DeleteFunc(slices.Clone(servers), func(c *wire.Client) bool {
		return slices.ContainsFunc(others, func(other *wire.Client) bool { return Same(c, other) })
	})
}

// Expired judges a version that no server gave. The origin's word settles it.
// A mirror's counts only if no other server might yet have the version.
// One that lacks a young version may only be behind.
func (set Set) Expired(said hedge.Refusals, young bool) bool {
	gone := false
	doubt := !set.Named()
	for _, r := range said {
		switch {
		case !errors.Is(r.Err, fail.ErrExpired):
			doubt = doubt || young || !errors.Is(r.Err, wire.ErrNotHeld)
		case set.IsOrigin(r.From):
			return true
		default:
			gone = true
		}
	}
	return gone && !doubt
}

// OriginsLacking returns the origin nodes that said they don't hold a version.
func (set Set) OriginsLacking(said hedge.Refusals) (origins []*wire.Client) {
	for _, r := range said {
		if set.IsOrigin(r.From) && errors.Is(r.Err, wire.ErrNotHeld) {
			origins = append(origins, r.From)
		}
	}
	return origins
}

// byRole separates the last resorts from the other servers. Origin nodes that the caller named
// after every mirror are among them: as standbys, they would get whatever a mirror sent a little late.
func (set Set) byRole() (mirrors, lastResorts []*wire.Client) {
	n := len(set.Mirrors)
	for n > 0 && set.IsOrigin(set.Mirrors[n-1]) {
		n--
	}
	if !set.Named() || n == 0 {
		return set.Mirrors, set.Origins
	}
	return set.Mirrors[:n], set.Mirrors[n:]
}

// Feed makes the set the sources of a pool.
func (set Set) Feed(pool *fetch.Pool) {
	sources := func(servers []*wire.Client) (out []fetch.Source) {
		for _, c := range servers {
			out = append(out, c)
		}
		return out
	}
	mirrors, lastResorts := set.byRole()
	peers := min(max(set.peers, 1), len(mirrors))
	pool.Use(fetch.Sources{
		Peers:       sources(mirrors[:peers]),
		Standbys:    sources(mirrors[peers:]),
		LastResorts: sources(lastResorts),
	})
	for c, roundTrip := range set.roundTrips {
		pool.SawRoundTrip(c, roundTrip)
	}
	for _, c := range set.silent {
		pool.PassOver(c, hedge.Timeout)
	}
}

// ListWaves groups the servers for a client that has no mirror list yet: some of
// repo.toml's mirrors, then the origin, then the rest.
func (set Set) ListWaves() [][]*wire.Client {
	n := min(len(set.Spares), listWave)
	return slices.Concat(hedge.Waves(set.Spares[:n], n), hedge.Waves(set.Origins, 1), hedge.Waves(set.Spares[n:], WidestWave))
}

// Same reports whether two clients are for one server.
func Same(a, b *wire.Client) bool { return a != nil && b != nil && a.String() == b.String() }
