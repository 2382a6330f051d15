package state

import (
	"cmp"
	"slices"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

const (
	// maxReturns is how many of the latest returns are remembered.
	maxReturns = 1000
	// ReturnedPrefix begins the name of a stage of returned versions.
	ReturnedPrefix = "returned-"
)

// A LeftNode is an origin node of a cluster that a recovery replaced.
type LeftNode struct {
	Address string `json:"address"`
	// Heard says that the recovery had its log, and stopped it.
	Heard bool `json:"heard,omitempty"`
}

// A Return says that versions or staged revisions which a recovery lacked have come back as a stage.
type Return struct {
	Stage string `json:"stage"`
	// Version and Tree are those of the last. For revisions there is no version, and Tree is that of their stage.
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
	return slices.ContainsFunc(s.Returns, func(r Return) bool { return r.Stage == name && r.Version != 0 })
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

func (s *State) rememberReturn(back Return) {
	back.Inexact = back.Inexact && s.AtVersion9()
	s.Returns = slices.Concat(s.Returns[max(0, len(s.Returns)+1-maxReturns):], []Return{back})
}

// noteReturn remembers one of versions. Its stage, if it has one, is suspended, and is no embargo, since they were public.
func (s *State) noteReturn(g Staging) {
	s.rememberReturn(*g.Return)
	if !g.To.Tree.IsZero() {
		stage := s.Staged.Find(g.Stage)
		stage.Suspended, stage.Spreading = true, false
		s.setStage(stage)
		s.Staged.markOpen(stage.Name, true)
	}
}

// Lacking returns an old node's stages with only the revisions that are neither staged here nor known to have ended.
// It leaves out a stage that has none, or that has come back before.
func (s *State) Lacking(theirs []Stage) (lacked []Stage, _ error) {
	theirs = slices.DeleteFunc(slices.Clone(theirs), func(stage Stage) bool {
		return slices.ContainsFunc(s.Returns, func(r Return) bool { return r.Version == 0 && r.Tree == stage.Tree })
	})
	if len(theirs) == 0 {
		return nil, nil
	}
	contents, err := s.checkpoint.Contents()
	landed := map[checkpoint.RevisionHash]bool{} // false for one that was dropped, or is still staged
	for _, e := range contents.Endings {
		landed[e.Revision] = !e.Dropped
	}
	for _, stage := range s.Staged.Open {
		for _, r := range stage.Revisions {
			landed[r.Hash()] = false
		}
	}
	for _, stage := range theirs {
		stage.Revisions = slices.DeleteFunc(slices.Clone(stage.Revisions), func(r Revision) bool {
			hasLanded, known := landed[r.Hash()]
			if known && !hasLanded {
				stage.ValidFrom = stage.Last + 1
			}
			return known
		})
		if len(stage.Revisions) > 0 {
			lacked = append(lacked, stage)
		}
	}
	return lacked, err
}

// HomeFor returns the stage that is to take some revisions of an old node's. That is the one which has others of
// them. Or else it is an empty one, with a name like theirs.
func (all Stages) HomeFor(lacked, theirs Stage) (Stage, error) {
	siblings := map[checkpoint.RevisionHash]bool{}
	for _, r := range theirs.Revisions {
		siblings[r.Hash()] = true
	}
	for _, stage := range all.Open {
		clashes := func(r Revision) bool {
			_, taken := all.revision(control.StageRevision{Name: stage.Name, Revision: r.Number})
			return taken || r.Number > stage.Last
		}
		if slices.ContainsFunc(stage.Revisions, func(r Revision) bool { return siblings[r.Hash()] }) && !slices.ContainsFunc(lacked.Revisions, clashes) {
			return stage, all.CheckSpareRoom(stage.Name, len(lacked.Revisions))
		}
	}
	_, name, err := all.Restore(lacked)
	return all.Find(name), err
}

// takeBackStage adds [Staging.Restored]. The stage of its old name is suspended too, since that may lack those revisions.
func (s *State) takeBackStage(g Staging) error {
	stage := *g.Restored
	if err := s.Staged.CheckSpareRoom(g.Stage, len(stage.Revisions)); err != nil {
		return err
	}
	if rest := s.Staged.Find(stage.Name); len(rest.Revisions) > 0 {
		rest.Suspended, rest.Spreading = true, false
		s.setStage(rest)
	}
	if home := s.Staged.Find(g.Stage); len(home.Revisions) > 0 {
		stage.Revisions = slices.Concat(home.Revisions, stage.Revisions)
		slices.SortFunc(stage.Revisions, func(a, b Revision) int { return cmp.Compare(a.Number, b.Number) })
		stage.Opened, stage.ValidFrom = min(stage.Opened, home.Opened), g.Last+1
	}
	s.Staged.markOpen(g.Stage, stage.WasPublic && s.Staged.IsOpenName(stage.Name))
	stage.Name, stage.Last, stage.StageTrees = g.Stage, g.Last+1, g.To
	stage.Suspended, stage.Spreading, stage.WasPublic = true, false, false
	s.setStage(stage)
	s.restoreStagedNames()
	s.rememberReturn(*g.Return)
	return nil
}
