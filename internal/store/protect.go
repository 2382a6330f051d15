package store

import (
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
)

// Has reports whether the store has a sound copy of an object. After a yes, the
// leases now open keep it as if it had just been put.
func (rc *refCounter) Has(id object.ID) (bool, error) { return rc.has(id, false) }

// Whole is Has for a node and everything beneath it: it reports whether the node
// is sealed. The zero ID, an empty tree, is whole.
func (rc *refCounter) Whole(node object.ID) (bool, error) {
	if node.IsZero() {
		return true, nil
	}
	return rc.has(node, true)
}

func (rc *refCounter) has(id object.ID, sealed bool) (bool, error) {
	if err := rc.gate.beginChange(); err != nil {
		return false, err
	}
	defer rc.gate.endChange()
	if rc.reader.protectInBase(id, sealed) {
		return true, rc.checkpoints.checkpointIfDue()
	}
	found, err := rc.protect(id)
	return readable(found.Entry) && (found.Sealed || !sealed), err
}

// lookupAndProtect is protect for a caller that has not called beginChange.
func (rc *refCounter) lookupAndProtect(id object.ID) (index.Found, error) {
	if err := rc.gate.beginChange(); err != nil {
		return index.Found{}, err
	}
	defer rc.gate.endChange()
	return rc.protect(id)
}

// protect looks an object up and, if it exists, marks it as used in this epoch. The leases now
// open then keep it from being freed.
func (rc *refCounter) protect(id object.ID) (index.Found, error) {
	found, err := rc.index.Get(id)
	// An entry that already has this epoch needs no write: every open lease began in this epoch
	// or earlier.
	if err != nil {
		return found, err
	}
	if !found.Exists() || found.Seen == rc.entries.epoch.Load() {
		return found, nil
	}
	rc.entries.mu.Lock()
	found, err = rc.index.Refresh(found)
	changed := err == nil && found.Exists() && found.Seen != rc.entries.epoch.Load()
	if changed {
		seen := found.Entry
		seen.Seen = rc.entries.epoch.Load()
		rc.entries.set(found.Item, seen)
	}
	rc.entries.mu.Unlock()
	if changed && !found.Damaged {
		err = rc.checkpoints.checkpointIfDue()
	}
	return found, err
}
