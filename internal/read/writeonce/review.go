package writeonce

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// maxSuspects bounds the doubts about names that are no folder today, but may have been a symlink to one.
const maxSuspects = 2_000

// A Review looks through what is known of the past, before new patterns are declared.
type Review struct {
	ledger  *Ledger
	settled Patterns // those declared already
	// oldest and newest are the first and last trees that it has been given.
	oldest, newest manifest.Tree
	begun          bool
	rewritten      map[string]bool
	// unexplained counts, by a hash of each path, the changes that the audit log has and the trees don't show.
	// It is nil once [Review.EndLog] has drawn its conclusions.
	unexplained map[uint64]int32
	seed        maphash.Seed
	repeated    []string // the paths that the log has more than once
}

// NewReview returns a review of the paths that added patterns match, and the settled ones don't.
func NewReview(added, settled Patterns, past Tombstones) *Review {
	return &Review{
		ledger: NewLedger(added, past), settled: settled, rewritten: map[string]bool{},
		unexplained: map[uint64]int32{}, seed: maphash.MakeSeed(),
	}
}

func (r *Review) covers(path string) bool {
	return r.ledger.patterns.Binds(path) && !r.settled.Match(path)
}

// Logged takes in one change of the audit log, which outlives versions but has no hashes or kinds. These come before any tree.
func (r *Review) Logged(path string) {
	hash := maphash.String(r.seed, path)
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
		if r.unexplained != nil {
			r.unexplained[maphash.String(r.seed, c.Path)]--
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

// EndLog follows the last version that the audit log had. It doubts each path whose past the trees leave open:
// a match may have had other bytes, and any name may have been a symlink to a folder.
func (r *Review) EndLog(ctx context.Context) error {
	var suspects []string
	for _, path := range r.repeated {
		changes := r.unexplained[maphash.String(r.seed, path)]
		if changes <= 0 {
			continue
		}
		was, errOld := r.oldest.Find(ctx, path)
		now, errNew := r.newest.Find(ctx, path)
		if err := errors.Join(errOld, errNew); err != nil {
			return err
		}
		if was.Kind != manifest.Absent {
			changes-- // the one that made it
		}
		switch covered := r.covers(path); {
		case changes == 0:
		case covered && now.Kind == manifest.File && changes != 2: // two may be a deletion and its revert
			r.rewritten[path] = true
		case covered, now.Kind == manifest.Dir:
			r.doubt(path, now)
		default:
			suspects = append(suspects, path)
		}
	}
	slices.SortFunc(suspects, func(a, b string) int { return cmp.Compare(unlikeAFolder(a), unlikeAFolder(b)) })
	r.ledger.suspects = suspects[:min(len(suspects), maxSuspects)]
	r.unexplained, r.repeated = nil, nil
	return nil
}

// unlikeAFolder ranks names such as current and 12.4 first, and those near the top before deep ones.
func unlikeAFolder(name string) int {
	rank := strings.Count(name, "/")
	if strings.Trim(path.Ext(name), ".0123456789") != "" {
		rank += manifest.MaxPath
	}
	return rank
}

// Rewritten returns the newest tree's files that match, and are known to have had other bytes.
// Any other path that has changed is doubted in [Review.Tombstones].
func (r *Review) Rewritten(ctx context.Context) (files []string, _ error) {
	for _, path := range slices.Sorted(maps.Keys(r.rewritten)) {
		now, err := r.newest.Find(ctx, path)
		if err != nil {
			return nil, err
		}
		if now.Kind == manifest.File {
			files = append(files, path)
		} else {
			r.doubt(path, now)
		}
	}
	return files, nil
}

// Tombstones is as [Ledger.Tombstones].
func (r *Review) Tombstones(size uint64, stamp int64) []checkpoint.Tombstone {
	return r.ledger.Tombstones(size, stamp)
}

// doubt notes that what is at a path now, if anything, may not be the first.
func (r *Review) doubt(path string, now manifest.Entry) {
	switch now.Kind {
	case manifest.File:
		r.ledger.doubted.add(path, now.Stamp)
	case manifest.Dir:
		r.ledger.doubted.add(path, 0)
	default:
		r.ledger.doubted.add(path, never)
	}
}
