package state

import (
	"cmp"
	"slices"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/trust"
)

// A FoundOrder is a takedown that a recovery knows of.
type FoundOrder struct {
	trust.Order
	// Doubtful says that only a key which may have been stolen stands for it.
	Doubtful bool
	// MaybeLifted says that only such a key stands for the lifting of the order.
	MaybeLifted bool
}

// MergeOrders returns the log's orders, and after them those that only the notes have.
// No note takes an order away, and only a trusted one lifts any. The IDs are as found.
// The log's own lifts need such a note too, unless they are among the committed orders.
func (s *State) MergeOrders(committed []trust.Order, trusted, doubtful []trust.Takedowns) (merged []FoundOrder) {
	type identity struct {
		file  object.ID
		stamp int64
	}
	// A file may be taken down, lifted and taken down again under one stamp.
	places := map[identity][]int{}
	merge := func(orders []trust.Order, trusted bool) {
		met := map[identity]int{}
		for i, order := range orders {
			id := identity{order.File, order.Stamp}
			if met[id] == len(places[id]) {
				places[id] = append(places[id], len(merged))
				found := FoundOrder{Order: order, Doubtful: !trusted}
				// The last order against a file decides, so its lift is weighed below like any other.
				if !slices.ContainsFunc(orders[i+1:], func(later trust.Order) bool { return later.File == order.File }) {
					found.Lifted = false
				}
				merged = append(merged, found)
			}
			if known := &merged[places[id][met[id]]]; order.Lifted && !known.Lifted {
				known.Lifted = trusted
				known.MaybeLifted = !trusted
			}
			met[id]++
		}
	}
	own := slices.Clone(s.takedowns.Orders)
	for i, order := range own {
		if latest, _ := s.takedowns.Latest(order.File); latest.ID == order.ID {
			own[i].Lifted = i < len(committed) && committed[i].Lifted
		}
	}
	merge(own, true)
	newestFirst := func(a, b trust.Takedowns) int { return cmp.Compare(b.Serial, a.Serial) }
	for _, note := range slices.SortedFunc(slices.Values(trusted), newestFirst) {
		merge(note.Orders, true)
	}
	for _, note := range slices.SortedFunc(slices.Values(doubtful), newestFirst) {
		merge(note.Orders, false)
	}
	return merged
}
