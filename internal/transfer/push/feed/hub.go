// Package feed is the sending half of the coded push. It keeps the newest bundles in memory,
// and deals their shreds to the lanes that receivers keep open.
//
// The origin's bundles come from package bundle, and a relay's from package receive.
// docs/internals/fleet.md explains the whole.
package feed

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/format/shred"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

const (
	// KeepFor is how long a bundle stays. The slowest link that is pushed to carries the largest in less.
	KeepFor = 10 * time.Second
	// maxMemory has room for the largest bundle, or two routine ones.
	maxMemory  = 32 << 20
	maxBundles = 16
	// remembered is how many versions can't be opened again, so that a relay can't make its followers take one twice.
	remembered = 256
)

// A Bundle is a version's signed note, and those of its shreds that the server has.
type Bundle struct {
	trust.SignedBundle
	Shreds *shred.Set
	// Dropped is closed when the hub lets it go.
	Dropped chan struct{}
}

func (b *Bundle) memory() int { return b.Shreds.Count() * b.Shreds.ShredSize() }

// A Hub has a server's bundles and subscriptions. It is safe for concurrent use.
type Hub struct {
	board   *bulletin.Board
	fed     atomic.Bool
	writing atomic.Int32 // lanes that have frames in hand

	mu            sync.Mutex
	bundles       []*Bundle // oldest first
	opened        []uint64  // versions
	subscriptions map[uint64]*subscription
}

// NewHub returns a hub that obeys a board's takedowns.
func NewHub(board *bulletin.Board) *Hub {
	return &Hub{board: board, subscriptions: map[uint64]*subscription{}}
}

// SetFed says whether the server expects to have bundles. If not, its lanes end, and it should be given
// no more, since their receivers would take its silence for a fault.
func (h *Hub) SetFed(fed bool) {
	if !h.fed.Swap(fed) || fed {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, s := range h.subscriptions {
		s.wake()
	}
}

// Fed returns what SetFed was told.
func (h *Hub) Fed() bool { return h.fed.Load() }

// Void reports whether a takedown has come since a bundle was made.
func (h *Hub) Void(b trust.Bundle) bool { return b.Takedowns < h.board.State().Takedowns.Serial }

// Open adds a bundle, and queues the shreds that it has. It returns nil if that is void, or its version has had one.
func (h *Hub) Open(note trust.SignedBundle, shreds *shred.Set) *Bundle {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.Void(note.Bundle) || slices.Contains(h.opened, note.Version) {
		return nil
	}
	h.opened = append(h.opened[max(0, len(h.opened)+1-remembered):], note.Version)
	b := &Bundle{note, shreds, make(chan struct{})}
	h.bundles = append(h.bundles, b)
	for h.overfull() {
		h.drop(h.bundles[0])
	}
	time.AfterFunc(KeepFor, func() { h.dropVersion(note.Version) })
	for _, s := range h.subscriptions {
		s.begin(b)
	}
	return b
}

func (h *Hub) overfull() bool {
	memory := 0
	for _, b := range h.bundles {
		memory += b.memory()
	}
	return memory > maxMemory || len(h.bundles) > maxBundles
}

func (h *Hub) dropVersion(version uint64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if i := slices.IndexFunc(h.bundles, func(b *Bundle) bool { return b.Version == version }); i >= 0 {
		h.drop(h.bundles[i])
	}
}

func (h *Hub) drop(b *Bundle) {
	h.bundles = slices.DeleteFunc(h.bundles, func(other *Bundle) bool { return other == b })
	for _, s := range h.subscriptions {
		s.end(b.Version)
	}
	close(b.Dropped)
}

// Offer queues a shred that has just been added to a bundle, for those who want it.
func (h *Hub) Offer(b *Bundle, index int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, s := range h.subscriptions {
		if d := s.deliveryOf(b.Version); d != nil && d.offer(index) {
			s.wake()
		}
	}
}

// OfferAll is [Hub.Offer] for every shred that a bundle has.
func (h *Hub) OfferAll(b *Bundle) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, s := range h.subscriptions {
		if d := s.deliveryOf(b.Version); d != nil {
			d.offerAll()
			s.wake()
		}
	}
}

// HasSubscribers reports whether any lane is open.
func (h *Hub) HasSubscribers() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.subscriptions) > 0
}

// Ask does as a receiver says. It ignores what it doesn't know of.
func (h *Hub) Ask(ask wire.Ask) {
	h.mu.Lock()
	defer h.mu.Unlock()
	s := h.subscriptions[ask.Subscription]
	if s == nil {
		return
	}
	if len(ask.More) == 0 {
		s.stopped = ask.Version
		s.end(ask.Version)
	} else if d := s.deliveryOf(ask.Version); d != nil {
		d.want(ask.More)
		s.wake()
	}
}
