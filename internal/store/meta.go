package store

import "bytes"

const metaPrefix = "meta/"

// Meta returns what SetMeta last stored under a key, or nil and no error.
func (s *Store) Meta(key string) ([]byte, error) {
	if s.closed.Load() {
		return nil, ErrClosed
	}
	return bytes.Clone(s.catalog.Get(metaPrefix + key)), nil
}

// SetMeta durably stores a small value for the store's owner. An empty value
// deletes the key. All values are kept in memory.
func (s *Store) SetMeta(key string, value []byte) error {
	return s.change(func() error { return s.writeCatalog(s.catalog.Set, metaPrefix+key, value) })
}

// SetMetaLazily is SetMeta, but durable only with the next SetMeta, SyncMeta or Commit.
func (s *Store) SetMetaLazily(key string, value []byte) error {
	return s.change(func() error { return s.writeCatalog(s.catalog.SetLazily, metaPrefix+key, value) })
}

// SyncMeta makes all that SetMetaLazily stored durable. It costs nothing if that is so.
func (s *Store) SyncMeta() error {
	return s.change(func() error { return wrapStep("write the catalog", s.withReserve(s.catalog.Sync)) })
}
