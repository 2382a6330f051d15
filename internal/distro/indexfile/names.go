package indexfile

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/harborline/slipway/internal/format/manifest"
)

// A Name is the hash of one step of a path. A file's and a folder's differ, even if they are spelled alike.
type Name uint64

const maxPath = manifest.MaxPath

// FileName returns the Name of a path's last step. It is the same in every process, so a match proves nothing.
func FileName(path string) Name {
	return Name(xxhash.Sum64String(path[strings.LastIndexByte(path, '/')+1:]))
}

// FolderName is FileName for a step that paths go through.
func FolderName(path string) Name { return ^FileName(path) }

// appendSteps leaves out the folders that another path has too.
func appendSteps(names []Name, path, other string) []Name {
	for start := 0; ; {
		length := strings.IndexByte(path[start:], '/')
		if length < 0 {
			return append(names, FileName(path[start:]))
		}
		if start += length + 1; !strings.HasPrefix(other, path[:start]) {
			names = append(names, FolderName(path[start-length-1:start-1]))
		}
	}
}

// Names is a sorted set.
type Names []Name

// NewNames may reuse its argument's memory. Hashes are spread evenly, so one pass by their top bits nearly sorts them.
func NewNames(names []Name) Names {
	const few, topBits = 1 << 12, 14
	if len(names) < few {
		slices.Sort(names)
		return slices.Compact(names)
	}
	next := make([]int, 1<<topBits+1) // the place for each bucket's next name
	for _, name := range names {
		next[name>>(64-topBits)+1]++
	}
	for i := 1; i < len(next); i++ {
		next[i] += next[i-1]
	}
	sorted := make([]Name, len(names))
	for _, name := range names {
		sorted[next[name>>(64-topBits)]] = name
		next[name>>(64-topBits)]++
	}
	start := 0
	for _, end := range next {
		slices.Sort(sorted[start:end])
		start = end
	}
	return slices.Compact(sorted)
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

// Union returns one of the two sets, if the other is empty.
func (s Names) Union(other Names) Names {
	switch {
	case len(other) == 0:
		return s
	case len(s) == 0:
		return other
	}
	return NewNames(slices.Concat(s, other))
}

// Without returns the same set if the other has none of its names.
func (s Names) Without(other Names) Names {
	if !s.Intersects(other) {
		return s
	}
	return slices.DeleteFunc(slices.Clone(s), other.Has)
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
