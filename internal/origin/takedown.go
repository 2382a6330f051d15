package origin

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/filefinder"
	"github.com/harborline/slipway/internal/origin/stage"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// takeDown draws up an order and commits it.
func (s *adminService) takeDown(ctx context.Context, from control.Caller, request control.Takedown) (trust.Order, error) {
	if _, err := s.gateway.admitConfirmed(ctx, from, control.MayAdminister); err != nil {
		return trust.Order{}, err
	}
	defer s.activity.reportTo(from)()
	defer s.activity.begin()()
	if request.Confirm != 0 {
		return s.confirmOrder(ctx, from.Identity, request.Confirm)
	}
	if strings.TrimSpace(request.Reason) == "" || len(request.Reason) > trust.MaxReason {
		return trust.Order{}, fail.As(fail.ErrUsage, "the reason must have 1 to %d bytes", trust.MaxReason)
	}
	path, file, err := s.findNamed(ctx, request)
	if err == nil && request.StillIn != 0 {
		err = s.refuseChanged(ctx, request, file)
	} else if errors.Is(err, fail.ErrExpired) && request.StillIn != 0 && request.Stage.Name == "" {
		path, file, err = s.findKept(ctx, request, err)
	}
	if err == nil && request.Newest {
		err = s.refuseMended(ctx, request, path, file)
	}
	if err != nil {
		return trust.Order{}, err
	}
	if err := s.publishes.exemptStagedLists(ctx, from, file.Sum); err != nil {
		return trust.Order{}, err
	}
	ref, _ := file.Ref()
	draft := trust.Order{File: file.Sum, Reason: request.Reason, Objects: []object.ID{ref.ID}}
	takedown := state.Takedown{Order: draft, Path: control.Path(path)}
	if earlier, _ := s.replica.takedowns().Latest(file.Sum); !earlier.Lifted && len(earlier.Objects) == 0 {
		takedown.Replaces = earlier.ID
	}
	if err := s.gateway.giveOrder(ctx, from.Identity, takedown); err != nil {
		return trust.Order{}, err
	}
	order, _ := s.replica.takedowns().Latest(file.Sum)
	return order, nil
}

// confirmOrder gives again, on the admin's word, an order that rests only on a retired key's. It returns any other as it is.
func (s *adminService) confirmOrder(ctx context.Context, by credential.Identity, id uint64) (trust.Order, error) {
	orders := s.replica.takedowns()
	if id > uint64(len(orders.Orders)) {
		return trust.Order{}, fail.As(fail.ErrNotFound, "there is no takedown %d", id)
	}
	order, _ := orders.Latest(orders.Orders[id-1].File) // which has replaced it, if the call is being repeated
	if order.Lifted {
		return trust.Order{}, fail.As(fail.ErrConflict, "takedown %d has been lifted", id)
	}
	if !order.Unconfirmed() {
		return order, nil
	}
	again := state.Takedown{Order: trust.Order{File: order.File, Reason: order.Reason}, Replaces: order.ID}
	if err := s.gateway.giveOrder(ctx, by, again); err != nil {
		return trust.Order{}, err
	}
	order, _ = s.replica.takedowns().Latest(order.File)
	return order, nil
}

// exemptStagedLists gives a new tree to each stage whose changes a takedown of the file would erase.
func (s *publishService) exemptStagedLists(ctx context.Context, from control.Caller, file object.ID) error {
	for _, open := range s.replica.stages().Open {
		if !s.stageObjects().WouldLoseChanges(ctx, open, file) {
			continue
		}
		err := s.controlStage(ctx, from, open.Name, func(leader *leaderState, _ state.Stage) error {
			return (&stageGroup{publishService: s, leader: leader, name: open.Name}).prune()
		})
		if err != nil && !errors.Is(err, fail.ErrNotFound) {
			return err
		}
	}
	return nil
}

// findersAtOnce bounds the takedowns that search the store, each of which remembers every folder.
const findersAtOnce = 2

