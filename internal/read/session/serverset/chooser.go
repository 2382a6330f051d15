package serverset

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/hedge"
)

// Options say which servers a client may use.
type Options struct {
	Repo config.Repo
	// Named, if any, are the only servers used, in this order.
	Named []string
	// HTTPSOnly passes over mirrors that have a plain HTTP address.
	HTTPSOnly bool
	// Connect returns a client for each distinct URL.
	Connect func(urls []string) []*wire.Client
}

// A Chooser draws sets of servers, and learns from their answers. It is safe for concurrent use.
type Chooser struct {
	Options
	latencies *latencies
	// sweepFailed is when the whole mirror list was last asked in vain.
	sweepFailed atomic.Pointer[time.Time]
}

// NewChooser returns one that keeps its timings in a file.
func NewChooser(latencyFile string, o Options) *Chooser {
	return &Chooser{Options: o, latencies: loadLatencies(latencyFile)}
}

// Draw returns a new set, given the signed list. That may be empty.
func (c *Chooser) Draw(list trust.MirrorList) Set {
	set := Set{firstWave: 1, OriginURLs: c.Repo.OriginURLs()}
	// The list knows of nodes that joined since repo.toml was written, but only by
	// their plain addresses, which a repository with public URLs doesn't want used.
	for _, url := range list.Origins {
		if len(c.Repo.PublicURLs) == 0 && !slices.Contains(set.OriginURLs, url) {
			set.OriginURLs = append(set.OriginURLs, url)
		}
	}
	if len(c.Named) > 0 {
		set.Mirrors = c.Connect(c.Named)
		return set
	}

	allowed := slices.DeleteFunc(slices.Clone(list.Mirrors), func(m trust.Mirror) bool { return !c.Allows(m.URL) })
	set.Listed = trust.Shuffle(allowed, rand.ExpFloat64)
	urls, firstWave := candidates(c.latencies.rank(set.Listed))
	set.Mirrors = c.Connect(urls)
	set.firstWave = firstWave
	set.Origins = c.Connect(shuffle(set.OriginURLs))
	set.Spares = c.spares(list.Mirrors)
	return set
}

// candidates returns the mirrors that a session will ask for their version, in order,
// and how many of them make the first wave.
func candidates(r ranking) (urls []string, firstWave int) {
	near := min(len(r.near), nearAsked)
	untimed := explored
	if near < nearAsked {
		untimed = WidestWave - near
	}
	untimed = min(untimed, len(r.unmeasured))
	firstWave = max(near+untimed, UsualWave)
	urls = slices.Concat(r.near[:near], r.unmeasured[:untimed], r.near[near:], r.far, r.unmeasured[untimed:], r.stale)
	return urls[:min(len(urls), max(firstWave, SampleSize))], firstWave
}

// Sweep follows replies of which none is good. Unless the origin has answered, it adds
// those of the listed mirrors that weren't asked.
func Sweep[T any](ctx context.Context, c *Chooser, set Set, replies []hedge.Reply[T], ask hedge.Question[T]) []hedge.Reply[T] {
	asked := map[string]bool{}
	for _, reply := range replies {
		if reply.Err == nil || (set.IsOrigin(reply.From) && hedge.LacksVersion(reply.Err)) {
			return replies
		}
		asked[reply.From.String()] = true
	}
	if failed := c.sweepFailed.Load(); failed != nil && time.Since(*failed) < sweepEvery {
		return replies
	}
	var rest []string
	for _, m := range set.Listed {
		if !asked[m.URL] {
			rest = append(rest, m.URL)
		}
	}
	more := hedge.Ask(ctx, hedge.Waves(c.Connect(rest), WidestWave), ask, hedge.AnyAnswer, Linger)
	if !slices.ContainsFunc(more, func(r hedge.Reply[T]) bool { return r.Err == nil }) {
		c.sweepFailed.Store(new(time.Now()))
	}
	return append(more, replies...) // an error message ends with the origin's
}

// spares returns some mirrors that the client knows of and the list doesn't name.
func (c *Chooser) spares(listed []trust.Mirror) []*wire.Client {
	isListed := make(map[string]bool, len(listed))
	for _, m := range listed {
		isListed[m.URL] = true
	}
	unusable := func(url string) bool { return isListed[url] || !c.Allows(url) }
	former := slices.DeleteFunc(c.latencies.quickest(), unusable)
	seeds := slices.DeleteFunc(shuffle(c.Repo.Mirrors), unusable)
	return c.Connect(slices.Concat(former[:min(len(former), SampleSize)], seeds[:min(len(seeds), WidestWave)]))
}

// Allows reports whether a server at that URL may be used.
func (c *Chooser) Allows(url string) bool { return !c.HTTPSOnly || !IsPlain(url) }

// IsPlain reports whether a URL is anything but HTTPS.
func IsPlain(url string) bool { return !strings.HasPrefix(strings.ToLower(url), "https://") }

func shuffle(urls []string) []string {
	urls = slices.Clone(urls)
	rand.Shuffle(len(urls), func(i, j int) { urls[i], urls[j] = urls[j], urls[i] })
	return urls
}

// Learn saves how quickly the set's mirrors replied, and returns the set with
// them ranked accordingly.
func Learn[T any](ctx context.Context, c *Chooser, set Set, replies []hedge.Reply[T]) Set {
	set.roundTrips = map[*wire.Client]time.Duration{}
	for _, reply := range replies {
		if reply.Answered {
			set.roundTrips[reply.From] = reply.Latency
		}
	}
	if set.Named() || ctx.Err() != nil {
		return set
	}
	var samples []sample
	set.silent = nil
	for _, reply := range replies {
		if !slices.Contains(set.Mirrors, reply.From) {
			continue
		}
		if errors.Is(reply.Err, hedge.ErrSilent) && reply.Latency >= hedge.Delay {
			set.silent = append(set.silent, reply.From)
		}
		s := sample{url: reply.From.String(), latency: reply.Latency, atLeast: !reply.Answered}
		if !reply.Answered && !errors.Is(reply.Err, hedge.ErrSilent) {
			s.latency = hedge.Timeout // it is down, however quickly that became clear
		}
		samples = append(samples, s)
	}
	if len(samples) == 0 {
		return set
	}
	c.latencies.add(samples)
	c.latencies.save()

	ranked := c.latencies.rank(set.Listed)
	place := map[string]int{}
	for i, url := range slices.Concat(ranked.near, ranked.far, ranked.unmeasured, ranked.stale) {
		place[url] = i
	}
	set.Mirrors = slices.SortedStableFunc(slices.Values(set.Mirrors), func(a, b *wire.Client) int {
		return place[a.String()] - place[b.String()]
	})
	return set
}
