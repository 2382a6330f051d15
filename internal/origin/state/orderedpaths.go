package state

import (
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/control"
)

// An OrderedPath is where the admin found a file that it took down. An order doesn't say, since it is public.
type OrderedPath struct {
	Path control.Path `json:"path"` // empty if the audit log doesn't say either
	File object.ID    `json:"sha256"`
}

func (s *State) noteOrderedPath(t Takedown) {
	if noted := (OrderedPath{t.Path, t.Order.File}); s.AtVersion9() && t.Path != "" && !slices.Contains(s.OrderedPaths, noted) {
		s.OrderedPaths = append(s.OrderedPaths, noted)
	}
}

func (s *State) noteOrderedPaths(found []OrderedPath) {
	s.OrderedPaths = append(s.OrderedPaths, without(found, s.OrderedPaths)...)
}

// OrdersWithoutPaths returns the files of the orders in force whose paths have yet to be sought, from [Version9] on.
func (s *State) OrdersWithoutPaths() map[object.ID]bool {
	files := map[object.ID]bool{}
	for _, order := range s.takedowns.Orders {
		if !order.Lifted && s.AtVersion9() {
			files[order.File] = true
		}
	}
	for _, noted := range s.OrderedPaths {
		delete(files, noted.File)
	}
	return files
}

// FileTakenDown returns the SHA-256 that an act has taken down, or zero.
func FileTakenDown(act control.Act) (file object.ID) {
	if act.Action == control.TookDown {
		file, _ = object.ParseID(act.Subject[strings.LastIndexByte(act.Subject, ' ')+1:]) // see orderSubject
	}
	return file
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
