package state

import (
	"fmt"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/manifest"
)

// ChangeDigest stands for a path and what a change leaves there.
func ChangeDigest(c manifest.Change) string {
	return digest("", "change", fmt.Sprintf("%q %v %v %v %q", c.Path, c.New.Kind, c.New.Exec, c.New.Sum, c.New.Target))
}

// NewestDigests returns, in sorted order, as many of the last distinct digests as the state remembers requests.
func NewestDigests(digests []string) []string {
	kept := map[string]bool{}
	for _, digest := range slices.Backward(digests) {
		if len(kept) == MaxRequests {
			break
		}
		kept[digest] = true
	}
	return slices.Sorted(maps.Keys(kept))
}

func (s *State) noteUndone(digests []string) {
	s.Undone = NewestDigests(slices.Concat(s.Undone, digests))
}

// WasUndone reports whether a recovery found the change made by a request whose name it lost.
// The caller has found that the head no longer shows it.
func (s *State) WasUndone(c manifest.Change) bool {
	if len(s.Undone) == 0 || c.New.Kind == manifest.Dir { // other jobs make the same folders
		return false
	}
	_, found := slices.BinarySearch(s.Undone, ChangeDigest(c))
	return found
}
