package index

import (
	"errors"
	"fmt"
	"slices"
)

// Merge combines runs until their number is logarithmic in the entries, leaving
// out merges that might write more than room bytes. It runs beside everything
// else, and returns at once if the runs are in bulk use.
func (x *Index) Merge(room int64) error {
	if !x.merging.TryLock() {
		return nil
	}
	defer x.merging.Unlock()
	for {
		runs := *x.runs.Load()
		n := mergeable(runs, room)
		if n == 0 {
			return nil
		}
		if done, err := x.merge(runs, n); !done {
			return err
		}
	}
}

// MergeAll combines all runs, which leaves no replaced or deleted entry on disk.
func (x *Index) MergeAll() error {
	x.merging.Lock()
	defer x.merging.Unlock()
	runs := *x.runs.Load()
	if len(runs) == 0 {
		return nil
	}
	_, err := x.merge(runs, len(runs))
	return err
}

// mergeable returns how many of the newest runs to merge: up to the oldest that
// is no bigger than the newer ones together, if that makes four or more. A run of
// format 1 that has no filter is merged too, which gives it one.
func mergeable(runs []*run, room int64) (n int) {
	const fewest = 4
	var newer int64
	for i, r := range runs {
		size := int64(r.Items)*EntryBytes + int64(r.RowBytes)
		due := (i+1 >= fewest && size <= newer) || !r.hasFilter()
		if due && newer+size <= room {
			n = i + 1
		}
		newer += size
	}
	return n
}

// MergingSize is the most that a merge under way adds to [Index.Size] on the disk.
func (x *Index) MergingSize() int64 { return x.mergingSize.Load() }

// merge replaces the first n runs by one.
func (x *Index) merge(runs []*run, n int) (done bool, err error) {
	items := 0
	var size int64
	for _, r := range runs[:n] {
		items += r.Items
		size += r.size()
	}
	x.mergingSize.Store(size)
	defer x.mergingSize.Store(0)
	next := overlayRuns(runs[0].cursor(), runs[1:n])
	rows, err := overlayRows(nil, runs[:n])
	if err != nil {
		return false, fmt.Errorf("merge index: %w", x.noteDamage(err))
	}
	if n == len(runs) {
		next = withoutDeletions(next)
		rows = rows.withoutDeletions()
	}
	merged, err := writeRun(x.dir, int(x.lastRun.Add(1)), items, next, rows)
	if err != nil {
		return false, fmt.Errorf("merge index: %w", x.noteDamage(err))
	}
	merged.lastSave = runs[0].lastSave
	return x.replaceRuns(runs[:n], merged)
}

func (x *Index) replaceRuns(old []*run, merged *run) (done bool, err error) {
	x.saving.Lock()
	defer x.saving.Unlock()
	if x.state == nil {
		return false, merged.file.Remove() // forgotten: there is no checkpoint to amend
	}
	runs := slices.Clone(*x.runs.Load())
	at := slices.Index(runs, old[0])
	err = x.writeCheckpoint(slices.Replace(runs, at, at+len(old), merged), []*run{merged}, x.state)
	if err != nil {
		return false, err
	}
	for _, r := range old {
		err = errors.Join(err, r.file.Remove())
	}
	return err == nil, err
}
