package index

import (
	"sync"

	"github.com/harborline/slipway/internal/format/object"
)

const (
	shardBits = 6
	// recentSlots, in all shards together, take 2 MiB.
	recentSlots = 512
)

// shard is the part of the table for IDs with the same leading bits.
type shard struct {
	mu    sync.Mutex
	table table
	// frozen is the previous table, which a checkpoint writes as a run. It is kept until the
	// next Freeze, since objects that were put just before a checkpoint are looked up again
	// when they are sealed.
	frozen      table
	frozenAfter uint32 // the last save before that
	// recent caches lookups that had to read a run, since a writer looks an object up several
	// times and some objects are read often. It needs no invalidation: each slot records the
	// save that it is current to, and later runs are still searched.
	recent *[recentSlots]savedItem
	_      [8]byte // two cache lines each
}

func recentSlot(id *object.ID) int { return int(le.Uint16(id[10:]) % recentSlots) }

// frozenIsIn reports whether the runs have the frozen entries, whose deltas must then not be applied again.
func (sh *shard) frozenIsIn(runs []*run) bool { return lastSave(runs) > sh.frozenAfter }

// get returns what the shard adds to the runs: an entry, a deletion or a delta. The caller holds mu.
func (sh *shard) get(id object.ID, runs []*run) Entry {
	e, _ := sh.table.get(&id)
	if !e.isDelta() {
		return e
	}
	if frozen, ok := sh.frozen.get(&id); ok && (!frozen.isDelta() || !sh.frozenIsIn(runs)) {
		return e.over(frozen)
	}
	return e
}

// set lays e over the table's entry, and reports whether there was none.
func (sh *shard) set(id object.ID, e Entry) (added bool) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	return sh.table.layOver(Item{id, e})
}

func (sh *shard) remember(item savedItem) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.recent == nil {
		sh.recent = new([recentSlots]savedItem)
	}
	sh.recent[recentSlot(&item.ID)] = item
}

// snapshot returns all that the shard adds to the runs.
func (sh *shard) snapshot(runs []*run) []Item {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	items := make([]Item, 0, len(sh.table.items)+len(sh.frozen.items))
	for _, item := range sh.table.items {
		items = append(items, Item{item.ID, sh.get(item.ID, runs)})
	}
	for _, item := range sh.frozen.items {
		if _, newer := sh.table.get(&item.ID); !newer {
			items = append(items, Item{item.ID, sh.get(item.ID, runs)})
		}
	}
	return items
}
