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
	// Inexact says that nobody had the tree which they followed, so that some deletions and reverts may be missing. It needs [Version9].
	Inexact bool `json:"inexact,omitempty"`
	// LandedIn, unless 0, is the version that landed the whole stage. It needs [Version9].
	LandedIn uint64 `json:"landed_in,omitempty"`
}

// IsOpen reports whether a return's stage has yet to land or be dropped.
func (r Return) IsOpen(stages Stages) bool { return len(stages.Find(r.Stage).Revisions) > 0 }

// IsReturned reports whether a stage is a return's.
func (s *State) IsReturned(name string) bool {
	return slices.ContainsFunc(s.Returns, func(r Return) bool { return r.Stage == name })
}

// noteReturnLanded follows a landing that the head has just made, before its revisions end.
func (s *State) noteReturnLanded(l Landing) {
	stage := s.Staged.Find(l.Name)
	at := slices.IndexFunc(s.Returns, func(r Return) bool { return r.Stage == l.Name && r.LandedIn == 0 })
	if at >= 0 && s.AtVersion9() && l.Count == len(stage.Revisions) && stage.Revisions[0].Number == stage.Opened {
		s.Returns = slices.Clone(s.Returns)
		s.Returns[at].LandedIn = s.Head().Version
	}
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
	back := *g.Return
	back.Inexact = back.Inexact && s.AtVersion9()
	s.Returns = slices.Concat(s.Returns[max(0, len(s.Returns)+1-maxReturns):], []Return{back})
	if !g.To.Tree.IsZero() {
		stage := s.Staged.Find(g.Stage)
		stage.Suspended, stage.Spreading = true, false
		s.setStage(stage)
		s.Staged.markOpen(stage.Name, true)
	}
}
