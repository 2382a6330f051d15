package backup

import (
	"encoding/json"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/refs"
)

// unmirroredOf decodes an inventory's stages and record. A new backup has none.
func unmirroredOf(origin control.Inventory) (u state.Unmirrored, err error) {
	if len(origin.Unmirrored) > 0 {
		err = json.Unmarshal(origin.Unmirrored, &u)
	}
	return u, err
}

// standIns returns the last copy that a store has of each of the origin's stages, and of its
// record, whose present tree it lacks. The past states of the origin are the newest first.
func standIns(s *store.Store, present state.Unmirrored, past []state.Unmirrored) (earlier state.Unmirrored) {
	held := s.Refs(refs.Record, refs.Stage)
	has := func(kind refs.Kind, tree object.ID) bool { return slices.Contains(held, refs.Hashed(kind, tree)) }
	hasRecord := func(u state.Unmirrored) bool { return u.Record.Tree.IsZero() || has(refs.Record, u.Record.Tree) }
	if i := slices.IndexFunc(past, hasRecord); i >= 0 && !hasRecord(present) {
		earlier.Record = past[i].Record
	}
	for _, stage := range present.Stages.Open {
		hasStage := func(u state.Unmirrored) bool { return has(refs.Stage, u.Stages.Find(stage.Name).Tree) }
		if i := slices.IndexFunc(past, hasStage); i >= 0 && !hasStage(present) {
			earlier.Stages.Open = append(earlier.Stages.Open, past[i].Stages.Find(stage.Name))
		}
	}
	return earlier
}
