package store

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/refs"
)

// The entryTable is the index, and all that is derived from its entries. They change together, under
// one lock, so a checkpoint can save them as of one instant. It reads no pack.
type entryTable struct {
	gate  *changeGate
	log   *slog.Logger
	index *index.Index
	refs  *refs.List
	// keepsPrivate says that the owner discloses trees, and so heeds the entries' marks: see private.go.
	keepsPrivate bool
	refetches    bool // see [Options.Refetches]

	// mu orders changes to index entries and guards what is derived from them.
	mu             sync.Mutex
	packs          packTable
	epoch          atomic.Uint32     // rises with each lease; may be read without mu
	restarted      uint32            // the epoch in which the index was last recovered
	leases         map[string]uint32 // the epoch in which each began
	counted        countedTrees
	released       map[object.ID]bool // counted trees that may no longer be held
	garbage        []object.ID        // objects that have lost their last reference
	deferred       []object.ID        // garbage that the collector has taken, and not freed
	shelved        map[object.ID]bool // garbage that it has spared for an incomplete tree
	collections    int                // how many have ended
	freedNodes     int                // how many sealed nodes have been freed
	maybeUncounted []object.ID        // held trees that may be uncounted, after a restart or a recount
	unreadableNode *unreadableNode
	miscounted     bool               // the counts and seals may be untrue; see recount.go
	undercounted   bool               // and a count may be too low
	overcounted    map[object.ID]int  // the changes to each withdrawal that no partial recount has covered
	partialRecount *partialRecount    // nil unless one is under way
	restoration    *restoration       // likewise
	unrecounted    map[object.ID]bool // the sealed nodes that a partial recount couldn't read
	// aboveWithheld are the sealed nodes above an entry that counts a file against an order in force,
	// as in a publish that the order overtook. No lease keeps them.
	aboveWithheld map[object.ID]bool
	pieces        *pieceSet
	// strayPieces are those that a recount or a restart has left with no reference. Their chunk list may be lost.
	strayPieces  map[object.ID]bool
	remnants     remnants
	erasure      erasure
	recovering   bool
	bytesToIndex int64 // the size of the packs' files, when the index was last rebuilt
	damage       damage
	spares       spares
	keptBack     keptBack
	recounting   atomic.Bool // the counts prove nothing, and no tree can be added; may be read without mu
	refetch      *refetch    // nil unless one is under way
	arrivals     map[object.ID][]chan<- object.ID
	withdrawn    atomic.Pointer[takedown.Set] // may be read without mu

	defragmented atomic.Uint64 // the last version whose files have been
}

// set is the only way to change an entry, and keeps the totals true. The caller holds mu.
func (t *entryTable) set(old index.Item, e index.Entry) {
	// Replay can't tell when an object was put, so it protects them all. A referenced object
	// needs no protection, and with it would outlive its tree's expiry.
	if t.recovering && e.Refs > 0 {
		e.Seen = 0
	}
	if old.BelowZero() {
		t.noteUndercount()
	}
	t.index.Set(old.ID, e)
	t.packs.account(old.Entry, -1)
	t.packs.account(e, +1)
	t.damage.account(old, e)
	t.remnants.account(old, e)
	t.accountStray(old.ID, e)
	if e.Refs > 0 || !e.Exists() {
		delete(t.shelved, old.ID)
	}
	t.spares.account(&t.packs, old, e)
}

// pointAt points an object's entry at a newly written frame. The caller holds mu.
func (t *entryTable) pointAt(old index.Item, stored index.Entry) {
	stored.Refs = old.Refs
	stored.Sealed = old.Sealed
	stored.Private = old.Private || !old.Exists()
	stored.Seen = t.epoch.Load()
	t.set(old, stored)
	if t.unrecounted[old.ID] {
		t.gate.wakeMaintenance()
	}
	t.announce(old.ID)
}

// addRef raises an object's count. The caller holds mu.
func (t *entryTable) addRef(item index.Item) {
	e := item.Entry
	e.Refs++
	t.set(item, e)
}

// dropRef lowers an object's count, and lists it as garbage at zero. The caller holds mu.
func (t *entryTable) dropRef(item index.Item) {
	if item.Refs == 0 {
		t.log.Warn("the store has miscounted an object's references", "object", item.ID)
		t.noteUndercount()
		return
	}
	e := item.Entry
	e.Refs--
	t.set(item, e)
	if e.Refs == 0 {
		t.garbage = append(t.garbage, item.ID)
	}
}

// refresh brings the children's entries up to date, but for those that a base still vouches for.
// The caller holds mu.
func (t *entryTable) refresh(children []child) error {
	t.checkBases(children)
	return t.lookUp(children)
}

// lookUp brings up to date the entries of the children that have no base.
func (t *entryTable) lookUp(children []child) (err error) {
	for i := range children {
		c := &children[i]
		if c.base != nil {
			continue
		}
		if c.Found, err = t.index.Refresh(c.Found); err != nil {
			return err
		}
	}
	return nil
}

// Needed reports whether a sealed node counts an object. An entry that has been taken down doesn't.
func (t *entryTable) Needed(id object.ID) bool {
	found, err := t.index.Get(id)
	return err == nil && found.Refs > 0
}

// Holds is [Store.Has] for a reader: it waits for nothing, and keeps nothing.
func (t *entryTable) Holds(id object.ID) bool {
	found, err := t.index.Locate(id)
	return err == nil && readable(found.Entry)
}

// Sealed is [Store.Whole] for a reader: it waits for nothing, and keeps nothing.
func (t *entryTable) Sealed(node object.ID) bool {
	found, err := t.index.Locate(node)
	return err == nil && found.Sealed
}

func readable(e index.Entry) bool { return e.Exists() && !e.Damaged }
