package mirror

import (
	"encoding/json"
	"fmt"

	"github.com/harborline/slipway/internal/store"
)

// A mirror's keys in the store's metadata. Each value is JSON, in the format
// whose version ends the key.
const (
	ownerKey     = "mirror/repository/1"
	placementKey = "mirror/placement/1"
	retentionKey = "mirror/retention/1"
	keepAllKey   = "mirror/spared/1"
	targetKey    = "mirror/target/1"
	witnessesKey = "mirror/witnesses/1"
)

// loadMeta fills value from the store, or leaves it alone if nothing is saved.
func loadMeta(s *store.Store, key string, value any) error {
	saved, err := s.Meta(key)
	if err == nil && len(saved) == 0 {
		return nil
	}
	if err == nil {
		err = json.Unmarshal(saved, value)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", key, err)
	}
	return nil
}

func saveMeta(s *store.Store, key string, value any) error {
	encoded, err := json.Marshal(value)
	if err == nil {
		err = s.SetMeta(key, encoded)
	}
	if err != nil {
		return fmt.Errorf("save %s: %w", key, err)
	}
	return nil
}
