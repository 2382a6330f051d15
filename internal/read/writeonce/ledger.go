package writeonce

import (
	"context"
	"fmt"
	"iter"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// A RewriteError is a change that gives a write-once path other bytes.
type RewriteError struct {
	Path    string
	Symlink bool   // a symlink takes the file's place
	Through string // a symlink above it that leads to the other bytes, if any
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
	// doubted are the paths at and beneath which no file is known to be the first, each with the oldest stamp that is there.
	doubted doubts
	// suspects are doubted if there is room.
	suspects []string
	folders  []string // those that are deleted, without the ones in them
	links    []string // the new symlinks
}

// NewLedger returns a ledger with no changes.
func NewLedger(patterns Patterns, past Tombstones) *Ledger {
	return &Ledger{patterns: patterns, past: past, deleted: map[string]object.ID{}, doubted: doubts{}}
}

// Add takes in a change to a tree. It fails with a [RewriteError], or if the tree can't be read.
func (l *Ledger) Add(ctx context.Context, before manifest.Tree, c manifest.Change) error {
	matches := l.patterns.Binds(c.Path)
	if c.Old.Kind == manifest.Symlink {
		if err := l.addSymlink(ctx, before, c.Path, matches); err != nil {
			return err
		}
	}
	l.noteShape(c)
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
		return &RewriteError{Path: c.Path, Symlink: c.New.Kind == manifest.Symlink}
	case c.New.Kind != manifest.File:
		l.deleted[c.Path] = sum
	}
	return nil
}

func (l *Ledger) noteShape(c manifest.Change) {
	if _, doubted := l.doubted[c.Path]; doubted && c.New.Kind != manifest.Absent {
		l.doubted.add(c.Path, c.New.Stamp)
	}
	if c.New.Kind == manifest.Symlink {
		l.links = append(l.links, c.Path)
	}
	if last := len(l.folders) - 1; c.Old.Kind == manifest.Dir && (last < 0 || !manifest.Within(c.Path, l.folders[last])) {
		l.folders = append(l.folders, c.Path)
	}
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
	_, target, err := resolve(ctx, before, path)
	if err != nil {
		return err
	}
	if matches || target.Kind != manifest.File {
		l.doubted.add(path, never)
	}
	return nil
}

func (l *Ledger) tombstone(path string) (object.ID, bool) {
	if sum, found := l.deleted[path]; found {
		return sum, true
	}
	return l.past.Tombstone(path)
}
