package store

import (
	"context"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/store/overlap"
)

// A tree that arrives or is freed is compared with a counted one, its base (package overlap). An
// object beneath the base is present, sealed if it is a node, and counted. So the store answers
// for it, and changes its count, without reading its entry.

// Expect says that a tree is about to be walked from the top down, and that it probably differs
// little from the newest version. The reads of that walk and of its seals then follow what differs.
func (rd *objectReader) Expect(tree object.ID) {
	rd.entries.mu.Lock()
	defer rd.entries.mu.Unlock()
	if !rd.entries.counted.has(tree) {
		rd.overlap.Load().Compare(tree, rd.refs.NewestTree(rd.entries.counted.has))
	}
}

// Nodes returns the cache of decoded manifest nodes that all readers share.
func (rd *objectReader) Nodes() manifest.Loader { return loaderFunc(rd.loadNode) }

type loaderFunc func(context.Context, object.ID) (*manifest.Node, error)

func (load loaderFunc) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	return load(ctx, id)
}

func (rd *objectReader) loadNode(ctx context.Context, id object.ID) (*manifest.Node, error) {
	node, err := rd.nodes.Load(ctx, id)
	if err != nil {
		return nil, err
	}
	rd.overlap.Load().Visit(ctx, id, node)
	return node, nil
}

// visitIfExpected is for an object that was read past the cache of nodes.
func (rd *objectReader) visitIfExpected(ctx context.Context, o object.Object) {
	finder := rd.overlap.Load()
	if !finder.Wants(o.ID) || ctx.Value(inBase{}) != nil {
		return
	}
	if node, err := manifest.Decode(o.Plain); err == nil {
		finder.Visit(ctx, o.ID, node)
	}
}

// inBase marks the read of a base's node. It starts no visit of its own, since two trees may be
// each other's base.
type inBase struct{}

func (rd *objectReader) loadBaseNode(ctx context.Context, id object.ID) (*manifest.Node, error) {
	if !rd.index.IsPending(id) {
		rd.baseReads.Add(2) // of its entry and its frame
	}
	return rd.nodes.Load(context.WithValue(ctx, inBase{}, true), id)
}

// forgetBases starts the comparisons afresh, since the trees now need other objects.
func (rd *objectReader) forgetBases(withdrawn takedown.Set) {
	rd.overlap.Store(overlap.NewFinder(loaderFunc(rd.loadBaseNode), withdrawn.Covers, rd.budget/4))
}

// isCountedBy reports whether a base vouches for an object beneath it: that it is sound, and has a
// count above zero. The caller holds mu.
func (t *entryTable) isCountedBy(base *object.ID, id object.ID) bool {
	if base == nil || t.miscounted || len(t.overcounted) > 0 || len(t.unrecounted) > 0 {
		return false
	}
	return t.counted.has(*base) && !t.damage.mayInclude(id) && !t.remnants.watched[id]
}

// findBases gives a base to each child that one vouches for.
func (rd *objectReader) findBases(children []child) {
	finder, matched := rd.overlap.Load(), false
	for i := range children {
		children[i].base = finder.BaseOf(children[i].ref)
		matched = matched || children[i].base != nil
	}
	if matched {
		rd.entries.mu.Lock()
		defer rd.entries.mu.Unlock()
		rd.entries.checkBases(children)
	}
}

// checkBases takes away the bases that no longer vouch for their children. The caller holds mu.
func (t *entryTable) checkBases(children []child) {
	for i := range children {
		if c := &children[i]; !t.isCountedBy(c.base, c.ID) {
			c.base = nil
		}
	}
}

// protectInBase is protect with no read. It reports false unless a base vouches for the object.
func (rd *objectReader) protectInBase(id object.ID, sealed bool) bool {
	if _, ok := rd.overlap.Load().Match(id); !ok {
		return false
	}
	rd.entries.mu.Lock()
	defer rd.entries.mu.Unlock()
	match, _ := rd.overlap.Load().Match(id) // a takedown may have come meanwhile
	if (sealed && !match.Node) || !rd.entries.isCountedBy(match.Base, id) {
		return false
	}
	rd.index.Add(id, 0, rd.entries.epoch.Load())
	return true
}
