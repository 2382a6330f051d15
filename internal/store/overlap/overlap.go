// Package overlap finds the objects that one tree shares with another, its base.
//
// A changed node has dozens of children, of which one or two are new. If the store has the base
// whole, one read of the node's predecessor there proves that it has all the others. Otherwise
// each would cost a lookup, and on a spinning disk a seek.
//
// The comparison follows its caller's walk, from the top down. It may miss a shared object, which
// only costs that lookup. It never reports one that the base doesn't need.
package overlap

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// A Match says how a base refers to an object.
type Match struct {
	Base *object.ID
	Size uint32 // unless it is a node
	Node bool
}

// A Finder remembers what the latest comparisons found. It is safe for concurrent use.
type Finder struct {
	nodes     manifest.Loader
	withdrawn func(manifest.Ref) bool

	begun   atomic.Bool // so that a first copy takes no lock
	mu      sync.Mutex
	pairs   recent[pair]  // about 400 bytes each
	matches recent[Match] // about 100 bytes each
}

// A pair has the nodes of a base that a changed node replaces.
type pair struct {
	base   *object.ID
	offset uint64 // of the changed node in its file
	older  []span
	// visited is the generation of matches that has the node's, or 0.
	visited int
}

// NewFinder returns a Finder that uses up to about so many bytes. A base doesn't need what
// a withdrawn reference points to.
func NewFinder(nodes manifest.Loader, withdrawn func(manifest.Ref) bool, bytes int) *Finder {
	const bytesPerMatch, matchesPerPair, leastPairs = 300, 8, 16 // in two generations, with its share of a pair
	pairs := max(bytes/bytesPerMatch/matchesPerPair, leastPairs)
	return &Finder{nodes: nodes, withdrawn: withdrawn, pairs: newRecent[pair](pairs), matches: newRecent[Match](pairs * matchesPerPair)}
}

// Compare begins to compare a tree with a base.
func (f *Finder) Compare(tree, base object.ID) {
	if tree == base || tree.IsZero() || base.IsZero() {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.begun.Store(true)
	f.addPair(tree, pair{base: &base, older: []span{{id: base}}})
}

func (f *Finder) addPair(id object.ID, p pair) {
	if known, ok := f.pairs.get(id); !ok || *known.base != *p.base {
		f.pairs.put(id, p)
	}
}

// Match returns what a base is known to say of an object.
func (f *Finder) Match(id object.ID) (Match, bool) {
	if !f.begun.Load() {
		return Match{}, false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.matches.get(id)
}

// BaseOf returns a base that is known to make the same reference, or nil.
func (f *Finder) BaseOf(ref manifest.Ref) *object.ID {
	match, _ := f.Match(ref.ID)
	if match.Node != ref.Node || (!ref.Node && uint64(match.Size) != ref.Size) {
		return nil
	}
	return match.Base
}

// Wants reports whether Visit would do anything with a node.
func (f *Finder) Wants(id object.ID) bool {
	_, wanted := f.unvisited(id)
	return wanted
}

func (f *Finder) unvisited(id object.ID) (pair, bool) {
	if !f.begun.Load() {
		return pair{}, false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	p, ok := f.pairs.get(id)
	return p, ok && !f.matches.holds(p.visited)
}

// Visit compares a node with those that it replaces, if they are known. The children that they
// share become matches, and the others are paired for their own visits.
func (f *Finder) Visit(ctx context.Context, id object.ID, node *manifest.Node) {
	p, wanted := f.unvisited(id)
	if !wanted {
		return
	}
	var older level
	f.load(ctx, &older, p.older, node, firstPosition(node, p.offset))

	f.mu.Lock()
	defer f.mu.Unlock()
	if ctx.Err() == nil {
		p.visited = f.matches.generation
		f.pairs.put(id, p)
	}
	shared := map[object.ID]bool{}
	for ref := range node.Refs() {
		if old, ok := older.refs[ref.ID]; ok {
			shared[ref.ID] = true
			f.matches.put(ref.ID, Match{Base: p.base, Size: uint32(old.Size), Node: old.Node})
		}
	}
	for _, e := range node.Entries {
		if old, ok := older.subtrees[e.Name]; ok && !e.Tree.IsZero() && !shared[e.Tree] {
			f.addPair(e.Tree, pair{base: p.base, older: []span{{id: old}}})
		}
	}
	links := spansOf(node, p.offset)
	for i, link := range links {
		if shared[link.id] {
			continue
		}
		if replaced := covering(older.links, link.from, links[i+1:], shared); len(replaced) > 0 {
			f.addPair(link.id, pair{base: p.base, offset: link.from.offset, older: replaced})
		}
	}
}

// A level is what some neighbouring nodes of a base point to.
type level struct {
	refs     map[object.ID]manifest.Ref
	links    []span               // in order
	subtrees map[string]object.ID // by the entry's name
}

// load adds to a level what the candidates have at a node's height. It skips those that it can't read.
func (f *Finder) load(ctx context.Context, l *level, candidates []span, node *manifest.Node, from position) {
	for _, candidate := range candidates {
		old, err := f.nodes.Load(ctx, candidate.id)
		if err != nil {
			continue
		}
		switch {
		case old.ChunkList != node.ChunkList:
		case old.Height > node.Height:
			if candidate.above == 0 || old.Height < candidate.above { // or the heights are false, and may never fall
				f.load(ctx, l, covering(spansOf(old, candidate.from.offset), from, nil, nil), node, from)
			}
		case old.Height < node.Height:
			l.links = append(l.links, candidate)
		default:
			l.add(old, candidate.from.offset, f.withdrawn)
		}
	}
}

func (l *level) add(node *manifest.Node, offset uint64, withdrawn func(manifest.Ref) bool) {
	if l.refs == nil {
		l.refs = make(map[object.ID]manifest.Ref, len(node.Links)+len(node.Entries))
		l.subtrees = map[string]object.ID{}
	}
	for ref := range node.Refs() {
		if !withdrawn(ref) {
			l.refs[ref.ID] = ref
		}
	}
	for _, e := range node.Entries {
		if ref, _ := e.Ref(); ref.Node && !withdrawn(ref) {
			l.subtrees[e.Name] = ref.ID
		}
	}
	l.links = append(l.links, spansOf(node, offset)...)
}
