// Package writeonce says which paths never get other bytes. The origin enforces that, and the redirector relies on it.
//
// An admin declares patterns. When a file that matches is deleted, the checkpoint gets a tombstone with its hash, and
// the path may only ever hold that file again. A tombstone can also be a doubt: a time from which new files at or
// beneath a path may have had other bytes. A symlink leaves one, and so do deletions for which there is no more room.
// A deleted folder leaves a mark, so that a symlink which takes its name is checked against the tombstones beneath it.
package writeonce

import (
	"context"
	"encoding/binary"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// Patterns are write-once patterns, ready for matching. The zero value matches nothing.
type Patterns struct{ rules *pathlist.Rules }

// Compile checks patterns in gitignore's syntax.
func Compile(patterns []string) (Patterns, error) {
	for _, pattern := range patterns {
		if strings.HasPrefix(pattern, "!") {
			return Patterns{}, fail.As(fail.ErrUsage, "pattern %q: no pattern can make an exception to another, so use narrower ones", pattern)
		}
		if err := pathlist.RefuseLookalike(pattern); err != nil {
			return Patterns{}, fail.As(fail.ErrUsage, "pattern %q: %w", pattern, err)
		}
	}
	if len(patterns) == 0 {
		return Patterns{}, nil
	}
	rules, err := pathlist.NewRules(patterns)
	if err != nil {
		return Patterns{}, fail.As(fail.ErrUsage, "%s", strings.Replace(err.Error(), "--exclude", "pattern", 1))
	}
	return Patterns{rules.CommandLine()}, nil
}

// InForce returns those of the declared patterns that bind a version.
func InForce(declared []checkpoint.Immutable, version uint64) (Patterns, error) {
	var patterns []string
	for _, d := range declared {
		if d.Since <= version {
			patterns = append(patterns, d.Pattern)
		}
	}
	return Compile(patterns)
}

// Binds reports whether a file's path is write-once. An index never is, or a repository that came after the pattern could never change.
func (p Patterns) Binds(path string) bool { return p.Match(path) && !filename.IsRewritten(path) }

// Match reports whether a pattern matches a file's path, or a folder above it.
func (p Patterns) Match(path string) bool {
	if p.rules == nil {
		return false
	}
	matches, _ := (&pathlist.Filter{Rules: p.rules}).Excludes(path, false) // only an ignore file can fail
	return matches
}

// Tombstones are what is remembered of deleted paths.
type Tombstones interface {
	Tombstone(path string) (sum object.ID, found bool)
}

// Holds reports whether a path has never given other bytes than it does in a tree, and never will.
// The tombstones must be no older than the tree.
func (p Patterns) Holds(ctx context.Context, tree manifest.Tree, past Tombstones, path string) (bool, error) {
	if !p.Binds(path) {
		return false, nil
	}
	file, err := tree.Find(ctx, path) // which follows no symlink
	if err != nil || file.Kind != manifest.File {
		return false, err
	}
	if sum, found := past.Tombstone(path); found && sum != file.Sum { // as in a version that a recovery lost
		return false, nil
	}
	for ; ; path = manifest.Parent(path) {
		if since, doubted := doubtAt(past, path); doubted && file.Stamp >= since {
			return false, nil
		}
		if path == "" {
			return true, nil
		}
	}
}

// A doubt is kept under a name that no file can have, with a stamp in place of a hash.
func doubtName(path string) string { return path + "/" }

func doubt(path string, since int64) checkpoint.Tombstone {
	t := checkpoint.Tombstone{Path: checkpoint.HashPath(doubtName(path))}
	binary.BigEndian.PutUint64(t.Sum[:], uint64(since))
	return t
}

func doubtAt(past Tombstones, path string) (since int64, found bool) {
	sum, found := past.Tombstone(doubtName(path))
	return int64(binary.BigEndian.Uint64(sum[:])), found
}
