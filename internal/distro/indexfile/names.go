package indexfile

import (
	"hash/maphash"
	"slices"
	"strings"
)

// A Name is the hash of one step of a path. A file's and a folder's differ, even if they are spelled alike.
type Name uint64

var seed = maphash.MakeSeed()

// FileName returns the Name of a path's last step.
func FileName(path string) Name {
	return Name(maphash.String(seed, path[strings.LastIndexByte(path, '/')+1:]))
}

// FolderName is FileName for a step that paths go through.
func FolderName(path string) Name { return ^FileName(path) }

// Names is a sorted set.
type Names []Name

// NewNames sorts its argument in place.
func NewNames(names []Name) Names {
	slices.Sort(names)
	return slices.Compact(names)
}

// Has reports whether a name is in the set.
func (s Names) Has(name Name) bool {
	_, found := slices.BinarySearch(s, name)
	return found
}

// Intersects takes time in proportion to the smaller set.
func (s Names) Intersects(other Names) bool {
	if len(s) > len(other) {
		s, other = other, s
	}
	return slices.ContainsFunc(s, other.Has)
}

// HasStepOf reports whether the set has the file, or any of the folders, of a path.
func (s Names) HasStepOf(path string) bool {
	for {
		folder, rest, more := strings.Cut(path, "/")
		if !more {
			return s.Has(FileName(path))
		}
		if s.Has(FolderName(folder)) {
			return true
		}
		path = rest
	}
}
