package mirror

import "github.com/harborline/slipway/internal/store"

// Owns reports whether a store is a mirror's.
func Owns(s *store.Store) (bool, error) {
	owner, err := s.Meta(ownerKey)
	return owner != nil, err
}
