package session

// How a session chooses its servers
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

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

const (
	// sampleSize is how many mirrors one session may read from.
	sampleSize = 12
	// The first wave has nearAsked near mirrors and explored untimed ones.
	nearAsked = 4
	explored  = 2
	// maxPeers is how many of the mirrors that answered share a session's
	// transfers. More would add handshakes, and no speed.
	maxPeers = 4
	// widestWave is the first wave of a client that knows too few near mirrors. It
	// misses a region that has a fifth of the fleet about once in a thousand times.
	widestWave = 32
	// listWave is how many of repo.toml's mirrors are asked for the list at once.
	listWave = 6
	// sweepEvery spaces a reader's fruitless requests to the whole list.
	sweepEvery = 10 * time.Second
)

// serverSet is the servers that one session may use, best first.
type serverSet struct {
	mirrors []server // the caller's, or a sample of the signed list
	origins []server // the last resort; none when the caller named the servers
	// spares are for when the origin is down and no listed mirror is known or up:
	// those in repo.toml, and those that have answered this client before.
	spares []server

	firstWave  int                      // how many of the mirrors are asked at once
	peers      int                      // how many of them share the transfers
	roundTrips map[server]time.Duration // of those that have answered
	shuffled   []trust.Mirror           // the list that the mirrors come from
	originURLs []string                 // recognises an origin node, also among named servers
}

func (set serverSet) named() bool { return len(set.origins) == 0 }

func (set serverSet) isOrigin(c server) bool { return slices.Contains(set.originURLs, c.String()) }

// waves groups the servers for a question that any one of them can answer.
func (set serverSet) waves() [][]server { return set.wavesFrom(1) }

// surveyWaves is waves for a question that also finds out which mirrors are near.
func (set serverSet) surveyWaves() [][]server { return set.wavesFrom(set.firstWave) }

func (set serverSet) wavesFrom(size int) [][]server {
	return slices.Concat(growing(set.mirrors, size), growing(set.origins, 1), growing(set.spares, widestWave))
}

// growing cuts servers into waves that start at the given size and then triple.
func growing(servers []server, size int) (waves [][]server) {
	for ; len(servers) > 0; size *= 3 {
		n := min(size, len(servers))
		waves = append(waves, servers[:n])
		servers = servers[n:]
	}
	return waves
}

// inOrder sorts some of the set's servers, best first.
func (set serverSet) inOrder(servers []server) []server {
	all := slices.Concat(set.mirrors, set.origins, set.spares)
	return slices.SortedStableFunc(slices.Values(servers), func(a, b server) int {
		return slices.Index(all, a) - slices.Index(all, b)
	})
}

// preferring puts the given servers first among the mirrors that will share the
// transfers. Origin nodes stay the last resort.
func (set serverSet) preferring(best ...server) serverSet {
	if set.named() {
		best = slices.DeleteFunc(slices.Clone(best), func(c server) bool { return !slices.Contains(set.mirrors, c) })
		set.mirrors = slices.Concat(best, without(set.mirrors, best))
		return set
	}
	best = slices.DeleteFunc(slices.Clone(best), set.isOrigin)
	// A mirror that answered with an older version still has nearly every object.
	for _, c := range without(set.mirrors, best) {
		if _, answered := set.roundTrips[c]; answered {
			best = append(best, c)
		}
	}
	mirrors := slices.Concat(best, without(set.mirrors, best))
	set.mirrors = mirrors[:min(len(mirrors), sampleSize)]
	set.peers = min(len(best), maxPeers)
	return set
}

// without returns the servers that aren't among the others.
func without(servers, others []server) []server {
	return slices.DeleteFunc(slices.Clone(servers), func(c server) bool {
		return slices.ContainsFunc(others, func(other server) bool { return same(c, other) })
	})
}

