package checkpoint

import (
	"maps"

	"github.com/harborline/slipway/internal/format/object"
)

// A PathView is a checkpoint's [PathRules], with those of later versions that have yet to commit.
// It is immutable. The zero value has no rules.
type PathView struct {
	committed  *Checkpoint
	immutable  []Immutable
	tombstones map[PathHash]object.ID
	dates      map[PathHash]int64
	ownBudget  bool
}

// Paths returns the checkpoint's rules for paths.
func (c *Checkpoint) Paths() PathView { return PathView{committed: c, immutable: c.Immutable()} }

// With returns the rules after one more version.
func (v PathView) With(tombstones []Tombstone, dates []SuiteDate) PathView {
	v.tombstones = extend(v.tombstones, tombstones, func(t Tombstone) (PathHash, object.ID) { return t.Path, t.Sum })
	v.dates = extend(v.dates, dates, func(s SuiteDate) (PathHash, int64) { return s.Folder, s.Unix })
	return v
}

// extend returns known with more records, and leaves the original as it is.
func extend[R, V any](known map[PathHash]V, records []R, split func(R) (PathHash, V)) map[PathHash]V {
	if len(records) == 0 {
		return known
	}
	all := make(map[PathHash]V, len(known)+len(records))
	maps.Copy(all, known)
	for _, r := range records {
		path, value := split(r)
		all[path] = value
	}
	return all
}

// Immutable returns the write-once patterns, oldest first. They are only ever added to.
func (v PathView) Immutable() []Immutable { return v.immutable }

// Tombstone is as [Checkpoint.Tombstone].
func (v PathView) Tombstone(path string) (sum object.ID, found bool) {
	return v.TombstoneOf(HashPath(path))
}

// TombstoneOf is as [Checkpoint.TombstoneOf].
func (v PathView) TombstoneOf(path PathHash) (sum object.ID, found bool) {
	if sum, found = v.tombstones[path]; found {
		return sum, true
	}
	return v.committed.TombstoneOf(path)
}

// SuiteDate is as [Checkpoint.SuiteDate].
func (v PathView) SuiteDate(folder string) (unix int64, found bool) {
	if unix, found = v.dates[HashPath(folder)]; found {
		return unix, true
	}
	return v.committed.SuiteDate(folder)
}

// WithOwnBudget returns the view of an origin that gives tombstones a [Budget] of their own.
func (v PathView) WithOwnBudget() PathView {
	v.ownBudget = true
	return v
}

// Size bounds what will be taken of the tombstones' budget. Before they had their own, the whole checkpoint counted.
func (v PathView) Size() uint64 {
	if v.ownBudget {
		return v.committed.Used(ForTombstones) + uint64(len(v.tombstones))*PathRecordSize
	}
	return v.committed.Signed().Size + uint64(len(v.tombstones)+len(v.dates))*PathRecordSize
}
