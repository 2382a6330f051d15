package mirror

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
)

// owner is the repository that a mirror's store is tied to. Another's version
// numbers would mean other bytes at the same URLs.
type owner struct {
	Name    string `json:"name"`
	RootKey string `json:"root_key"`
}

// Owns reports whether a store is a mirror's.
func Owns(s *store.Store) (bool, error) {
	saved, err := s.Meta(ownerKey)
	return saved != nil, err
}

// checkOwner refuses a store that is tied to another repository, and reports whether it is tied to this one.
func (m *Mirror) checkOwner(repo config.Repo) (owned bool, err error) {
	var saved owner
	if err := loadMeta(m.store, ownerKey, &saved); err != nil {
		return false, err
	}
	if saved.RootKey == "" {
		return false, nil
	}
	if saved.RootKey != repo.RootKey {
		return false, fail.As(fail.ErrUsage, "%s holds a copy of another repository (%q, under a different root key): choose another --data folder", m.config.Data, saved.Name)
	}
	return true, nil
}

// refuseOriginsStore is for a store that no mirror owns. A mirror gives anyone any object, and an origin node's may be under embargo.
func (m *Mirror) refuseOriginsStore() error {
	_, noLog := os.Stat(filepath.Join(m.config.Data, "log"))
	isPrivate := func(r refs.Ref) bool { return r.Kind == refs.Stage || r.Kind == refs.Record }
	if (noLog == nil && m.store.Stats().Objects > 0) || slices.ContainsFunc(m.store.Refs(), isPrivate) {
		return fail.As(fail.ErrUsage, "%s is an origin node's folder, and may hold files under embargo: give the mirror an empty --data folder", m.config.Data)
	}
	return nil
}
