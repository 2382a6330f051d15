package state

import (
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// maxOpenNames is how many names may be marked as no embargo.
const maxOpenNames = 10_000

// An OpenName marks the stages that have a name as no embargo, or with Close takes that mark off.
type OpenName struct {
	Name  string `json:"name"`
	Close bool   `json:"close,omitempty"`
	// Seen is as in [control.StageMark]. It counts from [Version9].
	Seen *uint64 `json:"seen,omitempty"`
}

// IsOpenName reports whether a name is marked as no embargo.
func (all Stages) IsOpenName(name string) bool {
	_, open := slices.BinarySearch(all.OpenNames, name)
	return open
}

func (s *State) openStage(by credential.Identity, mark OpenName) error {
	if err := s.RequireVersion8(); err != nil {
		return err
	}
	if _, err := s.Authorize(by, control.MayRunStages); err != nil {
		return err
	}
	changes := s.Staged.IsOpenName(mark.Name) == mark.Close
	if changes && s.AtVersion9() && mark.Seen != nil && *mark.Seen != s.StageMarks {
		return fail.As(control.ErrHeadMoved, "another command has opened or closed a stage's name meanwhile")
	}
	if count := len(s.Staged.OpenNames); changes && !mark.Close && count >= maxOpenNames {
		return fail.As(fail.ErrUsage, "the origin has %d open stage names, which is the limit; use one of them, or close one", count)
	}
	if s.AtVersion9() { // even if it changes nothing, since an earlier command may yet arrive
		s.StageMarks++
	}
	if !changes {
		return nil
	}
	s.Staged.markOpen(mark.Name, !mark.Close)
	s.unsigned.stages = true
	return nil
}

func (all *Stages) markOpen(name string, open bool) {
	names := slices.Clone(all.OpenNames) // which copies of the stages share
	switch at, found := slices.BinarySearch(names, name); {
	case open && !found:
		all.OpenNames = slices.Insert(names, at, name)
	case found && !open:
		all.OpenNames = slices.Delete(names, at, at+1)
	}
}

func (mark OpenName) action() control.Action {
	if mark.Close {
		return control.ClosedAStage
	}
	return control.OpenedAStage
}
