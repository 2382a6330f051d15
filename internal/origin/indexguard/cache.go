package indexguard

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// entryBytes is what a cache takes for each value, besides its content.
const entryBytes = 256

// A cache keeps the most recently used values, up to a total weight.
type cache[K comparable, V any] struct {
	weigh func(V) int
	size  int

	mu     sync.Mutex
	values *simplelru.LRU[K, V]
	room   int
}

func newCache[K comparable, V any](room int, weigh func(V) int) *cache[K, V] {
	c := &cache[K, V]{weigh: weigh, size: room, room: room}
	c.values, _ = simplelru.NewLRU(math.MaxInt, func(_ K, value V) { c.room += weigh(value) }) // fails only for a size below 1
	return c
}

func (c *cache[K, V]) get(key K) (V, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.values.Get(key)
}

func (c *cache[K, V]) clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.values.Purge()
}

// add passes over a value that would fill more than all of it.
func (c *cache[K, V]) add(key K, value V) {
	if c.weigh(value) > c.size {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.values.Remove(key)
	c.values.Add(key, value)
	for c.room -= c.weigh(value); c.room < 0 && c.values.Len() > 0; {
		c.values.RemoveOldest()
	}
}
