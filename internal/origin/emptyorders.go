package origin

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/delay"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/trust"
)

// An order is empty, and erases nothing, if another file contained its own. Once none does, it is
// replaced by one that names the file's objects.

// emptyOrders returns those in force, the newest first, since a container is usually taken down after what it contains.
func (s *adminService) emptyOrders() []trust.Order {
	empty := slices.DeleteFunc(slices.Clone(s.replica.takedowns().Orders), func(o trust.Order) bool { return o.Lifted || len(o.Objects) > 0 })
	slices.Reverse(empty)
	return empty
}

// replaceOrders gives again each of the empty orders whose file nothing contains. That waits until no member runs 0.4.0.
func (s *adminService) replaceOrders(ctx context.Context, by credential.Identity, empty []trust.Order) error {
	if len(empty) == 0 || slices.ContainsFunc(s.probe.askAll(ctx), func(m memberAnswer) bool { return !m.Replaces }) {
		return nil
	}
	for _, order := range empty {
		finder, err := s.searchAgain(ctx, order)
		if err == nil {
			err = s.giveOrder(ctx, by, finder, state.Takedown{Order: order, Replaces: order.ID})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// searchAgain looks through the retained versions for an empty order's file.
func (s *adminService) searchAgain(ctx context.Context, order trust.Order) (*fileFinder, error) {
	// The order doesn't name the file's chunk list, and what contains that can't be seen without it.
	first := newFileFinder(s.replica.store, order.File)
	roots := view(s.replica, (*state.State).Roots)
	if _, err := first.search(ctx, roots); err != nil {
		return nil, err
	}
	if len(first.objects) == 0 {
		first.objects = []object.ID{order.File}
	}
	finder := newFileFinder(s.replica.store, order.File, first.objects...)
	_, err := finder.search(ctx, roots)
	return finder, err
}

// watchEmptyOrders has the leader replace the orders whose containers have expired, until ctx ends.
// It first waits for another retention, since mirrors keep a version for longer than the origin, and
// one that runs 0.4.0 would erase the file from its container. Every node counts that time.
func (s *adminService) watchEmptyOrders(ctx context.Context) {
	const looksPerRetention = 4
	warn := warnOnce(s.replica.log, "a file that was taken down can't be erased yet")
	looks := map[uint64]int{} // by order, how many in a row have found no container
	for delay.For(ctx, time.Duration(s.config.Retention)/looksPerRetention) {
		var due []trust.Order
		for _, order := range s.emptyOrders() {
			looks[order.ID]++
			if finder, err := s.searchAgain(ctx, order); err != nil || finder.embedded {
				delete(looks, order.ID)
			}
			if looks[order.ID] > looksPerRetention {
				due = append(due, order)
			}
		}
		if s.gateway.leader.Load() != nil {
			warn(ctx, s.replaceOrders(ctx, credential.Identity{Role: credential.Admin, Name: NodeName(s.config.ID)}, due))
		}
	}
}
