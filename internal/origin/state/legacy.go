package state

import (
	"cmp"
	"slices"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
)

// This file is only for what earlier releases have stored.

// beforeCheckpoints is the Restart for an upgraded origin. Its recoveries may have lost ids.
func (s *State) beforeCheckpoints() Restart {
	return Restart{IDsFrom: s.chain.Latest().Epoch() * trust.EpochSize}
}

// addDisplacedIDs gives an upgraded origin's checkpoint the ids that release 0.6.0 had left out.
func (s *State) addDisplacedIDs(draft *checkpoint.Draft) error {
	last, err := s.checkpoint.Contents()
	if err != nil {
		return err
	}
	listed := map[string]bool{}
	for _, id := range last.IDs {
		listed[id.Key()] = true
	}
	old := slices.Clone(s.Requests.Spent)
	for _, id := range s.Requests.idsSince(0) {
		if !listed[id.Key()] {
			old.Add(id.Key(), id.Doubtful)
		}
	}
	draft.AddOldIDs(old)
	draft.HasIDsFrom(s.beforeCheckpoints().IDsFrom)
	return nil
}

// addMissed takes the pending acts that this node missed while it ran release 0.3.0.
func (r *Record) addMissed(acts []Entry) {
	for _, act := range acts {
		at, known := slices.BinarySearchFunc(r.Pending, act.Index, func(e Entry, index uint64) int { return cmp.Compare(e.Index, index) })
		if !known && r.Segments == 0 {
			r.Pending = slices.Insert(r.Pending, at, act)
		}
	}
}
