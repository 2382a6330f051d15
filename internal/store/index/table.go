package index

import (
	"math/bits"
	"math/rand/v2"

	"github.com/harborline/slipway/internal/format/object"
)

// A table is a hash table of items, from which none is removed. A first copy looks each object up
// about six times, and Go's map misses the processor's cache two or three times for each. Here the
// slots take 16 bytes an item and mostly stay cached, and only a hit touches an item. The zero value is empty.
type table struct {
	slots []slot // a power of two, at most half of them in use
	items []Item
}

type slot struct {
	hash uint32
	item uint32 // one more than its index, or 0 if the slot is free
}

// multiplier is random, so that nobody can choose IDs that crowd one place.
var multiplier = rand.Uint64() | 1

// probe returns the slot that has an ID, or else the one that it would take.
func (t *table) probe(id *object.ID) (*slot, uint32) {
	hash := uint32(le.Uint64(id[16:]) * multiplier >> 32)
	mask := uint32(len(t.slots) - 1)
	for i := hash >> bits.LeadingZeros32(mask); ; i = (i + 1) & mask {
		if s := &t.slots[i]; s.item == 0 || (s.hash == hash && t.items[s.item-1].ID == *id) {
			return s, hash
		}
	}
}

// get returns noChange if the table has nothing for the ID.
func (t *table) get(id *object.ID) (e Entry, found bool) {
	if len(t.items) == 0 {
		return noChange, false
	}
	s, _ := t.probe(id)
	if s.item == 0 {
		return noChange, false
	}
	return t.items[s.item-1].Entry, true
}

// layOver lays an item over what the table has for its ID, and reports whether it had nothing.
func (t *table) layOver(item Item) (added bool) {
	if 2*len(t.items) >= len(t.slots) {
		t.grow()
	}
	s, hash := t.probe(&item.ID)
	if s.item > 0 {
		older := &t.items[s.item-1]
		older.Entry = item.over(older.Entry)
		return false
	}
	t.items = append(t.items, item)
	*s = slot{hash, uint32(len(t.items))}
	return true
}

func (t *table) grow() {
	t.slots = make([]slot, max(16, 2*len(t.slots)))
	for i := range t.items {
		s, hash := t.probe(&t.items[i].ID)
		*s = slot{hash, uint32(i + 1)}
	}
}

// emptied returns an empty table, in the same memory unless that is far more than so many items need.
func (t *table) emptied(expected int) table {
	if cap(t.items) > 4*expected {
		return table{}
	}
	clear(t.slots)
	return table{t.slots, t.items[:0]}
}
