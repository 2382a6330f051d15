package bulletin

import (
	"context"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/wire"
)

// Watch waits until there is news for w, w.Wait has passed or ctx ends. It
// returns the announcement, and apart from it the encoded records of its nodes,
// which all watchers at one version share and must not change.
func (b *Board) Watch(ctx context.Context, w wire.Watch) (a wire.Announcement, nodes []byte) {
	ctx, cancel := context.WithTimeout(ctx, w.Wait)
	defer cancel()
	s, _ := b.Wait(ctx, func(s *State) bool {
		return s.Newest.Version > w.After || w.KeySeq > 0 && s.Chain.Seq() > w.KeySeq || w.Whole > 0 && s.Whole >= w.Whole
	})
	a = wire.Announcement{Root: s.Newest.Note, Whole: s.Whole, KeySeq: s.Chain.Seq(), Heartbeat: s.HeartbeatNote, MirrorsAt: s.MirrorsAt()}
	if w.Nodes && w.After > 0 && s.Newest.Version > w.After {
		if old, known := b.treeOf(w.After); known {
			nodes = b.deltas.get(span{w.After, s.Newest.Version}, func() ([]byte, bool) { return b.newNodes(old, s.Newest.Tree) })
		} else {
			nodes = b.deltas.get(span{w.After, s.Newest.Version}, nil)
		}
	}
	return a, nodes
}

func (b *Board) treeOf(version uint64) (object.ID, bool) {
	b.mu.Lock()
	recent := b.recent
	b.mu.Unlock()
	if i := slices.IndexFunc(recent, func(s sighting) bool { return s.version == version }); i >= 0 {
		return recent[i].tree, true
	}
	root, release, err := b.store.Acquire(version)
	if err != nil {
		return object.ID{}, false
	}
	release()
	return root.Tree, true
}

// newNodes encodes the nodes that are new in one tree since another, or none if
// they are too many. final is false if some haven't reached the store yet.
func (b *Board) newNodes(old, newest object.ID) (records []byte, final bool) {
	// Many watchers share the result, so no one watcher's leaving may cancel it.
	for id, err := range manifest.NewNodes(context.Background(), b.store.Nodes(), old, newest) {
		if err != nil {
			return records, false
		}
		rec, err := b.store.Record(id, nil)
		if err != nil {
			return records, false
		}
		if records = rec.Append(records); len(records) > wire.MaxAnnouncedBytes {
			return nil, true
		}
	}
	return records, true
}

// span is a follower's version and the one announced to it.
type span struct{ from, to uint64 }

// deltas remembers the encoded nodes of the last few spans, so that each is
// worked out once however many watchers want it.
type deltas struct {
	mu     sync.Mutex
	recent []*delta // oldest first
}

type delta struct {
	span
	records func() []byte // computed on first use
}

// maxDeltas bounds the memory, at wire.MaxAnnouncedBytes each.
const maxDeltas = 8

// offer supplies a span's nodes ready made.
func (d *deltas) offer(s span, nodes []object.Record) {
	var records []byte
	for _, rec := range nodes {
		if records = rec.Append(records); len(records) > wire.MaxAnnouncedBytes {
			return
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.add(&delta{s, func() []byte { return records }})
}

// get returns a span's records, calling compute, unless it is nil, if nobody
// has. A result that isn't final serves only those already waiting for it.
func (d *deltas) get(s span, compute func() (records []byte, final bool)) []byte {
	d.mu.Lock()
	found := &delta{span: s}
	if i := slices.IndexFunc(d.recent, func(e *delta) bool { return e.span == s }); i >= 0 {
		found = d.recent[i]
	} else if compute == nil {
		d.mu.Unlock()
		return nil
	} else {
		found.records = sync.OnceValue(func() []byte {
			records, final := compute()
			if !final {
				d.forget(found)
			}
			return records
		})
		d.add(found)
	}
	d.mu.Unlock()
	return found.records()
}

func (d *deltas) add(next *delta) {
	d.recent = slices.DeleteFunc(d.recent, func(e *delta) bool { return e.span == next.span || e.to < next.to })
	if d.recent = append(d.recent, next); len(d.recent) > maxDeltas {
		d.recent = slices.Delete(d.recent, 0, 1)
	}
}

func (d *deltas) forget(gone *delta) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.recent = slices.DeleteFunc(d.recent, func(e *delta) bool { return e == gone })
}
