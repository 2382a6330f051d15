package fleet

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
)

const (
	// sourceCount is how many relays a mirror is told of. It follows the first
	// few, and has the rest to replace those that fail it.
	sourceCount = 24
	// treeSourceCount is how many a mirror outside the mesh can use.
	treeSourceCount = 3
	// A list starts with this many of the region's seeds, which have each version
	// first. A seed needs more, since each has only its own share at first.
	seedsForMirror = 2
	seedsForSeed   = 8
	// One source in farEvery is from another region, which joins the regions up.
	farEvery = 6
)

// SumOf tells two lists of sources apart in a few bytes. A list is about 1 kB, and
// sending each mirror's at every check-in would cost the origin more than the versions do.
func SumOf(sources []string) uint64 { return hashOf(strings.Join(sources, " ")) }

// sourcesFor lists the relays for m to fetch from, best first.
func (r *Register) sourcesFor(m *member) []string {
	home := r.mesh.regionOf(m)
	var farStrong, farRelays []*member
	for _, region := range r.mesh.regions {
		if region != home {
			farStrong = append(farStrong, region.strong...)
			farRelays = append(farRelays, region.relays...)
		}
	}
	// A relay that is late with a version which m already has is of no use to it.
	p := picker{mirror: m, oldest: min(r.due, m.Version), taken: map[string]bool{m.URL: true}}
	if !m.Mesh {
		return p.pick(slices.Concat(home.strong, farStrong), treeSourceCount, equally)
	}

	seeds := seedsForMirror
	if !m.assigned.Empty() {
		seeds = seedsForSeed
	}
	far := p.pick(farStrong, sourceCount/farEvery, equally)
	room := sourceCount - len(far)
	near := p.pick(home.seeds, seeds, equally)
	near = append(near, p.pick(home.strong, room-len(near), equally)...)
	near = append(near, p.pick(home.relays, room-len(near), byRate)...)
	near = append(near, p.pick(farRelays, room-len(near), byRate)...)

	sources := near
	for i, url := range far {
		sources = slices.Insert(sources, min((i+1)*farEvery-1, len(sources)), url)
	}
	return sources
}

// A picker draws relays for one mirror by weighted rendezvous hashing. Each
// mirror ranks the relays in an order of its own, so followers spread evenly,
// and a relay that comes or goes changes one place in a list.
type picker struct {
	mirror *member
	oldest uint64          // the version that a relay must hold
	taken  map[string]bool // by URL
}

func equally(*member) float64  { return 1 }
func byRate(m *member) float64 { return float64(m.weight) }

// pick returns the URLs of up to n relays that it has not returned before.
func (p picker) pick(relays []*member, n int, weight func(*member) float64) []string {
	if n == 0 {
		return nil
	}
	type ranked struct {
		url  string
		rank float64
	}
	best := make([]ranked, 0, n+1) // lowest rank first
	for _, relay := range relays {
		uniform := float64(rand.NewPCG(p.mirror.hash, relay.hash).Uint64()) / math.MaxUint64
		rank := -math.Log(uniform) / weight(relay)
		outranked := len(best) == n && rank >= best[n-1].rank
		if outranked || relay.Version < p.oldest || p.taken[relay.URL] {
			continue
		}
		at, _ := slices.BinarySearchFunc(best, rank, func(r ranked, rank float64) int { return cmp.Compare(r.rank, rank) })
		best = slices.Insert(best, at, ranked{relay.URL, rank})
		best = best[:min(len(best), n)]
	}
	var urls []string
	for _, relay := range best {
		if !p.taken[relay.url] { // several keys may claim one URL
			p.taken[relay.url] = true
			urls = append(urls, relay.url)
		}
	}
	return urls
}
