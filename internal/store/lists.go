package store

import (
	"context"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
)

// The same bytes can be a withdrawn file's chunk list and another file's content. That file
// needs the object, but none of the chunks that it names. So such a list is kept, and unsealed.

// readLists reads the nodes of the chunk lists that have come to light, and has the recount find
// who needs each as a node. The caller holds mu, which is released meanwhile.
func (er *eraser) readLists(ctx context.Context, c *partialRecount) {
	for unread := slices.Collect(maps.Keys(c.lists)); len(unread) > 0; unread = unread[1:] {
		id := unread[0]
		if c.listNodes[id] != nil {
			continue
		}
		er.entries.mu.Unlock()
		node, err := er.reader.storedNode(ctx, id)
		er.entries.mu.Lock()
		if err != nil {
			continue // the erasure meets that too
		}
		c.listNodes[id] = node
		if c.asNode[id] == nil {
			c.asNode[id] = map[object.ID]bool{}
		}
		for _, link := range node.Links {
			unread = append(unread, link.ID)
		}
	}
}

// isNeededAsNode reports whether anything but the withdrawn lists needs what is beneath one of their nodes.
func (c *partialRecount) isNeededAsNode(id object.ID, known map[object.ID]bool) bool {
	needed, found := known[id]
	if found {
		return needed
	}
	for parent := range c.asNode[id] {
		needed = needed || c.listNodes[parent] == nil || c.isNeededAsNode(parent, known)
	}
	known[id] = needed
	return needed
}

// unsealWithdrawnLists takes away the counts that the other nodes give. The caller holds mu.
func (er *eraser) unsealWithdrawnLists(c *partialRecount) error {
	if len(er.entries.unrecounted) > 0 || er.entries.miscounted { // a node that wasn't seen may need any of them
		return nil
	}
	known := map[object.ID]bool{}
	for id, node := range c.listNodes {
		found, err := er.index.Get(id)
		if err != nil {
			return err
		}
		if !found.Sealed || er.entries.counted.has(id) || c.isNeededAsNode(id, known) {
			continue
		}
		children, err := er.reader.children(node)
		if err != nil {
			return err
		}
		for _, child := range distinct(children) {
			er.entries.dropRef(child.Item)
		}
		unsealed := found.Entry
		unsealed.Sealed = false
		er.entries.set(found.Item, unsealed)
	}
	return nil
}
