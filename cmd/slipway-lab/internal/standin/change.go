package standin

import (
	"fmt"
	"slices"
)

// Kind is a kind of change. It serves as a command-line flag.
type Kind string

// Every kind also rewrites the serial and a few lines of the index.
const (
	Small   Kind = "small"   // three packages: about 40 paths and up to 1 MB
	Routine Kind = "routine" // 10 MB of incompressible bytes that replace older ones
	Large   Kind = "large"   // 1 GB of them
)

// Storm adds one small file beside the stand-in tree, and leaves its state as it was.
const Storm Kind = "storm"

var kinds = []Kind{Small, Routine, Large}

const packagesPerChange = 3

// Set parses a kind.
func (k *Kind) Set(text string) error {
	if !slices.Contains(kinds, Kind(text)) {
		return fmt.Errorf("%q is not a kind of change: use small, routine or large", text)
	}
	*k = Kind(text)
	return nil
}

func (k Kind) String() string { return string(k) }

// Type names the flag's argument in help.
func (Kind) Type() string { return "kind" }

// Change is the step from one state to the next. It deletes nothing.
type Change struct {
	Kind  Kind
	After State
	// Payload is the changed files apart from the index and the serial.
	Payload []File
}

// Next returns the next change of a kind.
func (s State) Next(kind Kind) Change {
	var payload []File
	switch kind {
	case Routine:
		s.Routine++
		payload = []File{s.Tree().catalog()}
	case Large:
		s.Large++
		payload = s.Tree().images()
	case Small:
		s.Small++
		t := s.Tree()
		for _, p := range t.touched(Small, s.Small) {
			payload = append(payload, t.packageFiles(p)[:archiveSlot+1]...)
			if p < t.flat {
				payload = append(payload, t.info(p))
			}
		}
	}
	return Change{kind, s, payload}
}

// Since returns the last change of each kind that the tree has had since an earlier one.
func (s State) Since(earlier State) (changes []Change) {
	for _, kind := range kinds {
		count := *s.count(kind)
		if count > 0 && count != *earlier.count(kind) {
			before := s
			*before.count(kind)--
			changes = append(changes, before.Next(kind))
		}
	}
	if added := s.Released - earlier.Released; added > 0 {
		s.Released = earlier.Released
		changes = append(changes, s.NextRelease(added))
	}
	return changes
}

// count returns the field that counts the changes of a kind.
func (s *State) count(kind Kind) *int {
	return map[Kind]*int{Small: &s.Small, Routine: &s.Routine, Large: &s.Large}[kind]
}

// Files returns every file that the change writes, with the serial last.
func (c Change) Files() []File {
	t := c.After.Tree()
	return append(slices.Clone(c.Payload), t.Index(), t.Serial())
}

// Size returns the bytes in the payload.
func (c Change) Size() (size int64) {
	for _, f := range c.Payload {
		size += f.Size
	}
	return size
}

// touched returns the packages whose index lines the nth change of a kind edits.
func (t *Tree) touched(kind Kind, n int) (packages []int) {
	for r := t.stream('z', int(kind[0]), n); len(packages) < packagesPerChange; {
		if p := t.zipf(r.uniform(), t.packages); !slices.Contains(packages, p) {
			packages = append(packages, p)
		}
	}
	return packages
}