// giveOrder commits a takedown. Its order has the file, the reason and any objects that are known,
// and a search of the store's refs adds the rest.
func (g *gateway) giveOrder(ctx context.Context, by credential.Identity, takedown state.Takedown) error {
	if err := g.finders.Acquire(ctx, 1); err != nil {
		return err
	}
	defer g.finders.Release(1)
	finder := filefinder.New(g.replica.store, takedown.Order.File, takedown.Order.Objects)
	// Publishes wait only for the second search, of the trees made during the first.
	if _, err := finder.Search(ctx, view(g.replica, (*state.State).Roots)); err != nil {
		return err
	}
	if takedown.Path == "" { // the finder knows a staged file only by its number
		for _, open := range g.replica.stages().Open {
			path := stage.Objects{Store: g.replica.store}.PathOf(ctx, open, takedown.Order.File)
			takedown.Path = cmp.Or(takedown.Path, control.Path(path))
		}
	}
	unlock, err := g.sequencer.Pause(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	for {
		takedown.Head, err = finder.Search(ctx, view(g.replica, (*state.State).Roots))
		if err != nil {
			return err
		}
		takedown.Order = finder.Order(takedown.Order.Reason, takedown.Head)
		takedown.Path = cmp.Or(takedown.Path, control.Path(finder.Path()))
		err = g.propose(state.Command{By: by, Takedown: &takedown}).Err
		if !errors.Is(err, state.ErrStale) {
			return err
		}
	}
}

// keepOrdersComplete calls replaceEmptyOrders, restoreRepublished and findOrderedPaths now and then, until ctx ends.
func (g *gateway) keepOrdersComplete(ctx context.Context) {
	warn := warnOnce(g.replica.log, "can't bring the takedown orders up to date")
	delay.Every(ctx, time.Minute, func() {
		warn(ctx, errors.Join(g.replaceEmptyOrders(ctx), g.restoreRepublished(ctx), g.findOrderedPaths(ctx)))
	})
}

// readTakedowns reports the orders, and who has complied with them.
func (s *adminService) readTakedowns(ctx context.Context, from control.Caller, _ control.None) (control.Compliance, error) {
	leader, _, err := s.gateway.admit(ctx, from, control.MayAdminister)
	if err != nil {
		return control.Compliance{}, err
	}
	if err := s.gateway.confirm(ctx); err != nil {
		return control.Compliance{}, err
	}
	members := s.probe.askAll(ctx)
	mirrors := leader.register.View(time.Now()).Everyone()
	// The orders are read last, so that no server has had later ones from this origin.
	orders := view(s.replica, (*state.State).TakedownsNote)
	stateOf := func(answered bool, erased uint64) control.ComplianceState {
		switch {
		case erased >= orders.Serial:
			return control.Complied
		case !answered:
			return control.Silent
		}
		return control.Pending
	}
	report := control.Compliance{Orders: orders.Orders, Head: s.replica.head().Version, Unconfirmed: view(s.replica, (*state.State).Unconfirmed)}
	report.Unsigned = view(s.replica, (*state.State).Unsigned)
	for _, order := range orders.Orders {
		if !order.Lifted && !slices.Contains(report.Unconfirmed, order.ID) && (len(order.Objects) == 0 || s.staysWhole(order)) {
			report.Contained = append(report.Contained, order.ID)
		}
	}
	for _, m := range members {
		server := control.ServerCompliance{Name: m.address, Role: "origin", State: stateOf(m.answered, m.Erased)}
		server.AwaitsUploads = server.State == control.Pending && m.Searched >= orders.Serial
		report.Servers = append(report.Servers, server)
	}
	sum := object.Sum(orders.Note)
	states := map[string]control.ComplianceState{}
	for _, m := range mirrors {
		states[m.Name] = stateOf(m.Alive, m.Erased)
		otherNote := m.Erased == orders.Serial && !m.ErasedNote.IsZero() && m.ErasedNote != sum
		if m.Erased > orders.Serial || otherNote {
			states[m.Name] = control.Misled
		}
	}
	caches := view(s.replica, (*state.State).Caches)
	for _, name := range slices.Sorted(maps.Keys(s.replica.grantedMirrors())) {
		server := control.ServerCompliance{Name: name, Role: "mirror", State: cmp.Or(states[name], control.Silent)}
		if caches[name] {
			server.Role = "cache"
		}
		report.Servers = append(report.Servers, server)
	}
	return report, nil
}

// staysWhole reports whether another file contains all of an order's, and not just the bytes of its chunk list.
func (s *adminService) staysWhole(order trust.Order) bool {
	objects := s.replica.store
	return objects.Contained(order.File) && (objects.Needed(order.File) || slices.ContainsFunc(order.Objects, objects.Sealed))
}
