package state

import (
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// maxOpenNames is how many names may be marked as no embargo.
const maxOpenNames = 10_000

// An OpenName marks the stages that have a name as no embargo.
type OpenName struct {
	Name string `json:"name"`
	// Once has the mark end when the stage of that name next does.
	Once bool `json:"once,omitempty"`
}

// IsOpenName reports whether a name is marked as no embargo.
func (all Stages) IsOpenName(name string) bool {
	return slices.ContainsFunc(all.OpenNames, func(o OpenName) bool { return o.Name == name })
}

func (s *State) openStage(by credential.Identity, mark OpenName) error {
	if err := s.RequireVersion8(); err != nil {
		return err
	}
	if _, err := s.Authorize(by, control.MayRunStages); err != nil {
		return err
	}
	if slices.Contains(s.Staged.OpenNames, OpenName{Name: mark.Name}) {
		return nil
	}
	names := s.Staged.withoutOnce(mark.Name)
	if len(names) >= maxOpenNames {
		unused := slices.IndexFunc(names, func(o OpenName) bool {
			_, inUse := s.Staged.search(o.Name)
			return o.Once && !inUse
		})
		if unused < 0 {
			return fail.As(fail.ErrUsage, "the origin has %d open stage names, which is the limit; use one of them", len(names))
		}
		names = slices.Delete(names, unused, unused+1)
	}
	s.Staged.OpenNames = slices.Concat(names, []OpenName{mark})
	s.unsigned.stages = true
	return nil
}

// withoutOnce returns a copy of the marks, less any that is only for one stage of that name.
func (all Stages) withoutOnce(name string) []OpenName {
	return slices.DeleteFunc(slices.Clone(all.OpenNames), func(o OpenName) bool { return o == OpenName{name, true} })
}