// expired judges a version that no server gave. The origin's word settles it.
// A mirror's counts only if no other server might yet have the version.
// One that lacks a young version may only be behind.
func (set serverSet) expired(said refusals, young bool) bool {
	gone := false
	doubt := !set.named()
	for _, r := range said {
		switch {
		case !errors.Is(r.err, fail.ErrExpired):
			doubt = doubt || young || !errors.Is(r.err, wire.ErrNotHeld)
		case set.isOrigin(r.from):
			return true
		default:
			gone = true
		}
	}
	return gone && !doubt
}

// originsLacking returns the origin nodes that said they don't hold a version.
func (set serverSet) originsLacking(said refusals) (origins []server) {
	for _, r := range said {
		if set.isOrigin(r.from) && errors.Is(r.err, wire.ErrNotHeld) {
			origins = append(origins, r.from)
		}
	}
	return origins
}

// byRole separates the last resorts from the other servers. Origin nodes that the caller named
// after every mirror are among them: as standbys, they would get whatever a mirror sent a little late.
func (set serverSet) byRole() (mirrors, lastResorts []server) {
	n := len(set.mirrors)
	for n > 0 && set.isOrigin(set.mirrors[n-1]) {
		n--
	}
	if !set.named() || n == 0 {
		return set.mirrors, set.origins
	}
	return set.mirrors[:n], set.mirrors[n:]
}

