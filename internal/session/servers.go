package session

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/bulletin"
	"github.com/harborline/slipway/internal/durable"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

const (
	// sampleSize is how many listed mirrors one session may turn to.
	sampleSize = 12
	// listAgePerMirror sets how old a cached mirror list may grow, so that the
	// cost of refreshing it doesn't depend on its length: an hour at 600 mirrors.
	listAgePerMirror = 6 * time.Second
)

// serverSet is the servers that one session may use, best first.
type serverSet struct {
	mirrors []server // the caller's, or a sample of the signed list
	origins []server // the last resort; none when the caller named the servers
	// originURLs recognises an origin node, also among named servers.
	originURLs []string
}

func (l serverSet) named() bool { return len(l.origins) == 0 }

func (l serverSet) isOrigin(c server) bool { return slices.Contains(l.originURLs, c.String()) }

// waves groups the servers for a question that any one of them can answer.
func (l serverSet) waves() [][]server { return append(growing(l.mirrors, 1), growing(l.origins, 1)...) }

// growing cuts servers into waves that start at the given size and then triple.
func growing(servers []server, size int) (waves [][]server) {
	for ; len(servers) > 0; size *= 3 {
		n := min(size, len(servers))
		waves, servers = append(waves, servers[:n]), servers[n:]
	}
	return waves
}

// preferring moves those of the given servers that are mirrors to the front.
func (l serverSet) preferring(best ...server) serverSet {
	best = slices.DeleteFunc(slices.Clone(best), func(c server) bool { return !slices.Contains(l.mirrors, c) })
	rest := slices.DeleteFunc(slices.Clone(l.mirrors), func(c server) bool { return slices.Contains(best, c) })
	l.mirrors = append(best, rest...)
	return l
}

// expired judges a version that no server gave. The origin's word settles it.
// A mirror's counts only if no other server might yet have the version.
func (l serverSet) expired(said refusals) bool {
	gone, doubt := false, !l.named()
	for _, r := range said {
		switch {
		case !errors.Is(r.err, fail.ErrExpired):
			doubt = doubt || !errors.Is(r.err, wire.ErrNotHeld)
		case l.isOrigin(r.from):
			return true
		default:
			gone = true
		}
	}
	return gone && !doubt
}

// originsLacking returns the origin nodes that said they don't hold a version.
func (l serverSet) originsLacking(said refusals) (origins []server) {
	for _, r := range said {
		if l.isOrigin(r.from) && errors.Is(r.err, wire.ErrNotHeld) {
			origins = append(origins, r.from)
		}
	}
	return origins
}

func (l serverSet) feed(pool *fetch.Pool) {
	sources := func(servers []server) (out []fetch.Source) {
		for _, c := range servers {
			out = append(out, c)
		}
		return out
	}
	pool.SetSources(sources(l.mirrors), sources(l.origins)...)
}

// known draws a serverSet from what the client has on disk.
func (r *Reader) known() serverSet {
	list, _ := r.mirrorList()
	l := serverSet{originURLs: r.opts.Repo.OriginURLs()}
	for _, url := range list.Origins {
		if !slices.Contains(l.originURLs, url) {
			l.originURLs = append(l.originURLs, url)
		}
	}
	if len(r.opts.Mirrors) > 0 {
		l.mirrors = r.servers(r.opts.Mirrors)
		return l
	}
	l.mirrors = r.servers(fleet.Draw(list.Mirrors, sampleSize, rand.ExpFloat64))
	l.origins = r.servers(l.originURLs)
	rand.Shuffle(len(l.origins), func(i, j int) { l.origins[i], l.origins[j] = l.origins[j], l.origins[i] })
	return l
}

// chooseServers is known, after fetching the mirror list if the client has none.
func (r *Reader) chooseServers(ctx context.Context) serverSet {
	l := r.known()
	if _, have := r.mirrorList(); !have && !l.named() {
		r.refreshList(ctx, l.waves())
		return r.known()
	}
	return l
}

func (r *Reader) servers(urls []string) (servers []server) {
	for _, url := range urls {
		if !slices.ContainsFunc(servers, func(c server) bool { return c.String() == strings.TrimRight(url, "/") }) {
			servers = append(servers, wire.NewClient(url, r.opts.HTTPClient))
		}
	}
	return servers
}

// mirrorList returns the cached list. One that no longer verifies counts as none.
func (r *Reader) mirrorList() (list trust.MirrorList, have bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.listed == nil {
		note, _ := os.ReadFile(r.state.path("mirrors"))
		list, err := r.state.chain().OpenMirrors(note)
		if err != nil {
			return trust.MirrorList{}, false
		}
		r.listed = &list
	}
	return *r.listed, true
}

// refreshList fetches and caches the mirror list. Failing to is no error: the
// old list and the origin remain.
func (r *Reader) refreshList(ctx context.Context, waves [][]server) {
	_, _, _ = first(ctx, waves, func(ctx context.Context, c server) (trust.MirrorList, error) {
		note, err := c.Mirrors(ctx)
		if err != nil {
			return trust.MirrorList{}, err
		}
		list, err := verify(ctx, r, c, note, (*trust.Chain).OpenMirrors)
		if err != nil {
			return list, err
		}
		if old, have := r.mirrorList(); have && !bulletin.Supersedes(list.Time, old.Time) {
			return old, nil
		}
		r.mu.Lock()
		r.listed = &list
		r.mu.Unlock()
		return list, durable.WriteFile(r.state.path("mirrors"), note, 0o644)
	})
}

// listOutdated reports whether a list from the given time is worth fetching.
func (r *Reader) listOutdated(offered time.Time) bool {
	list, _ := r.mirrorList()
	return bulletin.Supersedes(offered, list.Time) && time.Since(list.Time).Abs() > time.Duration(len(list.Mirrors))*listAgePerMirror
}
