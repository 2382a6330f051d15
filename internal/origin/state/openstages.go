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
	names := s.Staged.OpenNames // which copies of the stages share
	at, open := slices.BinarySearch(names, mark.Name)
	switch {
	case open != mark.Close:
		return nil
	case mark.Close:
		s.Staged.OpenNames = slices.Concat(names[:at], names[at+1:])
	case len(names) >= maxOpenNames:
		return fail.As(fail.ErrUsage, "the origin has %d open stage names, which is the limit; use one of them, or close one", len(names))
	default:
		s.Staged.OpenNames = slices.Concat(names[:at], []string{mark.Name}, names[at:])
	}
	s.unsigned.stages = true
	return nil
}

func (mark OpenName) action() control.Action {
	if mark.Close {
		return control.ClosedAStage
	}
	return control.OpenedAStage
}
