package state

import (
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/manifest"
)

// ChangeDigest stands for a path and what a change leaves there.
func ChangeDigest(c manifest.Change) string {
	return digest("", "change", fmt.Sprintf("%q %v %v %q", c.Path, c.New.Kind, c.New.Sum, c.New.Target))
}

// noteUndone remembers as many changes as requests.
func (s *State) noteUndone(digests []string) {
	all := slices.Concat(s.Undone, digests)
	s.Undone = slices.Clone(all[max(0, len(all)-MaxRequests):])
	slices.Sort(s.Undone)
}

// WasUndone reports whether a recovery found the change made and undone, by requests whose names it lost.
func (s *State) WasUndone(c manifest.Change) bool {
	if len(s.Undone) == 0 || c.New.Kind == manifest.Dir { // other jobs make the same folders
		return false
	}
	_, found := slices.BinarySearch(s.Undone, ChangeDigest(c))
	return found
}
