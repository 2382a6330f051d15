// Package index maps object IDs to their entries in bounded memory.
//
// Changes go to a table in memory. A checkpoint writes the table as a sorted
// run, and then names the runs, beside a state of the caller's, in one atomic
// step. There is no log: the caller redoes what followed the last checkpoint
// from its packs. So a failed write costs nothing but a retry, and a damaged
// index is thrown away.
package index

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/disk"
)

// ErrDamaged means that the index must be rebuilt.
var ErrDamaged = fail.As(fail.ErrCorrupt, "the store's index is damaged")

// Index may be read at any time. The caller must not run Set, Add, Freeze and Reset
// at once, and must follow each Freeze with Save or Unfreeze before the next.
type Index struct {
	dir        disk.Dir
	shards     [1 << shardBits]shard
	runs       atomic.Pointer[[]*run] // newest first
	pending    atomic.Int64           // entries in the table
	reads      atomic.Int64
	damaged    atomic.Bool
	superseded atomic.Bool // see [Index.Supersede]
	saves      uint32      // rises with each Save that adds a run

	merging     sync.Mutex // held while runs are read in bulk, so that they stay open
	saving      sync.Mutex
	freezing    sync.Mutex // keeps the table from becoming a run while it is copied
	lastRun     atomic.Int64
	mergingSize atomic.Int64
	state       []byte // the caller's, as last saved
}

func (x *Index) shard(id *object.ID) *shard { return &x.shards[id[0]>>(8-shardBits)] }

// Set stores an entry. The zero entry deletes.
func (x *Index) Set(id object.ID, e Entry) {
	if x.shard(&id).set(id, e) {
		x.pending.Add(1)
	}
}

// Add changes an entry without reading it: it adds to Refs, and raises Seen to at least seen.
// The entry must exist.
func (x *Index) Add(id object.ID, refs int32, seen uint32) {
	x.Set(id, Entry{Place: noChange.Place, Refs: uint32(refs), Seen: seen})
}

// Each calls f for every entry, in order. An entry that changes meanwhile may be
// seen in either state, or missed if it is new.
func (x *Index) Each(f func(Item) error) error {
	x.merging.Lock()
	defer x.merging.Unlock()
	x.freezing.Lock()
	runs := *x.runs.Load()
	var copies [len(x.shards)][]Item
	for i := range x.shards {
		copies[i] = x.shards[i].snapshot(runs)
	}
	x.freezing.Unlock()
	i := -1
	table := x.tableCursor(func(*shard, []Item) []Item { i++; return copies[i] })
	next := withoutDeletions(overlayRuns(table, runs))
	for item := new(Item); ; {
		if more, err := next(item); !more {
			return x.noteDamage(err)
		}
		if err := f(*item); err != nil {
			return err
		}
	}
}

// Pending returns how many entries have been set since the last Freeze.
func (x *Index) Pending() int { return int(x.pending.Load()) }

// IsPending reports whether an entry has been Set since the last Freeze.
func (x *Index) IsPending(id object.ID) bool {
	sh := x.shard(&id)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	e, _ := sh.table.get(&id)
	return e.Exists()
}

// Damaged reports whether any read has met [ErrDamaged] since the last Reset.
func (x *Index) Damaged() bool { return x.damaged.Load() }

// Size returns the bytes that the index takes on disk.
func (x *Index) Size() (bytes int64) {
	for _, r := range *x.runs.Load() {
		bytes += r.size()
	}
	return bytes
}

func (x *Index) noteDamage(err error) error {
	if err != nil && errors.Is(err, ErrDamaged) {
		x.damaged.Store(true)
	}
	return err
}

// Close releases the files. It saves nothing.
func (x *Index) Close() (err error) {
	for _, r := range *x.runs.Load() {
		err = errors.Join(err, r.file.Close())
	}
	return err
}

// Check reads every run in search of damage.
func (x *Index) Check(ctx context.Context) error {
	x.merging.Lock()
	defer x.merging.Unlock()
	for _, r := range *x.runs.Load() {
		if err := r.checkAll(); err != nil {
			return x.noteDamage(err)
		}
		if ctx.Err() != nil {
			break
		}
	}
	return ctx.Err()
}

// Touch reads up to limit bytes of the index into the system's cache, and marks them as in use. The
// filters come first, and then the runs from the newest on.
func (x *Index) Touch(ctx context.Context, limit int64) {
	touch := func(r *run, from, to int64) {
		for ; from < to && limit > 0 && ctx.Err() == nil; from += prefetchSize {
			length := min(to-from, limit, prefetchSize)
			r.file.Touch(from, length)
			limit -= length
		}
	}
	runs := *x.runs.Load()
	for _, r := range runs {
		touch(r, r.rowsEnd(), r.size())
	}
	for _, r := range runs {
		touch(r, 0, r.itemsEnd())
	}
}
