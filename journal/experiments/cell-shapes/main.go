// Command cell-shapes compares ways of arranging the Internet fleet for one routine change.
// The planner is told every link, and the lanes are a model. See journal/who-feeds-whom.md.
//
//	cell-shapes -mirrors 600 cells:8:6 cells:8:6:turn core:16:3:4:any
package main

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/object"
)

var (
	size      = flag.Int("mirrors", 600, "")
	publishes = flag.Int("publishes", 12, "")
	loss      = flag.Float64("loss", 1, "")
	uplink    = flag.Float64("uplink", 500, "of a gigabit relay, in Mbit/s")
	lanes     = flag.Int("lanes", 16, "of a mirror that feeds nobody")
	wide      = flag.Int("relay-lanes", 16, "of a strong relay")
)

const mbit = 1e6 / 8

type Fleet struct {
	clock
	random    *rand.Rand
	origin    *host
	mirrors   []*host
	sizes     []int
	keys      []uint64
	turn, any bool
}

type host struct {
	Region           Region
	Further          time.Duration
	up, down         *link
	strong, relay    bool
	seed             uint64
	holders, parents []*host
	free             bool // any holder will do for any object
	load             float64
	level            int

	held    []bool
	parked  [][]func()
	missing int
	done    time.Duration
}

func newFleet(seed uint64) *Fleet {
	f := &Fleet{random: rand.New(rand.NewPCG(seed, 0)), origin: &host{Region: atOrigin, up: &link{rate: 1000 * mbit}, down: &link{rate: 1000 * mbit}}}
	for i := range *size {
		class, region := i*7%20, (i*3+i/20)%20
		if class >= 14 {
			continue
		}
		h := &host{up: &link{rate: 50 * mbit}, down: &link{rate: 100 * mbit}, relay: (i+i/20)%5 != 4, seed: f.random.Uint64()}
		if class < 5 {
			h.up.rate, h.down.rate, h.strong = *uplink*mbit, 1000*mbit, h.relay
		}
		if region >= 16 {
			h.Region = Asia
		} else if region >= 9 {
			h.Region = US
		}
		f.mirrors = append(f.mirrors, h)
	}
	data := make([]byte, 10e6)
	_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(data)
	_ = object.Split(bytes.NewReader(data), func(chunk []byte) error {
		f.sizes, f.keys = append(f.sizes, len(chunk)), append(f.keys, f.random.Uint64())
		return nil
	})
	return f
}

// cells deals the strong relays into cells, each the parent of fanOut others, and the rest to the least loaded.
func cells(strong, rest []*host, holders, fanOut int) {
	groups := make([][]*host, max(1, (len(strong)+holders/2)/holders))
	for i, h := range strong {
		groups[i%len(groups)] = append(groups[i%len(groups)], h)
	}
	load := make([]float64, len(groups))
	for g, group := range groups {
		load[g] = float64(len(group)-1) / float64(len(group))
		for _, h := range group {
			h.holders, h.level = group, 1
			if g > 0 {
				h.parents = groups[(g-1)/fanOut]
				h.level = h.parents[0].level + 1
				load[(g-1)/fanOut] += 1 / float64(len(group)*len(h.parents))
			}
		}
	}
	for _, h := range rest {
		g := slices.Index(load, slices.Min(load))
		h.holders, h.level = groups[g], groups[g][0].level+1
		load[g] += 1 / float64(len(groups[g]))
	}
}

// core has one cell, of at most perHolder strong relays for each holder. All others have a few feeders each.
func core(strong, rest []*host, holders, feeders, perHolder int, random *rand.Rand) {
	group := strong[:min(holders, len(strong))]
	fed := min(len(strong), perHolder*len(group))
	for i, h := range strong[:fed] {
		h.holders, h.level = group, 2
		if i < len(group) {
			h.level, h.load = 1, float64(fed-1)/float64(len(group))
		}
	}
	for i, h := range slices.Concat(strong[fed:], rest) {
		from := slices.Clone(strong)
		if i < len(strong)-fed {
			from = from[:fed]
		}
		random.Shuffle(len(from), func(a, b int) { from[a], from[b] = from[b], from[a] })
		slices.SortStableFunc(from, func(a, b *host) int { return int(1000*a.load) - int(1000*b.load) })
		h.holders, h.free = from[:min(feeders, len(from))], true
		for _, feeder := range h.holders {
			feeder.load += 1 / float64(len(h.holders))
			h.level = max(h.level, feeder.level+1)
		}
	}
}

func (f *Fleet) first(holders []*host, i int) *host {
	if f.turn {
		return holders[i%len(holders)]
	}
	return slices.MinFunc(holders, func(a, b *host) int {
		return int(rand.NewPCG(f.keys[i], a.seed).Uint64()>>2) - int(rand.NewPCG(f.keys[i], b.seed).Uint64()>>2)
	})
}

func (f *Fleet) store(h *host, i int) {
	if h.held[i] {
		return
	}
	h.held[i] = true
	if h.missing--; h.missing == 0 {
		h.done = f.elapsed
	}
	for _, wake := range h.parked[i] {
		wake()
	}
}

