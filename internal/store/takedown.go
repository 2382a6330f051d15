package store

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/trust"
)

// An entry that has been taken down refers to nothing. So no seal, transfer or
// check asks for its content, and the counts tell what other files still need.

// withdrawalsKey is the catalog's key for the withdrawals, as JSON.
const withdrawalsKey = "withdrawals"

// withdrawals are by the object that the entries point to. A map is never
// changed once it is in use.
type withdrawals map[object.ID]withdrawal

type withdrawal struct {
	// Through is the last stamp whose entries don't count the object. It never falls.
	Through int64
	// Node says that the object is a chunk list.
	Node bool
	// Lifted says that later entries may count it.
	Lifted bool
}

// withdrawals returns those that the index's counts allow for.
func (s *Store) withdrawals() withdrawals {
	if w := s.withdrawn.Load(); w != nil {
		return *w
	}
	return nil
}

// Withdrawn reports whether a reference is that of an entry which has been taken down.
func (s *Store) Withdrawn(ref manifest.Ref) bool {
	return ref.Stamp != 0 && ref.Stamp <= s.withdrawals()[ref.ID].Through
}

// NodesLessWithdrawn is Nodes for a walk of what the store should hold. It leaves
// out the entries that have been taken down.
func (s *Store) NodesLessWithdrawn() manifest.Loader { return lessWithdrawn{s} }

type lessWithdrawn struct{ store *Store }

func (l lessWithdrawn) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	withdrawn := func(e manifest.Entry) bool {
		ref, ok := e.Ref()
		return ok && l.store.Withdrawn(ref)
	}
	node, err := l.store.nodes.Load(ctx, id)
	if err != nil || !slices.ContainsFunc(node.Entries, withdrawn) {
		return node, err
	}
	return &manifest.Node{Entries: slices.DeleteFunc(slices.Clone(node.Entries), withdrawn)}, nil
}

// Withdraw durably takes the orders' files out of every tree, and frees what no
// other file shares. Their bytes stay in the packs until [Store.Erase].
func (s *Store) Withdraw(orders []trust.Order) error {
	if maps.Equal(s.withdrawals(), s.withdrawals().with(orders)) {
		return nil
	}
	s.gate.Lock()
	defer s.gate.Unlock()
	if err := s.usable(); err != nil {
		return err
	}
	saved, err := s.savedWithdrawals()
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(saved.with(orders))
	if err != nil {
		return err
	}
	if err := s.writeCatalog(s.catalog.Set, withdrawalsKey, encoded); err != nil {
		return err
	}
	if err := s.applyWithdrawals(); err != nil {
		return err
	}
	if err := s.countHeld(context.Background()); err != nil {
		return err
	}
	_ = s.shredWithdrawn(true) // Erase tries again, and reports
	return nil
}

func (w withdrawals) with(orders []trust.Order) withdrawals {
	merged := withdrawals{}
	maps.Copy(merged, w)
	for _, order := range orders {
		for _, id := range order.Objects {
			if order.Stamp >= merged[id].Through {
				merged[id] = withdrawal{Through: order.Stamp, Node: id != order.File, Lifted: order.Lifted}
			}
		}
	}
	return merged
}

func (s *Store) savedWithdrawals() (saved withdrawals, err error) {
	if encoded := s.catalog.Get(withdrawalsKey); encoded != nil {
		err = json.Unmarshal(encoded, &saved)
	}
	return saved, wrapStep("read the catalog", err)
}

// applyWithdrawals brings the counts into line with the catalog. It needs the
// gate alone, and countHeld after it.
func (s *Store) applyWithdrawals() error {
	saved, err := s.savedWithdrawals()
	if err != nil {
		return err
	}
	recount, err := s.uncountWithdrawn(saved)
	if err != nil || !recount {
		return err
	}
	return s.clearCounts()
}

