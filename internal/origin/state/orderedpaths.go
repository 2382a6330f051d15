package state

import (
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
)

// An OrderedPath is where the admin found a file that it took down. An order doesn't say, since it is public.
type OrderedPath struct {
	Path control.Path `json:"path"`
	File object.ID    `json:"sha256"`
}

func (s *State) noteOrderedPath(t Takedown) {
	if noted := (OrderedPath{t.Path, t.Order.File}); s.AtVersion9() && t.Path != "" && !slices.Contains(s.OrderedPaths, noted) {
		s.OrderedPaths = append(s.OrderedPaths, noted)
	}
}

// OrderFor returns one in force that was given for a path, from [Version9] on.
func (s *State) OrderFor(path control.Path) (_ trust.Order, found bool) {
	for _, noted := range s.OrderedPaths {
		if noted.Path != path {
			continue
		}
		if order, given := s.takedowns.Latest(noted.File); given && !order.Lifted {
			return order, true
		}
	}
	return trust.Order{}, false
}
