package session

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/read/session/silence"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	// A round fetches up to roundNodes nodes that hold about roundEntries
	// entries, and starts only while under heldEntries wait to be read.
	// A decoded entry takes about 200 bytes.
	roundNodes   = 4096
	roundEntries = 64 << 10
	heldEntries  = 128 << 10
	// typicalFanout estimates the entries in a node of a large directory.
	typicalFanout = 64
	// topHeight stands for the unknown height of a directory's top node.
	topHeight = 1 << 10
)

// pendingNode is a directory node that a walk will need.
type pendingNode struct {
	id     object.ID
	dir    string
	first  string // the lowest path that it may lead to
	end    string // the name in dir at which it stops, or ""
	height int
	count  uint64
	older  bool // in a diff, it is of the older tree
}

func topNode(dir manifest.Item, older bool) pendingNode {
	return pendingNode{id: dir.Tree, dir: dir.Path, first: dir.Path, height: topHeight, count: dir.Count, older: older}
}

// compareNeed gives the order of need: tree order, and the coarser first.
func compareNeed(a, b pendingNode) int {
	return cmp.Or(manifest.ComparePaths(a.first, b.first), len(a.dir)-len(b.dir), b.height-a.height)
}

// covers reports whether a later node lies in the part of the tree beneath l.
func (l pendingNode) covers(later pendingNode) bool {
	return manifest.Within(later.dir, l.dir) && (later.dir != l.dir || later.height < l.height) &&
		(l.end == "" || manifest.ComparePaths(later.first, manifest.Join(l.dir, l.end)) < 0)
}

// follow appends the nodes that l's node refers to.
func (l pendingNode) follow(pending []pendingNode, node *manifest.Node, recursive bool) []pendingNode {
	for i, link := range node.Links {
		below := pendingNode{link.ID, l.dir, manifest.Join(l.dir, link.First), l.end, node.Height - 1, link.Count, l.older}
		if i+1 < len(node.Links) {
			below.end = node.Links[i+1].First
		}
		if !node.ChunkList {
			pending = append(pending, below)
		}
	}
	for _, e := range node.Entries {
		if recursive && e.Kind == manifest.Dir && !e.Tree.IsZero() {
			pending = append(pending, topNode(manifest.Item{Path: manifest.Join(l.dir, e.Name), Entry: e}, l.older))
		}
	}
	return pending
}

// planRound splits pending nodes into those to fetch now, those for later, and those
// that both trees of a diff share. A node waits while the other tree has an
// unread node over the same place, since that may turn out to share it.
func planRound(pending []pendingNode, nodes int) (now, later, shared []pendingNode) {
	slices.SortFunc(pending, compareNeed)
	last := map[bool]pendingNode{} // by tree
	entries := uint64(0)
	for ; len(pending) > 0 && len(now) < nodes && entries < roundEntries; pending = pending[1:] {
		l := pending[0]
		if len(pending) > 1 && pending[1].id == l.id && pending[1].dir == l.dir && pending[1].older != l.older {
			shared = append(shared, pending[:2]...)
			pending = pending[1:]
			continue
		}
		if other, ok := last[!l.older]; ok && other.covers(l) {
			later = append(later, l)
		} else {
			now = append(now, l)
			entries += min(l.count, typicalFanout)
		}
		last[l.older] = l
	}
	return now, append(later, pending...), shared
}

// prefetcher is a manifest.Loader that runs ahead of one walk or diff. In each round
// it fetches at once the next few thousand nodes that it knows will be needed.
// So a walk costs a round trip for each level and each such batch, not for each
// directory, and any server with the objects will do.
type prefetcher struct {
	session   *Session
	clock     *silence.Clock
	recursive bool

	mu       sync.Mutex
	changed  sync.Cond
	expected map[object.ID]int // pending nodes, by how many uses await them
	held     map[object.ID]*heldNode
	entries  int // in held
	awaited  *object.ID
	done     bool
}

