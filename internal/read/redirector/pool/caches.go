package pool

import (
	"cmp"
	"context"
	"os"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/redirector/parts"
)

const (
	// listGrace is how long a cache list stays in use after a later mirror list has come, which may be for a revocation.
	listGrace = time.Minute
	// askCacheEvery is how often a cache is asked whether it can take readers.
	askCacheEvery = time.Second
)

// caches are the listed caches. They are watched, probed and sampled as mirrors are, but have no say in which version is offered.
type caches struct {
	parts *parts.Table
	byURL atomic.Pointer[map[string]*listedCache]
}

type listedCache struct {
	*Mirror
	willing atomic.Bool
	leave   context.CancelFunc
}

// followCaches keeps the cache list as new as the mirror list, until the pool stops.
func (p *Pool) followCaches() {
	note, _ := os.ReadFile(p.CacheListFile)
	list, _ := p.Reader.Chain().OpenCaches(note) // at first there is none
	var watched []parts.Cache
	var outdated, askAt time.Time
	for wait := time.Duration(0); delay.For(p.running, wait); wait = askCacheEvery {
		now, listedAt := time.Now(), p.Reader.ListedAt()
		if list.Time.Before(listedAt) && !now.Before(askAt) {
			outdated = cmp.Or(outdated, now)
			list = p.askForCaches(list, listedAt)
			askAt = now.Add(min(now.Sub(outdated)/4, listGrace))
		}
		if !list.Time.Before(listedAt) {
			outdated, askAt = time.Time{}, time.Time{}
		} else if now.Sub(outdated) > listGrace {
			list.Caches = nil
		}
		if next := p.watchCaches(list.Caches); !reflect.DeepEqual(next, watched) {
			watched = next
			p.caches.parts.SetCaches(next)
		}
	}
}

// askForCaches returns the newest list among the last and the origin's. It stops at one from the wanted time.
func (p *Pool) askForCaches(last trust.CacheList, wanted time.Time) trust.CacheList {
	_, origins := p.Reader.Servers()
	for _, url := range origins {
		ctx, cancel := context.WithTimeout(p.running, pollFor)
		note, _ := p.Reader.Remote(url).Caches(ctx) // nothing verifies without it
		cancel()
		if list, err := p.Reader.Chain().OpenCaches(note); err == nil && list.Time.After(last.Time) {
			if len(list.Caches) > 0 || len(last.Caches) > 0 {
				_ = durable.WriteFile(p.CacheListFile, note, 0o644) // a restart then asks the origin
			}
			last = list
		}
		if !last.Time.Before(wanted) {
			break
		}
	}
	return last
}

// watchCaches watches those that are listed and no others, and returns them as their parts need them.
func (p *Pool) watchCaches(listed []trust.Cache) (all []parts.Cache) {
	old, next := *p.caches.byURL.Load(), map[string]*listedCache{}
	for _, entry := range listed {
		c := old[entry.URL]
		if c == nil {
			ctx, leave := context.WithCancel(p.running)
			c = &listedCache{Mirror: p.watch(entry.Name, entry.URL), leave: leave}
			p.work.Go(func() { c.keepAsking(ctx) })
		}
		next[entry.URL] = c
		weight := trust.Mirror{Uplink: entry.Uplink}.Weight()
		all = append(all, parts.Cache{URL: entry.URL, Weight: weight, Size: uint64(entry.Size), Regions: c.place.Load().regions()})
	}
	p.caches.byURL.Store(&next)
	for url, c := range old {
		if next[url] == nil {
			c.leave()
			c.stop()
		}
	}
	return all
}

// keepAsking finds out whether the cache can fetch, which no probe of what it has would show, until ctx ends.
func (c *listedCache) keepAsking(ctx context.Context) {
	for wait := time.Duration(0); delay.For(ctx, wait); wait = askCacheEvery {
		asking, cancel := context.WithTimeout(ctx, pollFor)
		status, err := c.remote.Status(asking)
		cancel()
		c.willing.Store(err == nil && !status.NoReaders)
	}
}

// chooseCache returns the cache whose part has a download, if it is that cache's turn. Only the regions
// from the client's own to the nearest that has mirrors are looked at.
func (s *search) chooseCache(ctx context.Context) (_ Holder, found bool) {
	byURL := *s.caches.byURL.Load()
	if len(byURL) == 0 {
		return Holder{}, false
	}
	usable := func(url string) bool {
		c := byURL[url]
		return c != nil && c.willing.Load() && c.state.Load() != nil && s.suits(c.Mirror) && !s.mayHaveRefused(c.Mirror)
	}
	file := parts.File{Path: s.Path, Sum: s.File.Sum, Size: s.File.Size, Stamp: s.File.Stamp}
	mirrors := s.members.Load().regions
	for _, key := range s.GeoIP.find(s.Client).regions() {
		var weight float64
		if r := mirrors[key]; r != nil {
			weight = r.weight()
		}
		if c := byURL[s.caches.parts.Choose(file, key, weight, usable)]; c != nil {
			h := Holder{c.Mirror, s.versionOn(ctx, c.Mirror)}
			return h, h.Version != 0
		}
		if weight > 0 {
			break
		}
	}
	return Holder{}, false
}

// Caches counts those that can take readers, and has a sentence for each that has failed a sample.
func (p *Pool) Caches() (ready int, problems []string) {
	for _, c := range *p.caches.byURL.Load() {
		switch failure := c.samples.failure.Load(); {
		case c.state.Load() == nil:
		case failure != nil:
			problems = append(problems, "The cache "+c.Name+" gets no readers: "+(*failure).Error())
		case c.willing.Load():
			ready++
		}
	}
	slices.Sort(problems)
	return ready, problems
}
