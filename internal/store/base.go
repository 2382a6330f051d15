package store

import (
	"context"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/overlap"
)

// A tree that arrives or is freed is compared with a counted one, its base (package overlap). An
// object beneath the base is present, sealed if it is a node, and counted. So the store answers
// for it, and changes its count, without reading its entry.

// Expect says that a tree is about to be walked from the top down, and that it probably differs
// little from the newest version. The reads of that walk and of its seals then follow what differs.
func (s *Store) Expect(tree object.ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.counted.has(tree) {
		s.overlap.Load().Compare(tree, s.refs.NewestTree(s.counted.has))
	}
}

// Nodes returns the cache of decoded manifest nodes that all readers share.
func (s *Store) Nodes() manifest.Loader { return loaderFunc(s.loadNode) }

type loaderFunc func(context.Context, object.ID) (*manifest.Node, error)

func (load loaderFunc) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	return load(ctx, id)
}

func (s *Store) loadNode(ctx context.Context, id object.ID) (*manifest.Node, error) {
	node, err := s.nodes.Load(ctx, id)
	if err != nil {
		return nil, err
	}
	s.overlap.Load().Visit(ctx, id, node)
	return node, nil
}

// visitIfExpected is for an object that was read past the cache of nodes.
func (s *Store) visitIfExpected(ctx context.Context, o object.Object) {
	finder := s.overlap.Load()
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

func (s *Store) loadBaseNode(ctx context.Context, id object.ID) (*manifest.Node, error) {
	if !s.index.IsPending(id) {
		s.baseReads.Add(2) // of its entry and its frame
	}
	return s.nodes.Load(context.WithValue(ctx, inBase{}, true), id)
}

// forgetBases starts the comparisons afresh, since the trees now need other objects.
func (s *Store) forgetBases(withdrawn withdrawals) {
	s.overlap.Store(overlap.NewFinder(loaderFunc(s.loadBaseNode), withdrawn.covers, s.budget/4))
}

// isCountedBy reports whether a base vouches for an object beneath it: that it is sound, and has a
// count above zero. The caller holds mu.
func (s *Store) isCountedBy(base *object.ID, id object.ID) bool {
	if base == nil || s.miscounted || len(s.overcounted) > 0 || len(s.uncensused) > 0 {
		return false
	}
	return s.counted.has(*base) && !s.damage.mayInclude(id) && !s.remnants.watched[id]
}

// findBases gives a base to each child that one vouches for.
func (s *Store) findBases(children []child) {
	finder, matched := s.overlap.Load(), false
	for i := range children {
		children[i].base = finder.BaseOf(children[i].ref)
		matched = matched || children[i].base != nil
	}
	if matched {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.checkBases(children)
	}
}

// checkBases takes away the bases that no longer vouch for their children. The caller holds mu.
func (s *Store) checkBases(children []child) {
	for i := range children {
		if c := &children[i]; !s.isCountedBy(c.base, c.ID) {
			c.base = nil
		}
	}
}

// protectInBase is protect with no read. It reports false unless a base vouches for the object.
func (s *Store) protectInBase(id object.ID, sealed bool) bool {
	if _, ok := s.overlap.Load().Match(id); !ok {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	match, _ := s.overlap.Load().Match(id) // a takedown may have come meanwhile
	if (sealed && !match.Node) || !s.isCountedBy(match.Base, id) {
		return false
	}
	s.index.Add(id, 0, s.epoch.Load())
	return true
}
