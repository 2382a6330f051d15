package serve

import (
	"bytes"
	"math"
	"sync"
	"weak"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/harborline/slipway/internal/format/object"
)

// entryBytes is what an entry takes beyond its value: its key twice, a list
// element and a map slot.
const entryBytes = 192

// cacheKey is an object's ID, and what is kept of it.
type cacheKey struct {
	id   object.ID
	kind keptKind
	part uint8 // which piece, for keptDeflated
}

func keyOf(id object.ID, kind keptKind) cacheKey { return cacheKey{id: id, kind: kind} }

// cache keeps the most recently used values.
type cache struct {
	room func() int // in bytes

	mu      sync.Mutex
	entries *simplelru.LRU[cacheKey, []byte]
	size    int
	// left is what the rest of the process leaves it. See [yieldToHeap].
	left int
}

func newCache(room func() int) *cache {
	entries, _ := simplelru.NewLRU[cacheKey, []byte](math.MaxInt, nil) // fails only for a size below 1
	c := &cache{room: room, entries: entries, left: math.MaxInt}
	yieldToHeap(weak.Make(c))
	return c
}

// fit lets the cache grow by that many bytes, or makes it shrink.
func (c *cache) fit(spare int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.left = int(min(max(int64(c.size)+spare, minCacheBytes), math.MaxInt))
	c.trim()
}

// get returns a key's value, which the caller must not change.
func (c *cache) get(key cacheKey) (value []byte, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.trim() // a crowd that only reads what is cached needs the memory too
	return c.entries.Get(key)
}

func (c *cache) clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries.Purge()
	c.size = 0
}

// put keeps a copy of value, and returns the copy.
func (c *cache) put(key cacheKey, value []byte) []byte {
	value = bytes.Clone(value)
	c.mu.Lock()
	defer c.mu.Unlock()
	if old, ok := c.entries.Peek(key); ok {
		c.size -= entryBytes + cap(old)
	}
	c.entries.Add(key, value)
	c.size += entryBytes + cap(value)
	c.trim()
	return value
}

func (c *cache) trim() {
	for room := min(c.room(), c.left); c.size > room; {
		_, oldest, _ := c.entries.RemoveOldest()
		c.size -= entryBytes + cap(oldest)
	}
}
