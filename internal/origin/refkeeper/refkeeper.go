// Package refkeeper keeps the trees that an origin's log names in its store.
package refkeeper

import (
	"errors"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
)

// A Keeper owns the store's refs of one kind whose trees the log names. It keeps each from before
// its entry is stored, until neither the log nor the state needs it.
type Keeper struct {
	store *store.Store
	kind  refs.Kind

	mu           sync.Mutex
	reservations map[object.ID]*reservation
}

// A reservation covers a tree while its entry is on the way into the log.
type reservation struct {
	holders   int
	until     uint64 // a log index
	notBefore time.Time
}

// New returns a Keeper. A store has one for each kind.
func New(s *store.Store, kind refs.Kind) *Keeper {
	return &Keeper{store: s, kind: kind, reservations: map[object.ID]*reservation{}}
}

// Keep makes a whole tree durable. It stays at least until release is called.
func (k *Keeper) Keep(tree object.ID) (release func(), err error) {
	return k.KeepAll([]object.ID{tree}, 0)
}

// KeepUntil makes whole trees durable, at least until the log has been applied as far as an index.
func (k *Keeper) KeepUntil(until uint64, trees ...object.ID) error {
	release, err := k.KeepAll(trees, until)
	release()
	return err
}

// KeepAll is Keep and KeepUntil at once.
func (k *Keeper) KeepAll(trees []object.ID, until uint64) (release func(), err error) {
	var added []refs.Ref
	var reservations []*reservation
	k.mu.Lock()
	for _, tree := range trees {
		if tree.IsZero() {
			continue
		}
		r := k.reservationOf(tree)
		r.holders++
		r.until = max(r.until, until)
		reservations = append(reservations, r)
		added = append(added, refs.Hashed(k.kind, tree))
	}
	k.mu.Unlock()
	release = func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		for _, r := range reservations {
			r.holders--
		}
	}
	if len(added) == 0 {
		return release, nil
	}
	return release, k.store.AddRefs(added...)
}

// Linger extends the reservation of a tree that is kept now.
func (k *Keeper) Linger(tree object.ID, d time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	r := k.reservationOf(tree)
	r.notBefore = time.Now().Add(d)
}

// reservationOf needs mu.
func (k *Keeper) reservationOf(tree object.ID) *reservation {
	if k.reservations[tree] == nil {
		k.reservations[tree] = new(reservation)
	}
	return k.reservations[tree]
}

// Sweep removes the refs of trees that are neither reserved nor needed.
func (k *Keeper) Sweep(applied uint64, needed func() (map[object.ID]bool, error)) error {
	// Whoever gave up a reservation before this point has already put its entry where
	// needed will find it.
	var unreserved []refs.Ref
	k.mu.Lock()
	for tree, r := range k.reservations {
		if r.holders == 0 && r.until <= applied && !time.Now().Before(r.notBefore) {
			delete(k.reservations, tree)
		}
	}
	for _, ref := range k.store.Refs(k.kind) {
		if k.reservations[ref.Tree] == nil {
			unreserved = append(unreserved, ref)
		}
	}
	k.mu.Unlock()
	if len(unreserved) == 0 {
		return nil
	}
	keep, err := needed()
	if err != nil {
		return err
	}
	for _, ref := range unreserved {
		k.mu.Lock()
		if !keep[ref.Tree] && k.reservations[ref.Tree] == nil { // only a sweep deletes a reservation
			err = errors.Join(err, k.store.RemoveRef(ref))
		}
		k.mu.Unlock()
	}
	return err
}
