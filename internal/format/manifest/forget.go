package manifest

import "github.com/harborline/slipway/internal/format/object"

// ForgetReplaced drops from the cache the nodes of one tree that the next has
// replaced. Otherwise a stream of small changes fills it with nodes that are
// seldom read again.
//
// It goes down both trees a level at a time, and only through nodes that are
// cached, so it reads nothing. A node that has moved to another level may be
// dropped too, which costs one more load.
func (c *Cache) ForgetReplaced(oldTree, newTree object.ID) {
	older := map[object.ID]bool{oldTree: true}
	newer := map[object.ID]bool{newTree: true}
	for len(older) > 0 {
		for id := range older {
			if newer[id] {
				delete(older, id)
				delete(newer, id)
			}
		}
		replaced := older
		older = c.cachedChildren(older)
		newer = c.cachedChildren(newer)
		for id := range replaced {
			c.Forget(id)
		}
	}
}

// cachedChildren returns the nodes beneath those of parents that are cached.
func (c *Cache) cachedChildren(parents map[object.ID]bool) map[object.ID]bool {
	children := map[object.ID]bool{}
	for id := range parents {
		c.mu.Lock()
		cached, ok := c.nodes.Peek(id)
		c.mu.Unlock()
		if !ok {
			continue
		}
		for ref := range cached.node.Refs() {
			if ref.Node {
				children[ref.ID] = true
			}
		}
	}
	return children
}

// Forget drops a node from the cache, if it is there.
func (c *Cache) Forget(id object.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cached, ok := c.nodes.Peek(id); ok {
		c.nodes.Remove(id)
		c.room += cached.cost
	}
}
