package store

import "github.com/harborline/slipway/internal/object"

// Needed reports whether a sealed node counts an object. An entry that has been taken down doesn't.
func (s *Store) Needed(id object.ID) bool {
	found, err := s.index.Get(id)
	return err == nil && found.Refs > 0
}

// Holds is [Store.Has] for a reader: it waits for nothing, and keeps nothing.
func (s *Store) Holds(id object.ID) bool {
	found, err := s.index.Locate(id)
	return err == nil && readable(found.Entry)
}

// Sealed is [Store.Whole] for a reader: it waits for nothing, and keeps nothing.
func (s *Store) Sealed(node object.ID) bool {
	found, err := s.index.Locate(node)
	return err == nil && found.Sealed
}
