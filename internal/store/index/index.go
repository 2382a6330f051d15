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
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/disk"
)

// ErrDamaged means that the index must be rebuilt.
var ErrDamaged = fail.As(fail.ErrCorrupt, "the store's index is damaged")

const (
	shardBits = 6
	// recentSlots, in all shards together, take 2 MiB.
	recentSlots = 512
)

// Index may be read at any time. The caller must not run Set, Freeze and Reset
// at once, and must follow each Freeze with Save or Thaw before the next.
type Index struct {
	dir        disk.Dir
	shards     [1 << shardBits]shard
	runs       atomic.Pointer[[]*run] // newest first
	pending    atomic.Int64           // entries in the table
	damaged    atomic.Bool
	superseded atomic.Bool // see [Index.Supersede]
	saves      uint32      // rises with each Save that adds a run

	merging sync.Mutex // held while runs are read in bulk, so that they stay open
	saving  sync.Mutex
	lastRun atomic.Int64
	state   []byte // the caller's, as last saved
}

// shard is the part of the table for IDs with the same leading bits.
type shard struct {
	mu    sync.Mutex
	table map[object.ID]Entry
	// frozen is the previous table, which a checkpoint writes as a run. It is kept until the
	// next Freeze, since objects that were put just before a checkpoint are looked up again
	// when they are sealed.
	frozen map[object.ID]Entry
	// recent caches lookups that had to read a run, since a writer looks an object up several
	// times and some objects are read often. It needs no invalidation: each slot records the
	// save that it is current to, and later runs are still searched.
	recent *[recentSlots]Found
	_      [32]byte // a cache line each
}

func (x *Index) shard(id *object.ID) *shard { return &x.shards[id[0]>>(8-shardBits)] }

func recentSlot(id *object.ID) int { return int(le.Uint16(id[10:]) % recentSlots) }

// Found is the result of a lookup, which [Index.Refresh] can bring up to date.
type Found struct {
	Item
	asOf uint32 // if not 0, Item is what the runs say up to this save
}

// Get returns an object's entry, which is zero if there is none.
func (x *Index) Get(id object.ID) (Found, error) { return x.Refresh(Found{Item: Item{ID: id}}) }

// Refresh repeats a lookup, looking only at what has been written since, and so
// nearly always without reading the disk. A caller can Get outside its lock and
// Refresh inside.
func (x *Index) Refresh(old Found) (Found, error) {
	id := old.ID
	sh := x.shard(&id)
	sh.mu.Lock()
	e, ok := sh.table[id]
	if !ok {
		e, ok = sh.frozen[id]
	}
	if !ok && sh.recent != nil {
		if recent := &sh.recent[recentSlot(&id)]; recent.ID == id && recent.asOf > old.asOf {
			old = *recent
		}
	}
	sh.mu.Unlock()
	if ok {
		return Found{Item: Item{id, e}}, nil
	}
	// Entries reach a run before they leave the table, so the runs come second.
	runs := x.runs.Load()
	found, read, err := search(*runs, old)
	switch {
	case errors.Is(err, fs.ErrClosed) && runs != x.runs.Load():
		return x.Refresh(old) // merged meanwhile
	case err != nil:
		return Found{Item: Item{ID: id}}, x.noteDamage(err)
	case read:
		sh.remember(found)
	}
	return found, nil
}

// search looks in the runs that old has not taken into account, and reports
// whether it had to read any.
func search(runs []*run, old Found) (found Found, read bool, err error) {
	found.ID = old.ID
	for _, r := range runs {
		found.asOf = max(found.asOf, r.lastSave)
		if r.lastSave <= old.asOf {
			found.Entry = old.Entry
			break
		}
		if r.mayHold(&old.ID) {
			var held bool
			found.Entry, held, err = r.find(&old.ID)
			if held || err != nil {
				return found, true, err
			}
			read = true
		}
	}
	return found, read, nil
}

func (sh *shard) remember(found Found) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.recent == nil {
		sh.recent = new([recentSlots]Found)
	}
	sh.recent[recentSlot(&found.ID)] = found
}

// Set stores an entry. The zero entry deletes.
func (x *Index) Set(id object.ID, e Entry) {
	sh := x.shard(&id)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.table == nil {
		sh.table = make(map[object.ID]Entry, len(sh.frozen)) // likely to grow as large
	}
	before := len(sh.table)
	sh.table[id] = e
	if len(sh.table) > before {
		x.pending.Add(1)
	}
}

// Each calls f for every entry, in order. An entry that changes meanwhile may be
// seen in either state, or missed if it is new.
func (x *Index) Each(f func(Item) error) error {
	x.merging.Lock()
	defer x.merging.Unlock()
	// The table is copied before the runs are listed: entries only move that way.
	var copies [len(x.shards)][]Item
	for i := range x.shards {
		copies[i] = x.shards[i].snapshot()
	}
	i := -1
	table := x.tableCursor(func(*shard, []Item) []Item { i++; return copies[i] })
	next := withoutDeletions(overlayRuns(table, *x.runs.Load()))
	for item := new(Item); ; {
		if more, err := next(item); !more {
			return x.noteDamage(err)
		}
		if err := f(*item); err != nil {
			return err
		}
	}
}

func (sh *shard) snapshot() []Item {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	items := make([]Item, 0, len(sh.table)+len(sh.frozen))
	for id, e := range sh.table {
		items = append(items, Item{id, e})
	}
	for id, e := range sh.frozen {
		if _, newer := sh.table[id]; !newer {
			items = append(items, Item{id, e})
		}
	}
	return items
}

// Pending returns how many entries have been set since the last Freeze.
func (x *Index) Pending() int { return int(x.pending.Load()) }

// Damaged reports whether any read has met [ErrDamaged] since the last Reset.
func (x *Index) Damaged() bool { return x.damaged.Load() }

// Size returns the bytes that the index takes on disk.
func (x *Index) Size() (bytes int64) {
	for _, r := range *x.runs.Load() {
		bytes += r.itemsEnd() + int64(r.trailerSize())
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
		if _, err := r.file.Size(); err != nil {
			return x.noteDamage(fmt.Errorf("%w: %s is gone", ErrDamaged, r.name()))
		}
		next := r.cursor()
		item := new(Item)
		for more := true; more; {
			var err error
			if more, err = next(item); err != nil {
				return x.noteDamage(err)
			}
		}
		if ctx.Err() != nil {
			break
		}
	}
	return ctx.Err()
}
