// Command cache-policy compares eviction policies on whole files: bytes sent for each byte fetched, with a tenth of
// the tree's size, over the last half of a run that reads five times the tree.
// With drift, that share of the ranks get new files during the run.
package main

import (
	"container/heap"
	"container/list"
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
)

type item struct {
	size, uses, index int
	key               float64
	held, ghost       bool
	at                *list.Element
}

type policy func(*item) (hit bool)

func lru(room int) policy {
	var l list.List
	return func(it *item) bool {
		if it.held {
			l.MoveToBack(it.at)
			return true
		}
		it.held, it.at = true, l.PushBack(it)
		for room -= it.size; room < 0; {
			old := l.Remove(l.Front()).(*item)
			old.held = false
			room += old.size
		}
		return false
	}
}

func s3fifo(room int) policy {
	var small, main, ghosts list.List
	var smallBytes, used int
	return func(it *item) bool {
		if it.held {
			it.uses = min(it.uses+1, 3)
			return true
		}
		it.held, it.uses = true, 0
		if used += it.size; it.ghost {
			it.ghost = false
			ghosts.Remove(it.at)
			main.PushBack(it)
		} else {
			small.PushBack(it)
			smallBytes += it.size
		}
		for used > room {
			from := &main
			if smallBytes > room/10 || main.Len() == 0 {
				from = &small
			}
			old := from.Remove(from.Front()).(*item)
			if from == &small {
				smallBytes -= old.size
			}
			if old.uses > 0 {
				old.uses--
				main.PushBack(old)
				continue
			}
			old.held = false
			used -= old.size
			if from == &small {
				old.ghost, old.at = true, ghosts.PushBack(old)
				for ghosts.Len() > small.Len()+main.Len() {
					ghosts.Remove(ghosts.Front()).(*item).ghost = false
				}
			}
		}
		return false
	}
}

type byKey []*item

func (h byKey) Len() int           { return len(h) }
func (h byKey) Less(i, j int) bool { return h[i].key < h[j].key }
func (h byKey) Swap(i, j int)      { h[i], h[j] = h[j], h[i]; h[i].index, h[j].index = i, j }
func (h *byKey) Push(x any)        { x.(*item).index = len(*h); *h = append(*h, x.(*item)) }
func (h *byKey) Pop() any          { x := (*h)[len(*h)-1]; *h = (*h)[:len(*h)-1]; return x }

// decayed keeps what has the most uses, each of which counts half after halfLife cachefuls have been fetched.
// New files wait in a FIFO with a share of the room. The counts of so many dropped files are kept, for each that is held.
func decayed(halfLife, window float64, remembered int) func(int) policy {
	return func(room int) policy {
		var fresh, ghosts list.List
		var main byKey
		var freshBytes, used int
		var now float64
		return func(it *item) bool {
			if !it.held && !it.ghost {
				it.key = math.Inf(-1)
			}
			it.key = now + math.Log2(1+math.Exp2(it.key-now))
			if it.held {
				if it.index >= 0 {
					heap.Fix(&main, it.index)
				}
				return true
			}
			if it.ghost {
				it.ghost = false
				ghosts.Remove(it.at)
			}
			now += float64(it.size) / float64(room) / halfLife
			it.held, it.index = true, -1
			fresh.PushBack(it)
			used += it.size
			for freshBytes += it.size; float64(freshBytes) > window*float64(room); {
				old := fresh.Remove(fresh.Front()).(*item)
				freshBytes -= old.size
				heap.Push(&main, old)
			}
			for used > room {
				old := heap.Pop(&main).(*item)
				used -= old.size
				old.held, old.ghost, old.at = false, true, ghosts.PushBack(old)
				for ghosts.Len() > remembered*(len(main)+fresh.Len()) {
					ghosts.Remove(ghosts.Front()).(*item).ghost = false
				}
			}
			return false
		}
	}
}

func run(files int, skew, drift float64, newPolicy func(int) policy) float64 {
	random := rand.New(rand.NewPCG(1, 2))
	items, odds := make([]*item, files), make([]float64, files)
	var tree int
	var total float64
	for i := range items {
		items[i] = &item{size: 1 + int(min(math.Exp(10.5+1.5*random.NormFloat64()), 20e6))}
		tree += items[i].size
		total += math.Pow(float64(i+1), -skew)
		odds[i] = total
	}
	use := newPolicy(tree / 10)
	var read, sent, fetched int
	for read < 5*tree {
		if random.Float64() < drift/5 {
			i := random.IntN(files)
			items[i] = &item{size: items[i].size}
		}
		it := items[sort.SearchFloat64s(odds, random.Float64()*total)]
		hit := use(it)
		if read += it.size; read > 5*tree/2 {
			if sent += it.size; !hit {
				fetched += it.size
			}
		}
	}
	return float64(sent) / float64(fetched)
}

func main() {
	fmt.Println("files skew drift: LRU, S3-FIFO, decayed (half-life/window/remembered) 4/5%/1, 4/5%/3, 16/5%/3, 4/1%/3, 1/5%/3")
	for _, files := range []int{10_000, 200_000} {
		for _, skew := range []float64{0.8, 1, 1.2} {
			for _, drift := range []float64{0.02, 1} {
				fmt.Printf("%7d %.1f %.2f:", files, skew, drift)
				for _, p := range []func(int) policy{lru, s3fifo, decayed(4, .05, 1), decayed(4, .05, 3), decayed(16, .05, 3), decayed(4, .01, 3), decayed(1, .05, 3)} {
					fmt.Printf(" %5.2f", run(files, skew, drift, p))
				}
				fmt.Println()
			}
		}
	}
}
