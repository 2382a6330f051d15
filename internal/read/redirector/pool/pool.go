// Package pool knows which mirrors are alive and what they hold, and chooses one for a download.
//
// A long poll on every server tells of its version, its takedowns and its death. Only a fresh answer shows that it isn't
// frozen, so a mirror is probed for as long as readers are being sent to it. Now and then it is also sampled.
// See journal/redirector-liveness.md.
//
// Invariants:
//   - A mirror is named only with a version in which the path has the very bytes asked for, by verified manifests,
//     and the same time and signature if the client goes by those. Its name has an address of the client's family.
//   - It has answered for that version within the last moment, and has every takedown that the redirector has.
package pool

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/read/cache"
	"github.com/harborline/slipway/internal/read/redirector/parts"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session"
)

// Manifests reads versions' trees.
type Manifests interface {
	// Find follows symlinks, and gives an absent entry for a path that leads nowhere.
	Find(ctx context.Context, root trust.SignedRoot, path string) (manifest.Entry, error)
	// FindAtHand is Find for a file that takes no waiting.
	FindAtHand(root trust.SignedRoot, path string) (_ manifest.Entry, found bool)
	Tree(root trust.SignedRoot) manifest.Tree
}

// Config describes a pool.
type Config struct {
	Reader    *session.Reader
	Manifests Manifests
	// Heard is given each announcement, once the reader has any takedowns and keys that it tells of.
	Heard func(context.Context, *wire.Client, wire.Announcement)
	GeoIP *GeoIP
	// CacheListFile keeps the signed list of caches, for a start while the origin is down.
	CacheListFile string
	Logger        *slog.Logger
}

// A Pool is the listed mirrors, and the origin's nodes, which are watched but never chosen.
type Pool struct {
	Config
	members atomic.Pointer[members]
	watched atomic.Uint64 // how many servers have been
	budget  probeBudget
	caches  caches
	// news has a value after a server's state has changed, and relist after the list or a place may have.
	news, relist chan struct{}
	running      context.Context
	work         sync.WaitGroup
}

// members never changes.
type members struct {
	listedAt time.Time
	all      []*Mirror
	origins  []*Mirror
	weights  map[*Mirror]float64 // an origin node has none
	regions  regions
}

// New returns a pool, which is empty until it runs. It stops when ctx ends.
func New(ctx context.Context, c Config) *Pool {
	p := &Pool{Config: c, running: ctx, news: make(chan struct{}, 1), relist: make(chan struct{}, 1)}
	p.members.Store(&members{})
	p.caches.parts = parts.New(cache.AheadAfter)
	p.caches.byURL.Store(&map[string]*listedCache{})
	return p
}

// News has a value after [Pool.Survey] may have changed. It is for one receiver.
func (p *Pool) News() <-chan struct{} { return p.news }

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Run watches the servers that are listed, and no others, until the pool stops.
func (p *Pool) Run() {
	defer p.work.Wait()
	p.work.Go(p.followCaches)
	watched := map[string]*Mirror{}
	for p.running.Err() == nil {
		next := &members{listedAt: p.Reader.ListedAt(), weights: map[*Mirror]float64{}, regions: regions{}}
		listed, origins := p.Reader.Servers()
		unlisted := maps.Clone(watched)
		join := func(name, url string) *Mirror {
			url = strings.TrimRight(url, "/")
			if watched[url] == nil {
				watched[url] = p.watch(name, url)
			}
			delete(unlisted, url)
			next.all = append(next.all, watched[url])
			return watched[url]
		}
		for _, url := range origins {
			next.origins = append(next.origins, join("origin", url))
		}
		slices.SortFunc(listed, func(a, b trust.Mirror) int { return cmp.Compare(a.URL, b.URL) })
		for _, entry := range listed {
			m := join(cmp.Or(entry.Name, entry.URL), entry.URL)
			next.weights[m] = entry.Weight()
			next.regions.add(m, *m.place.Load(), entry.Weight())
		}
		p.members.Store(next)
		for url, m := range unlisted {
			m.stop()
			delete(watched, url)
		}
		signal(p.news)
		p.awaitRelist()
	}
}

// awaitRelist returns once the list or a place may have changed. The reader may get a list while no watched server answers.
func (p *Pool) awaitRelist() {
	for {
		select {
		case <-p.relist:
		case <-p.running.Done():
		case <-time.After(longestPause):
			if !p.listHasChanged() {
				continue
			}
		}
		return
	}
}

// Find returns the mirror or the cache that has a number, or nil if that is no longer listed.
func (p *Pool) Find(number uint64) *Mirror {
	for _, m := range p.members.Load().all {
		if m.Number == number {
			return m
		}
	}
	for _, c := range *p.caches.byURL.Load() {
		if c.Number == number {
			return c.Mirror
		}
	}
	return nil
}

func (p *Pool) listHasChanged() bool { return !p.Reader.ListedAt().Equal(p.members.Load().listedAt) }

// A Holding is what one live server has.
type Holding struct {
	Root trust.SignedRoot
	// Weight is 0 for an origin node, and for a mirror to which nobody may be sent.
	Weight float64
}

// Survey returns what the live servers hold, and reports whether every one has answered or failed since it was listed.
func (p *Pool) Survey() (live []Holding, complete bool) {
	members := p.members.Load()
	complete = len(members.all) > 0 && p.Reader.ListedAt().Equal(members.listedAt)
	serial := p.Reader.KnownTakedowns().Serial
	live = make([]Holding, 0, len(members.all))
	for _, m := range members.all {
		complete = complete && m.asked.Load()
		state := m.state.Load()
		if state == nil {
			continue
		}
		h := Holding{Root: state.root}
		if state.takedowns >= serial && !m.samples.failing() {
			h.Weight = members.weights[m]
		}
		live = append(live, h)
	}
	return live, complete
}

// OriginAnswers reports whether any of the origin's nodes may be up.
func (p *Pool) OriginAnswers() bool {
	members := p.members.Load()
	return slices.ContainsFunc(members.origins, func(m *Mirror) bool { return m.state.Load() != nil || !m.asked.Load() })
}

// HeldUpTo returns the newest version, from one down, that a live mirror is known to hold, or 0. It asks only a few.
func (p *Pool) HeldUpTo(ctx context.Context, version uint64) (held uint64) {
	const enough = 3
	asked := 0
	for _, m := range p.members.Load().all {
		state := m.state.Load()
		switch {
		case state == nil:
			continue
		case state.root.Version <= version:
			held = max(held, state.root.Version)
			continue
		case asked == enough:
			continue
		case m.probes.alive(ctx, version, need{}):
			return version
		}
		if earlier := m.probes.before(ctx, version); earlier != nil {
			held = max(held, earlier.root.Version)
		}
		asked++
	}
	return held
}

// Problems returns a sentence for each mirror that has been dropped.
func (p *Pool) Problems() (problems []string) {
	for _, m := range p.members.Load().all {
		if err := m.samples.failure.Load(); err != nil && m.state.Load() != nil {
			problems = append(problems, "The mirror "+m.Name+" gets no readers: "+(*err).Error())
		}
	}
	return problems
}
