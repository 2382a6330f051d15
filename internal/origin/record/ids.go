package record

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store"
)

// idsFolder holds a volume's part of the index of ids. Each is a symlink, whose target is its outcome.
const idsFolder = "ids/"

// ErrVolumeLost means that an id may be in a closed volume that can't be read.
var ErrVolumeLost = errors.New("a damaged part of the audit log may have it")

// FindID returns the outcome that the index has under a [state.OldID.Key], or "".
func FindID(ctx context.Context, s *store.Store, record state.Record, key string) (outcome string, _ error) {
	found, err := manifest.Tree{Nodes: s.Nodes(), Root: record.Tree}.Find(ctx, idsFolder+key)
	if err != nil || found.Kind != manifest.Absent {
		return found.Target, err
	}
	var unread error
	for _, volume := range slices.Backward(record.Closed) {
		found, err := manifest.Tree{Nodes: s.Nodes(), Root: volume.Tree}.Find(ctx, idsFolder+key)
		switch {
		case IsDamage(err):
			unread = ErrVolumeLost
		case err != nil || found.Kind != manifest.Absent:
			return found.Target, err
		case volume.Pruned:
			unread = ErrVolumeLost
		}
	}
	return "", unread
}

// idChanges returns the changes that add ids to a volume, in tree order. The last with a key counts.
func idChanges(ids []state.OldID) (changes []manifest.Change) {
	outcomes := map[string]string{}
	for _, id := range ids {
		outcomes[id.Key] = id.Outcome
	}
	for _, key := range slices.Sorted(maps.Keys(outcomes)) {
		changes = append(changes, manifest.Change{Path: idsFolder + key, New: manifest.Entry{Kind: manifest.Symlink, Target: outcomes[key]}})
	}
	return changes
}
