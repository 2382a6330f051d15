package state

import (
	"slices"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
)

// A stage that a recovery keeps may have been dropped, landed or reverted in what the recovery missed. Only a
// checkpoint of a retired key tells of that, so it ends no revision: it makes their changes conflict when they land.

// maxLostEndings is two checkpoints' worth.
const maxLostEndings = 2 * checkpoint.Recent

// LateEnds are the endings and reverts of such a checkpoint.
type LateEnds struct {
	Endings  []checkpoint.Ending   `json:"endings,omitempty"`
	Reverted []checkpoint.Reverted `json:"reverted,omitempty"`
}

// LateEnds returns the commands that take in those which this history lacks.
func (s *State) LateEnds(found LateEnds) (commands []Command) {
	own, err := s.checkpoint.Contents()
	if err != nil || !s.AtVersion9() {
		return nil
	}
	if endings := s.mayMatter(without(found.Endings, own.Endings, s.Staged.LostEndings)); len(endings) > 0 {
		commands = append(commands, Command{LateEnds: &LateEnds{Endings: endings}})
	}
	wasPushedOut := func(r checkpoint.Reverted) bool {
		return len(own.Reverted) == checkpoint.Recent && r.Version <= own.Reverted[0].Version
	}
	if reverted := slices.DeleteFunc(without(found.Reverted, own.Reverted), wasPushedOut); len(reverted) > 0 {
		commands = append(commands, Command{LateEnds: &LateEnds{Reverted: reverted}})
	}
	return commands
}

// mayMatter leaves out the endings that this history has had too, and forgotten. Mirrors show an old checkpoint for good.
func (s *State) mayMatter(endings []checkpoint.Ending) []checkpoint.Ending {
	if len(endings) == 0 {
		return nil
	}
	staged := map[checkpoint.RevisionHash]bool{}
	for _, stage := range s.Staged.Open {
		if stage.Precedes(s.Head().Version) {
			for _, r := range stage.Revisions {
				staged[r.Hash()] = true
			}
		}
	}
	return slices.DeleteFunc(endings, func(e checkpoint.Ending) bool {
		return !staged[e.Revision] && e.Version+1 < s.checkpoint.Recovery(trust.Epoch(e.Version)+1).LacksFrom
	})
}

func (s *State) takeLateEnds(late LateEnds) {
	s.Staged.AddLostEndings(late.Endings)
	s.unsigned.reverted = without(late.Reverted, s.checkpoint.Reverted())
}

// AddLostEndings adds to [Stages.LostEndings].
func (all *Stages) AddLostEndings(endings []checkpoint.Ending) {
	merged := slices.Concat(all.LostEndings, without(endings, all.LostEndings))
	all.LostEndings = merged[max(0, len(merged)-maxLostEndings):]
}

// without returns the items that are in none of the other lists.
func without[T comparable](items []T, others ...[]T) []T {
	known := map[T]bool{}
	for _, item := range slices.Concat(others...) {
		known[item] = true
	}
	return slices.DeleteFunc(slices.Clone(items), func(item T) bool { return known[item] })
}
