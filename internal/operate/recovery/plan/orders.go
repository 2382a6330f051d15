package plan

import (
	"fmt"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
)

// A foundOrder is a takedown that some witness knows of.
type foundOrder struct {
	trust.Order
	// doubtful says that no believed witness stands for it, and maybeLifted the same of its lifting.
	doubtful, maybeLifted bool
}

// An orderSet gathers the witnesses' orders. None takes an order away, and only a believed one lifts any.
type orderSet struct {
	found []foundOrder
	// A file may be taken down, lifted and taken down again under one stamp.
	places map[orderIdentity][]int
}

type orderIdentity struct {
	file  object.ID
	stamp int64
}

func (s *orderSet) add(orders []trust.Order, believed bool) {
	met := map[orderIdentity]int{}
	lastAgainst := map[object.ID]int{}
	for i, order := range orders {
		lastAgainst[order.File] = i
	}
	for i, order := range orders {
		id := orderIdentity{order.File, order.Stamp}
		if met[id] == len(s.places[id]) {
			s.places[id] = append(s.places[id], len(s.found))
			found := foundOrder{Order: order, doubtful: !believed}
			// The last order against a file decides, so its lift is weighed below like any other.
			found.Lifted = lastAgainst[order.File] != i
			s.found = append(s.found, found)
		}
		if known := &s.found[s.places[id][met[id]]]; order.Lifted && !known.Lifted {
			known.Lifted = believed
			known.maybeLifted = !believed
		}
		if known := &s.found[s.places[id][met[id]]]; believed && order.Restored() {
			known.Order = known.AsRestored()
		}
		met[id]++
	}
}

// isOutdated reports whether a later order against the file has been lifted. This one may be
// the same, from before a late checkpoint had it given again under a new stamp.
func (s *orderSet) isOutdated(order foundOrder) bool {
	later := slices.DeleteFunc(slices.Clone(s.found), func(other foundOrder) bool { return other.File != order.File || other.Stamp <= order.Stamp })
	return !order.Lifted && len(later) > 0 && !slices.ContainsFunc(later, func(other foundOrder) bool { return !other.Lifted })
}

// loggedOrders returns the log's orders, less the lifts that nothing shows to have been committed.
func (d *decision) loggedOrders() []trust.Order {
	orders := slices.Clone(d.log.orders())
	committed := d.Log.Committed.orders()
	decided := map[object.ID]bool{}
	for i, order := range slices.Backward(orders) {
		if !decided[order.File] && !d.Log.Elected {
			orders[i].Lifted = i < len(committed) && committed[i].Lifted
		}
		decided[order.File] = true
	}
	return orders
}

// mergeOrders numbers the takedowns that are to stand. To keep a false one would erase
// a sound file, and to drop a true one would serve a bad file, so neither is a default.
func (d *decision) mergeOrders() error {
	set := orderSet{places: map[orderIdentity][]int{}}
	set.add(d.loggedOrders(), true)
	for _, w := range d.witnesses() {
		set.add(w.orders(), d.believesOrders(w.Account))
	}
	for _, name := range slices.Concat(d.KeepOrders, d.DropOrders) {
		if name != OtherOrders && !slices.ContainsFunc(set.found, func(order foundOrder) bool { return order.File.String() == name }) {
			return fail.As(fail.ErrUsage, "nothing has changed, because %q is not the SHA-256 of any takedown that was found: "+
				"run this without --keep-takedown and --drop-takedown to see those in doubt", name)
		}
	}
	p := &d.plan
	var questions []Question
	for i, order := range set.found {
		file := order.File.String()
		ask := func(remark string) {
			questions = append(questions, Question{fmt.Sprintf("%s  %q%s", file, order.Reason, remark), []Answer{{flagKeep, file}, {flagDrop, file}}})
		}
		name := file
		if !slices.Contains(d.KeepOrders, name) && !slices.Contains(d.DropOrders, name) {
			name = OtherOrders
		}
		keep, drop := slices.Contains(d.KeepOrders, name), slices.Contains(d.DropOrders, name)
		undecided := keep == drop
		if i >= len(d.log.orders()) && set.isOutdated(order) {
			order.doubtful, order.maybeLifted = true, true
		}
		switch {
		case order.doubtful && order.maybeLifted && undecided:
			ask(" was given and then lifted; to keep it undoes the lift")
		case order.doubtful && undecided:
			ask("")
		case order.doubtful && drop:
		// "--drop-takedown others" never lifts an order that is believed.
		case !order.doubtful && order.maybeLifted && (undecided || drop && name == OtherOrders):
			ask(" was lifted; to drop it, name it")
		default:
			order.Lifted = order.Lifted || order.maybeLifted && drop
			order.ID = uint64(len(p.Takedowns)) + 1
			p.Takedowns = append(p.Takedowns, order.Order)
		}
	}
	if err := d.ask(questions...); err != nil {
		return err
	}
	d.renewOrders()
	p.FoundOrders = p.Takedowns[len(d.log.orders()):]
	return nil
}

// renewOrders restores what servers rely on, and a merger of histories may break: an order in force
// is the last against its file, and covers every entry of that file. Any other is replaced.
func (d *decision) renewOrders() {
	p := &d.plan
	for i := range len(p.Takedowns) {
		order := p.Takedowns[i]
		if order.Lifted {
			continue
		}
		latest, _ := trust.Takedowns{Orders: p.Takedowns}.Latest(order.File)
		republished := d.Republished[order.File]
		if latest.ID == order.ID && len(republished) == 0 {
			continue
		}
		p.Takedowns[i].Lifted = true
		if latest.ID != order.ID && !latest.Lifted {
			continue
		}
		order.ID = uint64(len(p.Takedowns)) + 1
		order.Stamp = max(order.Stamp, p.Content.Stamp)
		if len(republished) > 0 && !order.Unconfirmed() {
			order.Objects = republished
		}
		p.Takedowns = append(p.Takedowns, order)
	}
}
