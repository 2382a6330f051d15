package manifest

import (
	"context"
	"fmt"
	"math"
	"sync"
	"unsafe"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// Loader returns verified, decoded nodes.
type Loader interface {
	Load(ctx context.Context, id object.ID) (*Node, error)
}

// Searcher is a [Loader] with a quicker way than loading a node to search it.
type Searcher interface {
	Loader
	Search(ctx context.Context, id object.ID, name string) (Step, error)
}

// Cache is a [Loader] that keeps the most recently used nodes. It is safe for
// concurrent use.
type Cache struct {
	objects object.Getter

	mu    sync.Mutex
	nodes *simplelru.LRU[object.ID, cachedNode]
	room  int // bytes left
}

type cachedNode struct {
	node *Node
	cost int
}

// NewCache returns a cache that uses about the given number of bytes.
func NewCache(objects object.Getter, bytes int) *Cache {
	nodes, _ := simplelru.NewLRU[object.ID, cachedNode](math.MaxInt, nil) // fails only for a size below 1
	return &Cache{objects: objects, nodes: nodes, room: bytes}
}

// Load returns the node from the cache, or else gets and decodes it.
func (c *Cache) Load(ctx context.Context, id object.ID) (*Node, error) {
	c.mu.Lock()
	cached, ok := c.nodes.Get(id)
	c.mu.Unlock()
	if ok {
		return cached.node, nil
	}
	o, err := c.objects.Get(ctx, id)
	if err != nil {
		return nil, err
	}
	return c.Add(o)
}

// Add decodes a node that is already at hand, and caches it.
func (c *Cache) Add(o object.Object) (*Node, error) {
	node, err := Decode(o.Plain)
	if err != nil {
		return nil, fmt.Errorf("node %s: %w", o.ID, err)
	}
	const bookkeeping = 256
	cost := bookkeeping + o.Size + cap(node.Entries)*int(unsafe.Sizeof(Entry{})) + cap(node.Links)*int(unsafe.Sizeof(Link{}))

	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.nodes.Contains(o.ID) {
		c.nodes.Add(o.ID, cachedNode{node, cost})
		for c.room -= cost; c.room < 0; {
			_, oldest, _ := c.nodes.RemoveOldest()
			c.room += oldest.cost
		}
	}
	return node, nil
}

// anyHeight is the expected height of a top node.
const anyHeight = -1

// load returns a node and checks that it is what its parent took it for.
func load(ctx context.Context, nodes Loader, id object.ID, chunkList bool, height int) (*Node, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	n, err := nodes.Load(ctx, id)
	if err != nil {
		return nil, err
	}
	if err := checkPlace(id, n.ChunkList == chunkList, n.Height, height); err != nil {
		return nil, err
	}
	return n, nil
}

func checkPlace(id object.ID, rightType bool, height, expected int) error {
	if !rightType || (expected != anyHeight && height != expected) {
		return fail.As(fail.ErrCorrupt, "malformed manifest: node %s has the wrong type or height", id)
	}
	return nil
}
