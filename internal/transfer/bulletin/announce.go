package bulletin

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
)

// Watch waits until there is news for w, w.Wait has passed or ctx ends. It
// returns the announcement, and apart from it the encoded nodes that follow
// its line, which all watchers at one version share and must not change.
func (b *Board) Watch(ctx context.Context, w wire.Watch) (a wire.Announcement, nodes []byte) {
	ctx, cancel := context.WithTimeout(ctx, w.Wait)
	defer cancel()
	s, _ := b.Wait(ctx, func(s *State) bool { return hasNews(s.shownTo(w), w) }) // with no news, the answer is the present state
	s = s.shownTo(w)
	a = wire.Announcement{Root: s.Newest.Note, Whole: s.Whole, KeySeq: s.Chain.Seq(), Heartbeat: s.HeartbeatNote, MirrorsAt: s.MirrorsAt()}
	a.Takedowns = s.Takedowns.Serial
	announceCheckpoint(&a, s, w)
	if s.MirrorsNote != nil {
		a.OriginsSum = s.Mirrors.OriginsSum()
	}
	if w.After > 0 && s.Newest.Version > w.After {
		a.PatchNote = b.PatchNote(ctx, w.After)
	}

	// Add the manifest nodes that changed since the watcher's version, which spares
	// it a round trip for each level of the tree.
	if !w.Nodes || w.After == 0 || s.Newest.Version <= w.After {
		return a, nil
	}
	var build func() (nodeSet, bool)
	if old, known := b.treeOf(w.After); known {
		build = func() (nodeSet, bool) {
			defer b.nodeSets.building.Add(-1)
			if b.nodeSets.building.Add(1) > maxNodeSets {
				return nodeSet{}, false // the watcher fetches the nodes by hash
			}
			return b.buildNodeSet(old, s.Newest.Tree)
		}
	}
	changed := b.nodeSets.get(span{w.After, s.Newest.Version}, build)
	a.Patched = w.Patch && changed.patch != nil
	if a.Patched {
		return a, changed.patch
	}
	return a, changed.records
}

// shownTo returns the state that a watcher is told of. Only mirrors ask for nodes.
func (s *State) shownTo(w wire.Watch) *State {
	if w.Nodes {
		return s.Announced()
	}
	return s
}

// hasNews reports whether s has what a watcher waits for. Every watcher waits for a
// newer root. The other conditions are off while their field is zero.
func hasNews(s *State, w wire.Watch) bool {
	newRoot := s.Newest.Version > w.After
	newKeys := w.KeySeq > 0 && s.Chain.Seq() > w.KeySeq
	newTakedowns := w.Takedowns > 0 && s.Takedowns.Serial >= w.Takedowns
	whole := w.Whole > 0 && s.Whole >= w.Whole
	moved := !w.MirrorsAt.IsZero() && s.MirrorsAt().After(w.MirrorsAt) && s.Mirrors.OriginsSum() != w.OriginsSum
	return newRoot || newKeys || newTakedowns || whole || moved || hasNewCheckpoint(s, w)
}

func (b *Board) treeOf(version uint64) (object.ID, bool) {
	b.mu.Lock()
	recent := b.recent
	b.mu.Unlock()
	if i := slices.IndexFunc(recent, func(s postedRoot) bool { return s.version == version }); i >= 0 {
		return recent[i].tree, true
	}
	root, release, err := b.store.Acquire(version)
	if err != nil {
		return object.ID{}, false
	}
	release()
	return root.Tree, true
}

// span is a follower's version and the one announced to it.
type span struct{ from, to uint64 }

// nodeSetCache holds the node sets of the last few spans, so that each is built once however
// many watchers want it.
type nodeSetCache struct {
	building atomic.Int32

	mu     sync.Mutex
	recent []*cachedNodeSet // oldest first
}

type cachedNodeSet struct {
	span
	nodes func() nodeSet // computed on first use
}

// maxNodeSets bounds the memory, at wire.MaxAnnouncedBytes for each form of each. As many may be built at once.
const maxNodeSets = 8

// put supplies a span's node set ready made.
func (ps *nodeSetCache) put(s span, p nodeSet) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.add(&cachedNodeSet{s, func() nodeSet { return p }})
}

// get returns a span's node set. If that is not cached, get calls build, unless it is nil. A
// result that isn't final goes only to the callers already waiting for it, and is not cached.
func (ps *nodeSetCache) get(s span, build func() (p nodeSet, final bool)) nodeSet {
	ps.mu.Lock()
	found := &cachedNodeSet{span: s}
	if i := slices.IndexFunc(ps.recent, func(e *cachedNodeSet) bool { return e.span == s }); i >= 0 {
		found = ps.recent[i]
	} else if build == nil {
		ps.mu.Unlock()
		return nodeSet{}
	} else {
		found.nodes = sync.OnceValue(func() nodeSet {
			p, final := build()
			if !final {
				ps.forget(found)
			}
			return p
		})
		ps.add(found)
	}
	ps.mu.Unlock()
	return found.nodes()
}

func (ps *nodeSetCache) add(next *cachedNodeSet) {
	ps.recent = slices.DeleteFunc(ps.recent, func(e *cachedNodeSet) bool { return e.span == next.span || e.to < next.to })
	ps.recent = append(ps.recent, next)
	if len(ps.recent) > maxNodeSets {
		ps.recent = slices.Delete(ps.recent, 0, 1)
	}
}

func (ps *nodeSetCache) clear() {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.recent = nil
}

func (ps *nodeSetCache) forget(gone *cachedNodeSet) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.recent = slices.DeleteFunc(ps.recent, func(e *cachedNodeSet) bool { return e == gone })
}
