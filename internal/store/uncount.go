package store

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/index"
)

// When a file is withdrawn, the nodes that were sealed earlier still count its content. A count
// that is too high is safe, so writers carry on. The collector then takes a census: it reads every
// sealed node, and sets the counts of just those objects to the number of nodes that need them.
//
// Nothing is freed during a census, so the sealed nodes only grow in number, and each new one
// reports itself.

// A census finds the sealed nodes that count some objects. It is under [Store.mu].
type census struct {
	files   map[object.ID]int                // the withdrawals that it is for, from [Store.overcounted]
	parents map[object.ID]map[object.ID]bool // by object, the nodes that count it
	asNode  map[object.ID]bool               // the objects that any of those needs sealed
	// grew says that more objects or carriers have come to light, so the nodes must be read again.
	grew bool
}

func (c *census) add(id object.ID) {
	if c.parents[id] == nil {
		c.parents[id] = map[object.ID]bool{}
		c.grew = true
	}
}

// observe takes note of a sealed node. The caller holds mu.
func (s *Store) observe(id object.ID, node *manifest.Node) {
	withdrawn := s.withdrawals()
	c := s.census
	if c == nil && len(withdrawn) == 0 {
		return
	}
	for ref := range node.Refs() {
		if withdrawn.covers(ref) {
			if c != nil && c.files[ref.File] > 0 {
				c.add(ref.ID) // an order need not name every chunk list
			}
			continue
		}
		w, ordered := withdrawn[ref.File]
		if carries := (ordered && !w.Lifted) || (ref.Node && s.carriers[ref.ID]); carries && !s.carriers[id] {
			s.carriers[id] = true
			s.remnants.invalidate()
			if c != nil {
				c.grew = true
			}
		}
		if c != nil && c.parents[ref.ID] != nil {
			c.parents[ref.ID][id] = true
			c.asNode[ref.ID] = c.asNode[ref.ID] || ref.Node
		}
	}
}

// concernsCensus reports whether observe may have anything to note of a node.
func (s *Store) concernsCensus(node *manifest.Node) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	withdrawn := s.withdrawals()
	for ref := range node.Refs() {
		if _, ordered := withdrawn[ref.File]; ordered || s.carriers[ref.ID] || s.census.parents[ref.ID] != nil {
			return true
		}
	}
	return false
}

// applyWithdrawals takes a census if any file has been withdrawn since the last, and then shreds
// what it lets go. The collector must be kept out.
func (s *Store) applyWithdrawals(ctx context.Context) error {
	if err := errors.Join(s.checkUncensused(ctx), s.censusIfNeeded(ctx)); err != nil {
		return err
	}
	s.mu.Lock()
	begun := slices.Contains(slices.Collect(maps.Values(s.erasure.files)), false)
	s.mu.Unlock()
	if begun {
		_ = s.shredWithdrawn(ctx) // before the collector can free the chunk lists; Erase tries again, and reports
	}
	return nil
}

func (s *Store) censusIfNeeded(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &census{files: maps.Clone(s.overcounted), parents: map[object.ID]map[object.ID]bool{}, asNode: map[object.ID]bool{}}
	for file := range c.files {
		for _, ref := range s.withdrawals()[file].content(file) {
			c.add(ref.ID)
		}
	}
	s.census = c
	defer func() { s.census = nil }()
	for c.grew {
		c.grew = false
		s.mu.Unlock()
		err := s.eachSealed(ctx, s.concernsCensus, func(item index.Item) error { return s.observeStored(ctx, item) })
		s.mu.Lock()
		if err != nil {
			return err
		}
	}
	for id, parents := range c.parents {
		found, err := s.index.Get(id)
		if err != nil {
			return err
		}
		e := found.Entry
		e.Refs = uint32(len(parents))
		if s.counted.has(id) {
			e.Refs++
		}
		if e.Refs > 0 && (!e.Exists() || (c.asNode[id] && !e.Sealed)) {
			s.noteUndercount() // release 0.4.0 has freed it from under a seal
		} else if e.Exists() {
			s.set(found.Item, e)
			s.garbage = append(s.garbage, id)
		}
	}
	s.remnants.invalidate()
	for file, changes := range c.files {
		if s.overcounted[file] == changes {
			delete(s.overcounted, file)
		}
		if _, withdrawn := s.withdrawals()[file]; withdrawn {
			s.erasure.begin(file)
		}
	}
	return nil
}

// observeStored reads a node for the census. One that is damaged may be beyond repair, so it is
// taken to count none of the objects, and checked if it ever comes back.
func (s *Store) observeStored(ctx context.Context, item index.Item) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	node, err := s.storedNode(ctx, item.ID)
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case err == nil:
		s.observe(item.ID, node)
	case errors.Is(err, fail.ErrCorrupt) && !s.index.Damaged():
		s.uncensused[item.ID] = true
	default:
		return err
	}
	return nil
}

// checkUncensused calls for a recount if a node that a census couldn't read has been repaired,
// and needs the content of a withdrawn file.
func (s *Store) checkUncensused(ctx context.Context) error {
	s.mu.Lock()
	nodes := maps.Clone(s.uncensused)
	s.mu.Unlock()
	for id := range nodes {
		found, err := s.index.Get(id)
		if err != nil {
			return err
		}
		if found.Damaged {
			continue
		}
		children, err := s.storedChildren(ctx, id)
		if err != nil {
			return err
		}
		content := s.withdrawals().contents()
		s.mu.Lock()
		for _, c := range children {
			if _, named := content[c.ID]; named {
				s.noteUndercount()
			}
		}
		delete(s.uncensused, id)
		s.mu.Unlock()
	}
	return nil
}