// lane asks for one object at a time. With none left, it asks again for one that another lane has owed for 200 ms.
func (f *Fleet) lane(h *host, c *connection, queue *[]int, asked map[int]time.Duration) {
	i := -1
	if len(*queue) > 0 {
		i, *queue = (*queue)[0], (*queue)[1:]
		asked[i] = f.elapsed
	} else if h.down.queue(f.elapsed) == 0 {
		for j := range f.sizes {
			if at, ok := asked[j]; ok && !h.held[j] && c.from.held[j] && f.elapsed-at > 200*ms {
				i = j
				delete(asked, j)
				break
			}
		}
	}
	if i < 0 {
		if h.missing > 0 {
			f.after(60*ms, func() { f.lane(h, c, queue, asked) })
		}
		return
	}
	left := f.sizes[i]
	send := func() {
		c.write(left, func(bytes int) {
			if _, ok := asked[i]; ok {
				asked[i] = f.elapsed
			}
			if left -= bytes; left == 0 {
				f.store(h, i)
				f.lane(h, c, queue, asked)
			}
		})
	}
	f.after(f.delay(h, c.from), func() {
		if c.from.held[i] {
			send()
		} else {
			c.from.parked[i] = append(c.from.parked[i], send)
		}
	})
}

func (f *Fleet) spread() {
	var pushes []func()
	for _, h := range f.mirrors {
		h.held, h.parked, h.missing = make([]bool, len(f.sizes)), make([][]func(), len(f.sizes)), len(f.sizes)
	}
	for _, region := range []Region{Asia, US, EU} {
		for i, left := range f.sizes {
			for _, h := range f.mirrors {
				if h.Region != region || h.level != 1 || f.first(h.holders, i) != h {
					continue
				}
				for unsent := left; unsent > 0; unsent -= 14000 {
					part := min(unsent, 14000)
					pushes = append(pushes, func() {
						f.connect(f.origin, h).write(part, func(bytes int) {
							if left -= bytes; left == 0 {
								f.store(h, i)
							}
						})
					})
				}
			}
		}
	}
	for n, push := range pushes {
		f.after(time.Duration(n)*f.origin.up.timeFor(10), push)
	}
	for _, h := range f.mirrors {
		queues := map[*host]*[]int{}
		asked := map[*host]map[int]time.Duration{}
		for _, source := range slices.Concat(h.holders, h.parents) {
			queues[source], asked[source] = new([]int), map[int]time.Duration{}
			if h.free && f.any {
				queues[source], asked[source] = queues[h.holders[0]], asked[h.holders[0]]
			}
		}
		for i := range f.sizes {
			source := f.first(h.holders, i)
			if source == h && h.parents != nil {
				source = f.first(h.parents, i)
			}
			*queues[source] = append(*queues[source], i)
		}
		count := *lanes
		if h.strong {
			count = *wide
		}
		f.after(f.pathBetween(f.origin, h).roundTrip/2+time.Duration(h.level-1)*f.pathBetween(h, h).roundTrip/2, func() {
			for range (count + len(h.holders) - 1) / len(h.holders) {
				for _, source := range slices.Concat(h.holders, h.parents) {
					if source != h {
						f.lane(h, f.connect(source, h), queues[source], asked[source])
					}
				}
			}
		})
	}
	f.run(20 * time.Second)
}

func measure(shape string) string {
	words := strings.Split(shape, ":")
	number := func(i int) int { n, _ := strconv.Atoi(words[i]); return n }
	lags := make([][]time.Duration, 4)
	for seed := range *publishes {
		f := newFleet(uint64(seed))
		f.turn, f.any = slices.Contains(words, "turn"), slices.Contains(words, "any")
		for region := range atOrigin {
			var strong, rest []*host
			for _, h := range f.mirrors {
				if h.Region == region && h.strong {
					strong = append(strong, h)
				} else if h.Region == region {
					rest = append(rest, h)
				}
			}
			if words[0] == "cells" {
				cells(strong, rest, number(1), number(2))
			} else {
				core(strong, rest, number(1), number(2), number(3), f.random)
			}
		}
		f.spread()
		for _, h := range f.mirrors {
			lags[h.Region], lags[3] = append(lags[h.Region], h.done), append(lags[3], h.done)
		}
	}
	at := func(region int, q float64) float64 {
		slices.Sort(lags[region])
		return lags[region][int(q*float64(len(lags[region])))].Seconds()
	}
	return fmt.Sprintf("%-22s p50 %.2f p99 %.2f   eu %.2f us %.2f asia %.2f (p50 %.2f)", shape, at(3, .5), at(3, .99), at(0, .99), at(1, .99), at(2, .99), at(2, .5))
}

func main() {
	flag.Parse()
	rows := make([]string, flag.NArg())
	var running sync.WaitGroup
	for i, shape := range flag.Args() {
		running.Go(func() { rows[i] = measure(shape) })
	}
	running.Wait()
	fmt.Println(strings.Join(rows, "\n"))
}