type heldNode struct {
	*manifest.Node
	uses int
}

// startPrefetcher starts a prefetcher, which stops when ctx ends.
func (s *Session) startPrefetcher(ctx context.Context, recursive bool, pending ...pendingNode) *prefetcher {
	p := &prefetcher{session: s, clock: silence.Of(ctx), recursive: recursive, expected: map[object.ID]int{}, held: map[object.ID]*heldNode{}}
	p.changed.L = &p.mu
	pending = slices.DeleteFunc(pending, func(l pendingNode) bool { return l.id.IsZero() })
	p.expect(pending, +1)
	finish := func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.done = true
		p.changed.Broadcast()
	}
	context.AfterFunc(ctx, finish)
	go func() {
		defer finish()
		for nodes := p.room(); len(pending) > 0 && nodes > 0; nodes = p.room() {
			pending = p.round(ctx, pending, nodes)
			if len(pending) == 0 {
				return
			}
		}
	}()
	return p
}

func (p *prefetcher) expect(pending []pendingNode, change int) {
	for _, l := range pending {
		p.expected[l.id] += change
		if p.expected[l.id] == 0 {
			delete(p.expected, l.id)
		}
	}
}

// room waits until a round may start, and returns its size: small if memory is
// full of nodes for later while the walk waits, and zero when the prefetcher is done.
func (p *prefetcher) room() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	for ; !p.done; p.changed.Wait() {
		if p.entries < heldEntries {
			return roundNodes
		} else if p.awaited != nil && p.held[*p.awaited] == nil {
			return roundNodes / 16
		}
	}
	return 0
}

// round fetches the next nodes and returns those still pending. After a
// failure none is, and the walk meets the error itself if it needs that node.
func (p *prefetcher) round(ctx context.Context, pending []pendingNode, size int) []pendingNode {
	now, later, shared := planRound(pending, size)
	ids := make([]object.ID, len(now))
	for i, l := range now {
		ids[i] = l.id
	}
	nodes := make(map[object.ID]*manifest.Node, len(now))
	if p.session.fetch(ctx, fetch.Unsized(ids...), func(o object.Object) (err error) {
		if !p.recursive { // the names in a listing are often opened next
			p.session.recent.add(o)
		}
		nodes[o.ID], err = manifest.Decode(o.Plain)
		return err
	}) != nil {
		return nil
	}

	p.mu.Lock()
	defer p.mu.Unlock()
	defer p.changed.Broadcast()
	var found []pendingNode
	for _, l := range now {
		if p.held[l.id] == nil {
			p.held[l.id] = &heldNode{Node: nodes[l.id]}
			p.entries += weight(nodes[l.id])
		}
		p.held[l.id].uses++
		found = l.follow(found, nodes[l.id], p.recursive)
	}
	p.expect(found, +1)
	p.expect(append(now, shared...), -1)
	return append(found, later...)
}

func weight(n *manifest.Node) int { return 1 + len(n.Entries) + len(n.Links) }

// Load returns a node that the prefetcher has fetched or is about to, or else fetches it.
func (p *prefetcher) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	ctx = p.clock.Attach(ctx)
	p.clock.Resume()
	defer p.clock.Pause()
	if err := p.session.hold.touch(ctx); err != nil {
		return nil, err
	}
	if node := p.take(id); node != nil {
		return node, nil
	}
	return p.session.Load(ctx, id)
}

func (p *prefetcher) take(id object.ID) *manifest.Node {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.held[id] == nil && p.expected[id] > 0 && !p.done {
		p.awaited = &id
		p.changed.Broadcast()
		p.changed.Wait()
	}
	p.awaited = nil
	held := p.held[id]
	if held == nil {
		return nil
	}
	held.uses--
	if held.uses == 0 {
		delete(p.held, id)
		p.entries -= weight(held.Node)
		if p.entries < heldEntries {
			p.changed.Broadcast()
		}
	}
	return held.Node
}
