package bulletin

import (
	"context"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/wire"
)

// Watch waits until there is news for w, w.Wait has passed or ctx ends. It
// returns the announcement, and apart from it the encoded nodes that follow
// its line, which all watchers at one version share and must not change.
func (b *Board) Watch(ctx context.Context, w wire.Watch) (a wire.Announcement, nodes []byte) {
	ctx, cancel := context.WithTimeout(ctx, w.Wait)
	defer cancel()
	s, _ := b.Wait(ctx, func(s *State) bool {
		if w.Takedowns > 0 && s.Takedowns.Serial >= w.Takedowns {
			return true
		}
		return s.Newest.Version > w.After || (w.KeySeq > 0 && s.Chain.Seq() > w.KeySeq) || (w.Whole > 0 && s.Whole >= w.Whole)
	})
	a = wire.Announcement{Root: s.Newest.Note, Whole: s.Whole, KeySeq: s.Chain.Seq(), Heartbeat: s.HeartbeatNote, MirrorsAt: s.MirrorsAt()}
	a.Takedowns = s.Takedowns.Serial
	if w.After > 0 && s.Newest.Version > w.After {
		a.PatchNote = b.PatchNote(ctx, w.After)
	}
	if !w.Nodes || w.After == 0 || s.Newest.Version <= w.After {
		return a, nil
	}
	var pack func() (parcel, bool)
	if old, known := b.treeOf(w.After); known {
		pack = func() (parcel, bool) { return b.pack(old, s.Newest.Tree) }
	}
	p := b.parcels.get(span{w.After, s.Newest.Version}, pack)
	a.Patched = w.Patch && p.patch != nil
	if a.Patched {
		return a, p.patch
	}
	return a, p.records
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

// span is a follower's version and the one announced to it.
type span struct{ from, to uint64 }

// parcels remembers those of the last few spans, so that each is worked out
// once however many watchers want it.
type parcels struct {
	mu     sync.Mutex
	recent []*shelved // oldest first
}

type shelved struct {
	span
	parcel func() parcel // computed on first use
}

// maxParcels bounds the memory, at wire.MaxAnnouncedBytes for each form of each.
const maxParcels = 8

// offer supplies a span's parcel ready made.
func (ps *parcels) offer(s span, p parcel) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.add(&shelved{s, func() parcel { return p }})
}

// get returns a span's parcel, calling pack, unless it is nil, if nobody has.
// A result that isn't final serves only those already waiting for it.
func (ps *parcels) get(s span, pack func() (p parcel, final bool)) parcel {
	ps.mu.Lock()
	found := &shelved{span: s}
	if i := slices.IndexFunc(ps.recent, func(e *shelved) bool { return e.span == s }); i >= 0 {
		found = ps.recent[i]
	} else if pack == nil {
		ps.mu.Unlock()
		return parcel{}
	} else {
		found.parcel = sync.OnceValue(func() parcel {
			p, final := pack()
			if !final {
				ps.forget(found)
			}
			return p
		})
		ps.add(found)
	}
	ps.mu.Unlock()
	return found.parcel()
}

func (ps *parcels) add(next *shelved) {
	ps.recent = slices.DeleteFunc(ps.recent, func(e *shelved) bool { return e.span == next.span || e.to < next.to })
	ps.recent = append(ps.recent, next)
	if len(ps.recent) > maxParcels {
		ps.recent = slices.Delete(ps.recent, 0, 1)
	}
}

func (ps *parcels) forget(gone *shelved) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.recent = slices.DeleteFunc(ps.recent, func(e *shelved) bool { return e == gone })
}
