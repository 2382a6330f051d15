package session

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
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

// lead is a directory node that a walk will need.
type lead struct {
	id     object.ID
	dir    string
	first  string // the lowest path that it may lead to
	end    string // the name in dir at which it stops, or ""
	height int
	count  uint64
	older  bool // in a diff, it is of the older tree
}

func topLead(dir manifest.Item, older bool) lead {
	return lead{id: dir.Tree, dir: dir.Path, first: dir.Path, height: topHeight, count: dir.Count, older: older}
}

// compareLeads gives the order of need: tree order, and the coarser first.
func compareLeads(a, b lead) int {
	return cmp.Or(manifest.ComparePaths(a.first, b.first), len(a.dir)-len(b.dir), b.height-a.height)
}

// covers reports whether a later lead lies in the part of the tree beneath l.
func (l lead) covers(later lead) bool {
	return manifest.Within(later.dir, l.dir) && (later.dir != l.dir || later.height < l.height) &&
		(l.end == "" || manifest.ComparePaths(later.first, manifest.Join(l.dir, l.end)) < 0)
}

// follow appends the leads that l's node holds.
func (l lead) follow(leads []lead, node *manifest.Node, recursive bool) []lead {
	for i, link := range node.Links {
		below := lead{link.ID, l.dir, manifest.Join(l.dir, link.First), l.end, node.Height - 1, link.Count, l.older}
		if i+1 < len(node.Links) {
			below.end = node.Links[i+1].First
		}
		if !node.ChunkList {
			leads = append(leads, below)
		}
	}
	for _, e := range node.Entries {
		if recursive && e.Kind == manifest.Dir && !e.Tree.IsZero() {
			leads = append(leads, topLead(manifest.Item{Path: manifest.Join(l.dir, e.Name), Entry: e}, l.older))
		}
	}
	return leads
}

// planRound splits leads into those to fetch now, those for later, and those
// that both trees of a diff share. A lead waits while the other tree has an
// unread node over the same place, since that may turn out to share it.
func planRound(leads []lead, nodes int) (now, later, shared []lead) {
	slices.SortFunc(leads, compareLeads)
	last := map[bool]lead{} // by tree
	entries := uint64(0)
	for ; len(leads) > 0 && len(now) < nodes && entries < roundEntries; leads = leads[1:] {
		l := leads[0]
		if len(leads) > 1 && leads[1].id == l.id && leads[1].dir == l.dir && leads[1].older != l.older {
			shared, leads = append(shared, leads[:2]...), leads[1:]
			continue
		}
		if other, ok := last[!l.older]; ok && other.covers(l) {
			later = append(later, l)
		} else {
			now, entries = append(now, l), entries+min(l.count, typicalFanout)
		}
		last[l.older] = l
	}
	return now, append(later, leads...), shared
}

// scout is a manifest.Loader that runs ahead of one walk or diff. In each round
// it fetches at once the next few thousand nodes that it knows will be needed.
// So a walk costs a round trip for each level and each such batch, not for each
// directory, and any server with the objects will do.
type scout struct {
	session   *Session
	recursive bool

	mu       sync.Mutex
	changed  sync.Cond
	expected map[object.ID]int // leads not yet fetched
	held     map[object.ID]*heldNode
	entries  int // in held
	awaited  *object.ID
	done     bool
}

type heldNode struct {
	*manifest.Node
	uses int
}

// scout starts a scout, which stops when ctx ends.
func (s *Session) scout(ctx context.Context, recursive bool, leads ...lead) *scout {
	sc := &scout{session: s, recursive: recursive, expected: map[object.ID]int{}, held: map[object.ID]*heldNode{}}
	sc.changed.L = &sc.mu
	leads = slices.DeleteFunc(leads, func(l lead) bool { return l.id.IsZero() })
	sc.expect(leads, +1)
	finish := func() {
		sc.mu.Lock()
		defer sc.mu.Unlock()
		sc.done = true
		sc.changed.Broadcast()
	}
	context.AfterFunc(ctx, finish)
	go func() {
		defer finish()
		for nodes := sc.room(); len(leads) > 0 && nodes > 0; nodes = sc.room() {
			if leads = sc.round(ctx, leads, nodes); len(leads) == 0 {
				return
			}
		}
	}()
	return sc
}

func (sc *scout) expect(leads []lead, change int) {
	for _, l := range leads {
		if sc.expected[l.id] += change; sc.expected[l.id] == 0 {
			delete(sc.expected, l.id)
		}
	}
}

// room waits until a round may start, and returns its size: small if memory is
// full of nodes for later while the walk waits, and zero when the scout is done.
func (sc *scout) room() int {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	for ; !sc.done; sc.changed.Wait() {
		if sc.entries < heldEntries {
			return roundNodes
		} else if sc.awaited != nil && sc.held[*sc.awaited] == nil {
			return roundNodes / 16
		}
	}
	return 0
}

// round fetches the next nodes and returns the leads that are left. After a
// failure none is, and the walk meets the error itself if it needs that node.
func (sc *scout) round(ctx context.Context, leads []lead, size int) []lead {
	now, later, shared := planRound(leads, size)
	ids := make([]object.ID, len(now))
	for i, l := range now {
		ids[i] = l.id
	}
	nodes := make(map[object.ID]*manifest.Node, len(now))
	if sc.session.fetch(ctx, ids, func(o object.Object) (err error) {
		if !sc.recursive { // the names in a listing are often opened next
			sc.session.recent.add(o)
		}
		nodes[o.ID], err = manifest.Decode(o.Plain)
		return err
	}) != nil {
		return nil
	}

	sc.mu.Lock()
	defer sc.mu.Unlock()
	defer sc.changed.Broadcast()
	var found []lead
	for _, l := range now {
		if sc.held[l.id] == nil {
			sc.held[l.id] = &heldNode{Node: nodes[l.id]}
			sc.entries += weight(nodes[l.id])
		}
		sc.held[l.id].uses++
		found = l.follow(found, nodes[l.id], sc.recursive)
	}
	sc.expect(found, +1)
	sc.expect(append(now, shared...), -1)
	return append(found, later...)
}

func weight(n *manifest.Node) int { return 1 + len(n.Entries) + len(n.Links) }

// Load returns a node that the scout has fetched or is about to, or else fetches it.
func (sc *scout) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	if err := sc.session.hold.touch(ctx); err != nil {
		return nil, err
	}
	if node := sc.take(id); node != nil {
		return node, nil
	}
	return sc.session.Load(ctx, id)
}

func (sc *scout) take(id object.ID) *manifest.Node {
	sc.mu.Lock()
	defer sc.mu.Unlock()
	for sc.held[id] == nil && sc.expected[id] > 0 && !sc.done {
		sc.awaited = &id
		sc.changed.Broadcast()
		sc.changed.Wait()
	}
	sc.awaited = nil
	held := sc.held[id]
	if held == nil {
		return nil
	}
	if held.uses--; held.uses == 0 {
		delete(sc.held, id)
		if sc.entries -= weight(held.Node); sc.entries < heldEntries {
			sc.changed.Broadcast()
		}
	}
	return held.Node
}
