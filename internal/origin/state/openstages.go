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
	if s.Staged.IsOpenName(mark.Name) != mark.Close {
		return nil
	}
	if count := len(s.Staged.OpenNames); !mark.Close && count >= maxOpenNames {
		return fail.As(fail.ErrUsage, "the origin has %d open stage names, which is the limit; use one of them, or close one", count)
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