// feed makes the set the sources of a pool.
func (set serverSet) feed(pool *fetch.Pool) {
	sources := func(servers []server) (out []fetch.Source) {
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
}

// chooseServers is known, after fetching the mirror list if the client has none.
// That comes from the quickest of some of repo.toml's mirrors, or else the origin.
func (r *Reader) chooseServers(ctx context.Context) serverSet {
	set := r.known()
	if _, have := r.mirrorList(); have || set.named() {
		return set
	}
	ctx, cancel := context.WithTimeout(ctx, r.silenceLimit()/2) // the spares may do without a list
	defer cancel()
	n := min(len(set.spares), listWave)
	_ = r.refreshList(ctx, slices.Concat(growing(set.spares[:n], n), growing(set.origins, 1), growing(set.spares[n:], widestWave)))
	return r.known()
}

// known draws a set of servers from what the client has on disk.
func (r *Reader) known() serverSet {
	list, _ := r.mirrorList()
	set := serverSet{firstWave: 1, originURLs: r.opts.Repo.OriginURLs()}
	// The list knows of nodes that joined since repo.toml was written, but only by
	// their plain addresses, which a repository with public URLs doesn't want used.
	for _, url := range list.Origins {
		if len(r.opts.Repo.PublicURLs) == 0 && !slices.Contains(set.originURLs, url) {
			set.originURLs = append(set.originURLs, url)
		}
	}
	if len(r.opts.Mirrors) > 0 {
		set.mirrors = r.servers(r.opts.Mirrors)
		return set
	}

	allowed := slices.DeleteFunc(slices.Clone(list.Mirrors), func(m trust.Mirror) bool { return !r.allows(m.URL) })
	set.shuffled = trust.Shuffle(allowed, rand.ExpFloat64)
	urls, firstWave := survey(r.latencies.rank(set.shuffled))
	set.mirrors = r.servers(urls)
	set.firstWave = firstWave
	set.origins = r.servers(shuffle(set.originURLs))
	set.spares = r.spares(list.Mirrors)
	return set
}

// survey returns the mirrors that a session will ask for their version, in order,
// and how many of them make the first wave.
func survey(r ranking) (urls []string, firstWave int) {
	near := min(len(r.near), nearAsked)
	untimed := explored
	if near < nearAsked {
		untimed = widestWave - near
	}
	untimed = min(untimed, len(r.unmeasured))
	firstWave = max(near+untimed, nearAsked+explored)
	urls = slices.Concat(r.near[:near], r.unmeasured[:untimed], r.near[near:], r.far, r.unmeasured[untimed:], r.stale)
	return urls[:min(len(urls), max(firstWave, sampleSize))], firstWave
}

// sweep follows replies of which none is good. Unless the origin has answered, it adds
// those of the listed mirrors that weren't asked.
func sweep[T any](ctx context.Context, r *Reader, set serverSet, replies []reply[T], ask question[T]) []reply[T] {
	asked := map[string]bool{}
	for _, reply := range replies {
		if reply.err == nil || (set.isOrigin(reply.from) && lacksVersion(reply.err)) {
			return replies
		}
		asked[reply.from.String()] = true
	}
	if failed := r.sweepFailed.Load(); failed != nil && time.Since(*failed) < sweepEvery {
		return replies
	}
	var rest []string
	for _, m := range set.shuffled {
		if !asked[m.URL] {
			rest = append(rest, m.URL)
		}
	}
	more := hedge(ctx, growing(r.servers(rest), widestWave), ask, anyAnswer, lingerListed)
	if !slices.ContainsFunc(more, func(r reply[T]) bool { return r.err == nil }) {
		r.sweepFailed.Store(new(time.Now()))
	}
	return append(more, replies...) // an error message ends with the origin's
}

// spares returns some mirrors that the client knows of and the list doesn't name.
func (r *Reader) spares(listed []trust.Mirror) []server {
	isListed := make(map[string]bool, len(listed))
	for _, m := range listed {
		isListed[m.URL] = true
	}
	unusable := func(url string) bool { return isListed[url] || !r.allows(url) }
	former := slices.DeleteFunc(r.latencies.quickest(), unusable)
	seeds := slices.DeleteFunc(shuffle(r.opts.Repo.Mirrors), unusable)
	return r.servers(slices.Concat(former[:min(len(former), sampleSize)], seeds[:min(len(seeds), widestWave)]))
}

func (r *Reader) allows(url string) bool { return !r.opts.HTTPSOnly || !isPlain(url) }

func isPlain(url string) bool { return !strings.HasPrefix(strings.ToLower(url), "https://") }

func shuffle(urls []string) []string {
	urls = slices.Clone(urls)
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	return urls
}

// learn saves how quickly the set's mirrors replied, and returns the set with
// them ranked accordingly.
func learn[T any](ctx context.Context, r *Reader, set serverSet, replies []reply[T]) serverSet {
	set.roundTrips = map[server]time.Duration{}
	for _, reply := range replies {
		if reply.answered {
			set.roundTrips[reply.from] = reply.latency
		}
	}
	if set.named() || ctx.Err() != nil {
		return set
	}
	var samples []sample
	for _, reply := range replies {
		if !slices.Contains(set.mirrors, reply.from) {
			continue
		}
		s := sample{url: reply.from.String(), latency: reply.latency, atLeast: !reply.answered}
		if !reply.answered && !errors.Is(reply.err, errSilent) {
			s.latency = askTimeout // it is down, however quickly that became clear
		}
		samples = append(samples, s)
	}
	if len(samples) == 0 {
		return set
	}
	r.latencies.record(samples)
	r.latencies.save()

	ranked := r.latencies.rank(set.shuffled)
	place := map[string]int{}
	for i, url := range slices.Concat(ranked.near, ranked.far, ranked.unmeasured, ranked.stale) {
		place[url] = i
	}
	set.mirrors = slices.SortedStableFunc(slices.Values(set.mirrors), func(a, b server) int {
		return place[a.String()] - place[b.String()]
	})
	return set
}

func (r *Reader) servers(urls []string) (servers []server) {
	list, _ := r.mirrorList()
	for _, url := range urls {
		hc := cmp.Or(r.named[strings.TrimRight(url, "/")], r.confined)
		if slices.Contains(list.Origins, url) {
			hc = r.opts.HTTPClient
		}
		if !slices.ContainsFunc(servers, func(c server) bool { return c.String() == strings.TrimRight(url, "/") }) {
			servers = append(servers, wire.NewClient(url, hc))
		}
	}
	return servers
}
