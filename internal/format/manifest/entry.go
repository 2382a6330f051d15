// Package manifest describes a file tree as a Merkle graph of small nodes.
//
// Each directory is a search tree of its entries, and each large file a tree of
// its chunks. Nodes are cut by content, so a tree's encoding depends only on
// what it holds and not on the edits that led there: equal trees have equal
// IDs, one change rewrites one node a level, and a diff skips what is shared.
//
// The package does no I/O of its own; nodes come from a [Loader].
package manifest

import (
	"errors"
	"fmt"
	"strings"

	"github.com/harborline/slipway/internal/format/object"
)

// MaxFileSize is the size of the largest file.
const MaxFileSize = 1 << 40

// Kind is what a path holds.
type Kind uint8

// The kinds. Absent appears only in a [Change].
const (
	Absent Kind = iota
	File
	Symlink
	Dir
)

func (k Kind) String() string { return [...]string{"absent", "file", "symlink", "dir"}[k] }

// Entry is one name in a directory.
type Entry struct {
	Name string
	Kind Kind
	Exec bool
	// Stamp is the Unix time of the version that last changed the entry or,
	// for a directory, anything beneath it.
	Stamp int64
	// Size is a file's length, or the total of the files beneath a directory.
	Size uint64
	// Count is the number of entries beneath a directory, at any depth.
	Count uint64
	// Sum is the SHA-256 of a whole file.
	Sum object.ID
	// Tree is a directory's top node, zero when it is empty; or a file's chunk
	// list, zero when the file is empty or is the single object Sum.
	Tree   object.ID
	Target string // of a symlink
}

// StampOf returns the stamp nearest to a Unix time. Zero is no stamp at all.
func StampOf(unix int64) int64 { return max(unix, 1) }

// Item is an entry with its path from the root.
type Item struct {
	Path string
	Entry
}

// Same reports whether two entries are of one kind and content. It looks
// neither at names and stamps nor inside directories.
func (e Entry) Same(other Entry) bool {
	return e.Kind == other.Kind && e.Exec == other.Exec && e.Sum == other.Sum && e.Target == other.Target
}

// subtree is the node that holds the entry's children, zero if it has none.
func (e Entry) subtree() object.ID {
	if e.Kind != Dir {
		return object.ID{}
	}
	return e.Tree
}

var emptySum = object.Sum(nil)

// checkContent refuses a file or symlink that could not be stored or read back.
func (e Entry) checkContent() error {
	switch {
	case e.Exec && e.Kind != File:
		return errors.New("only a file can be executable")
	case e.Kind == File && e.Size > MaxFileSize:
		return fmt.Errorf("a file of %d bytes is over the limit of 1 TiB", e.Size)
	case e.Kind == File && e.Size > object.MaxSize && e.Tree.IsZero():
		return fmt.Errorf("a file of %d bytes needs a chunk list", e.Size)
	case e.Kind == File && e.Size == 0 && (e.Sum != emptySum || !e.Tree.IsZero()):
		return errors.New("an empty file claims content")
	case e.Kind == Symlink && (e.Target == "" || len(e.Target) > MaxPath || strings.Contains(e.Target, "\x00")):
		return fmt.Errorf("a symlink's target must be 1 to %d bytes with no NUL", MaxPath)
	}
	return nil
}
