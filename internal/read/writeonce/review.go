package writeonce

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// A Review looks through what is known of the past, before new patterns are declared.
type Review struct {
	ledger  *Ledger
	settled Patterns // those declared already
	// oldest and newest are the first and last trees that it has been given.
	oldest, newest manifest.Tree
	begun          bool
	rewritten      map[string]bool
	// unexplained counts, for each match, the changes that the record has and the trees don't show.
	unexplained map[checkpoint.PathHash]int
	repeated    []string // the matches that the record has more than once
}

// NewReview returns a review of the paths that added patterns match, and the settled ones don't.
func NewReview(added, settled Patterns, past Tombstones) *Review {
	return &Review{ledger: NewLedger(added, past), settled: settled, rewritten: map[string]bool{}, unexplained: map[checkpoint.PathHash]int{}}
}

func (r *Review) covers(path string) bool {
	return r.ledger.patterns.Binds(path) && !r.settled.Match(path)
}

// Recorded takes in one change of the audit log, which outlives versions but has no hashes. These come before any tree.
func (r *Review) Recorded(path string) {
	if !r.covers(path) {
		return
	}
	hash := checkpoint.HashPath(path)
	if r.unexplained[hash]++; r.unexplained[hash] == 2 {
		r.repeated = append(r.repeated, path)
	}
}

// Retained takes in the next of the retained versions, oldest first.
func (r *Review) Retained(ctx context.Context, nodes manifest.Loader, root object.ID) error {
	before := r.newest
	r.newest = manifest.Tree{Nodes: nodes, Root: root}
	if !r.begun {
		r.begun, r.oldest = true, r.newest
		return nil
	}
	for c, err := range manifest.Diff(ctx, nodes, before.Root, root) {
		if err != nil {
			return err
		}
		if r.covers(c.Path) {
			r.unexplained[checkpoint.HashPath(c.Path)]--
		}
		err = r.ledger.Add(ctx, before, c)
		if _, rewrites := errors.AsType[*RewriteError](err); rewrites {
			r.rewritten[c.Path] = true
		} else if err != nil {
			return err
		}
	}
	return nil
}

// Rewritten returns the newest tree's files that match, and are known to have had other bytes.
// Any other path that has changed is doubted in [Review.Tombstones].
func (r *Review) Rewritten(ctx context.Context) (files []string, _ error) {
	for _, path := range r.repeated {
		changes := r.unexplained[checkpoint.HashPath(path)]
		was, errOld := r.oldest.Find(ctx, path)
		now, errNew := r.newest.Find(ctx, path)
		if err := errors.Join(errOld, errNew); err != nil {
			return nil, err
		}
		if was.Kind != manifest.Absent {
			changes-- // the one that made it
		}
		switch {
		case changes <= 0, now.Kind != manifest.File:
		case changes == 2: // which may be a deletion and its revert
			r.ledger.doubted[path] = true
		default:
			r.rewritten[path] = true
		}
	}
	for _, path := range slices.Sorted(maps.Keys(r.rewritten)) {
		now, err := r.newest.Find(ctx, path)
		if err != nil {
			return nil, err
		}
		if now.Kind == manifest.File {
			files = append(files, path)
		} else {
			r.ledger.doubted[path] = true
		}
	}
	return files, nil
}

// Tombstones is as [Ledger.Tombstones].
func (r *Review) Tombstones(size uint64, stamp int64) []checkpoint.Tombstone {
	return r.ledger.Tombstones(size, stamp)
}
