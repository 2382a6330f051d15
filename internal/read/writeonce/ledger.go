package writeonce

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

const (
	// A checkpoint takes tombstones of files until it is filesSize large, and doubts about single paths until doubtsSize.
	// After that there is one doubt about the whole tree. So no deletion is refused for want of room.
	filesSize  = checkpoint.MaxSize / 4
	doubtsSize = checkpoint.MaxSize * 5 / 16
	// maxAtOnce keeps one version's tombstones, at 160 bytes of JSON each, well within a log entry.
	maxAtOnce = 10_000
)

// A RewriteError is a change that gives a write-once path other bytes.
type RewriteError struct {
	Path    string
	Symlink bool // a symlink takes the file's place
}

func (e *RewriteError) Error() string {
	if e.Symlink {
		return fmt.Sprintf("%q is a symlink where there was a file", e.Path)
	}
	return fmt.Sprintf("%q has had other bytes", e.Path)
}

// A Ledger follows changes, oldest first. It refuses those that break the patterns, and collects the tombstones of the rest.
type Ledger struct {
	patterns Patterns
	past     Tombstones
	deleted  map[string]object.ID
	// doubted are the paths at and beneath which no later file is known to be the first.
	doubted map[string]bool
}

// NewLedger returns a ledger with no changes.
func NewLedger(patterns Patterns, past Tombstones) *Ledger {
	return &Ledger{patterns: patterns, past: past, deleted: map[string]object.ID{}, doubted: map[string]bool{}}
}

// Add takes in a change to a tree. It fails with a [RewriteError], or if the tree can't be read.
func (l *Ledger) Add(ctx context.Context, before manifest.Tree, c manifest.Change) error {
	matches := l.patterns.Binds(c.Path)
	if c.Old.Kind == manifest.Symlink {
		if err := l.addSymlink(ctx, before, c.Path, matches); err != nil {
			return err
		}
	}
	if !matches {
		return nil
	}
	sum, wasFile := c.Old.Sum, c.Old.Kind == manifest.File
	if !wasFile {
		sum, wasFile = l.tombstone(c.Path)
	}
	switch {
	case !wasFile:
	case c.New.Kind == manifest.Symlink, c.New.Kind == manifest.File && c.New.Sum != sum:
		return &RewriteError{c.Path, c.New.Kind == manifest.Symlink}
	case c.New.Kind != manifest.File:
		l.deleted[c.Path] = sum
	}
	return nil
}

// AddLost takes in the changes of a version that a recovery has lost. Its files count as deleted.
func (l *Ledger) AddLost(changes iter.Seq2[manifest.Change, error]) error {
	for c, err := range changes {
		if err != nil {
			return err
		}
		if c.New.Kind == manifest.File && l.patterns.Binds(c.Path) {
			l.deleted[c.Path] = c.New.Sum
		}
	}
	return nil
}

// addSymlink notes a symlink through which a path that matches may have been read.
func (l *Ledger) addSymlink(ctx context.Context, before manifest.Tree, path string, matches bool) error {
	_, target, err := before.Resolve(ctx, path)
	if _, dangles := errors.AsType[*manifest.NoPathError](err); err != nil && !dangles {
		return err
	}
	if matches || target.Kind != manifest.File {
		l.doubted[path] = true
	}
	return nil
}

func (l *Ledger) tombstone(path string) (object.ID, bool) {
	if sum, found := l.deleted[path]; found {
		return sum, true
	}
	return l.past.Tombstone(path)
}

// Tombstones returns what a checkpoint of some size must gain, given the stamp that later files will have at least.
// If the deleted files don't fit, it has doubts about their folders instead, or about the folders above those.
func (l *Ledger) Tombstones(size uint64, stamp int64) (all []checkpoint.Tombstone) {
	doubts := map[string]int64{}
	for path := range l.doubted {
		doubts[path] = 0
	}
	exact := fits(len(l.deleted), size, filesSize)
	for _, path := range slices.Sorted(maps.Keys(l.deleted)) {
		if sum, known := l.past.Tombstone(path); known {
			if sum != l.deleted[path] { // the name was used again before a lost version came back
				doubts[path] = 0
			}
			continue
		}
		if exact {
			all = append(all, checkpoint.Tombstone{Path: checkpoint.HashPath(path), Sum: l.deleted[path]})
		} else {
			lower(doubts, manifest.Parent(path), stamp)
		}
	}
	for {
		maps.DeleteFunc(doubts, func(path string, since int64) bool {
			known, found := doubtAt(l.past, path)
			return found && known <= since
		})
		_, top := doubts[""]
		if fits(len(doubts), size, doubtsSize) || top && len(doubts) == 1 {
			break
		}
		doubts = widen(doubts, stamp)
	}
	for _, path := range slices.Sorted(maps.Keys(doubts)) {
		all = append(all, doubt(path, doubts[path]))
	}
	return all
}

func fits(count int, size, limit uint64) bool {
	return count == 0 || count <= maxAtOnce && size+uint64(count)*checkpoint.PathRecordSize <= limit
}

func lower(doubts map[string]int64, path string, since int64) {
	if known, found := doubts[path]; !found || since < known {
		doubts[path] = since
	}
}

// widen moves each doubt up a folder, where it spares the files that are there already.
func widen(doubts map[string]int64, stamp int64) map[string]int64 {
	wider := map[string]int64{}
	for path := range doubts {
		wider[manifest.Parent(path)] = stamp
	}
	return wider
}
