package state

import (
	"slices"

	"github.com/harborline/slipway/internal/format/object"
)

// maxReturns is how many of the latest returns are remembered.
const maxReturns = 1000

// A LeftNode is an origin node of a cluster that a recovery replaced.
type LeftNode struct {
	Address string `json:"address"`
	// Heard says that the recovery had its log, and stopped it.
	Heard bool `json:"heard,omitempty"`
}

// A Return says that versions which a recovery lacked have come back as a stage.
type Return struct {
	Stage string `json:"stage"`
	// Version and Tree are those of the last.
	Version uint64    `json:"version"`
	Tree    object.ID `json:"tree,omitzero"`
	// Committed is the last of them that is known to have been committed, and LeftOut counts the files and folders that were damaged.
	Committed uint64 `json:"committed,omitempty"`
	LeftOut   int    `json:"left_out,omitempty"`
}

// noteLeftBehind adds nodes, each in place of any at its address.
func (s *State) noteLeftBehind(nodes []LeftNode) {
	kept := slices.DeleteFunc(slices.Clone(s.LeftBehind), func(known LeftNode) bool {
		return slices.ContainsFunc(nodes, func(n LeftNode) bool { return n.Address == known.Address })
	})
	s.LeftBehind = append(kept, nodes...)
}

// noteReturn remembers a return. Its stage, if it has one, is suspended, and is no embargo, since its versions were public.
func (s *State) noteReturn(g Staging) {
	s.Returns = slices.Concat(s.Returns[max(0, len(s.Returns)+1-maxReturns):], []Return{*g.Return})
	if !g.To.Tree.IsZero() {
		stage := s.Staged.Find(g.Stage)
		stage.Suspended, stage.Spreading = true, false
		s.setStage(stage)
		s.Staged.markOpen(stage.Name, true)
	}
}