// uncountWithdrawn takes every count off each newly withdrawn object. If its order
// is already lifted, some counts may be a later entry's, and only a recount can tell.
func (s *Store) uncountWithdrawn(next withdrawals) (recount bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	previous := s.withdrawals()
	for id, w := range next {
		found, err := s.index.Get(id)
		switch {
		case err != nil:
			return false, err
		case found.Refs == 0 || w.Through == previous[id].Through:
		case w.Lifted:
			recount = true
			s.clearingCounts = true // for a checkpoint that comes before the recount
		default:
			uncounted := found.Entry
			uncounted.Refs = 0
			s.set(found.Item, uncounted)
		}
	}
	s.withdrawn.Store(&next)
	return recount, nil
}

// errUncounted means that the counts can't tell what is shared.
var errUncounted = errors.New("nothing can be freed until the versions that have lost objects are repaired")

// shredWithdrawn shreds each withdrawn object that nothing counts. Without
// liftedToo it leaves those that a publish may be bringing back.
func (s *Store) shredWithdrawn(liftedToo bool) error {
	if len(s.withdrawals()) > 0 && len(s.uncounted()) > 0 {
		return errUncounted
	}
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	for id, w := range s.withdrawals() {
		if w.Lifted && !liftedToo {
			continue
		}
		if err := s.shred(id, w.Node); err != nil {
			return err
		}
	}
	return nil
}

// shred frees an object that nothing counts, and whatever that lets go, and marks
// their packs to be rewritten. It heeds no lease: a writer that relied on one of
// them finds it missing when it seals. It needs checkpointing, so that no restart
// finds it half done, and the collector kept out.
func (s *Store) shred(id object.ID, isNode bool) error {
	found, err := s.index.Get(id)
	if err != nil || !found.Exists() || found.Refs > 0 {
		return err
	}
	var children []child
	if isNode || found.Sealed {
		children, err = s.storedChildren(context.Background(), id)
		if err != nil {
			return err
		}
		children = distinct(children)
	}
	if err := s.freeNow(id, children); err != nil {
		return err
	}
	for _, c := range children {
		if err := s.shred(c.ID, c.ref.Node); err != nil {
			return err
		}
	}
	return nil
}

// freeNow is one step of shred.
func (s *Store) freeNow(id object.ID, children []child) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	found, err := s.index.Get(id)
	if err != nil || !found.Exists() || found.Refs > 0 {
		return err
	}
	if found.Sealed {
		if err := s.refresh(children); err != nil {
			return err
		}
		for _, c := range children {
			s.dropRef(c.Item)
		}
	}
	s.packs.get(found.Pack).Flawed = true
	s.set(found.Item, index.Entry{})
	s.nodes.Forget(id)
	return nil
}

// Shred is Unpin for a tree that may hold withdrawn bytes. What only it used is
// freed at once, and leaves the packs at the next [Store.Erase].
func (s *Store) Shred(pin string) error {
	return s.asCollector(func() error {
		if len(s.uncounted()) > 0 {
			return errUncounted
		}
		s.checkpointing.Lock()
		defer s.checkpointing.Unlock()
		s.editing.Lock()
		defer s.editing.Unlock()
		tree := s.roots.pins[pin]
		if err := s.unpin(pin, s.catalog.Set); err != nil {
			return err
		}
		s.mu.Lock()
		err := s.uncountTree(tree)
		s.mu.Unlock()
		if err != nil {
			return err
		}
		return s.shred(tree, true)
	})
}

// Erase returns once no pack holds withdrawn bytes. It first frees any withdrawn
// file that has arrived again, as in a publish that was refused.
func (s *Store) Erase(ctx context.Context) error {
	return s.asCollector(func() error {
		if err := s.shredWithdrawn(false); err != nil || !s.anyFlawed() {
			return err
		}
		if err := s.compact(ctx); err != nil {
			return err
		}
		if s.anyFlawed() {
			return errors.New("a pack can't be rewritten until the damaged objects in it are replaced")
		}
		return nil
	})
}

func (s *Store) anyFlawed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.packs.all(), func(p *packFile) bool { return p.Flawed })
}

// asCollector runs work that frees objects, with no collection beside it.
func (s *Store) asCollector(work func() error) error {
	if err := s.beginChange(); err != nil {
		return err
	}
	defer s.endChange()
	s.collecting.Lock()
	defer s.collecting.Unlock()
	return work()
}
