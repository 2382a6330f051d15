package origin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/credential"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/trust"
)

// takeDown draws up an order and commits it.
func (s *adminService) takeDown(ctx context.Context, from control.Caller, request control.Takedown) (trust.Order, error) {
	if _, err := s.gateway.admitConfirmed(ctx, from, credential.Admin); err != nil {
		return trust.Order{}, err
	}
	if strings.TrimSpace(request.Reason) == "" || len(request.Reason) > trust.MaxReason {
		return trust.Order{}, fail.As(fail.ErrUsage, "the reason must have 1 to %d bytes", trust.MaxReason)
	}
	defer s.activity.reportTo(from)()
	defer s.activity.begin()()
	path, file, err := s.findFile(ctx, string(request.Path), request.Version)
	if err != nil {
		return trust.Order{}, err
	}
	ref, _ := file.Ref()
	finder := newFileFinder(s.replica.store, file.Sum, ref.ID)
	if err := s.giveOrder(ctx, from, finder, state.Takedown{Order: trust.Order{Reason: request.Reason}, Path: control.Path(path)}); err != nil {
		return trust.Order{}, err
	}
	if err := s.replaceEmptyOrders(ctx, from); err != nil {
		return trust.Order{}, err
	}
	order, _ := s.replica.takedowns().Latest(file.Sum)
	return order, nil
}

// giveOrder completes a takedown with what a search finds, and commits it.
func (s *adminService) giveOrder(ctx context.Context, from control.Caller, finder *fileFinder, takedown state.Takedown) error {
	// Publishes wait only for the second search, of the versions made during the first.
	if _, err := finder.search(ctx, view(s.replica, (*state.State).Roots)); err != nil {
		return err
	}
	unlock, err := s.gateway.lockHead(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	for {
		takedown.Head, err = finder.search(ctx, view(s.replica, (*state.State).Roots))
		if err != nil || (takedown.Replaces != 0 && (finder.embedded || finder.unread)) {
			return err
		}
		takedown.Order = finder.order(takedown.Order.Reason, takedown.Head)
		takedown.Path = cmp.Or(takedown.Path, control.Path(finder.path))
		err = s.gateway.propose(state.Command{By: from.Identity, Takedown: &takedown}).Err
		if !errors.Is(err, state.ErrStale) {
			return err
		}
	}
}

// replaceEmptyOrders gives again each order that erased nothing, because another file contained
// its own, if none does now.
func (s *adminService) replaceEmptyOrders(ctx context.Context, from control.Caller) error {
	empty := slices.DeleteFunc(slices.Clone(s.replica.takedowns().Orders), func(o trust.Order) bool { return o.Lifted || len(o.Objects) > 0 })
	for _, order := range slices.Backward(empty) { // a container is usually taken down after what it contains
		// The order doesn't name the file's chunk list, and what contains that can't be seen without it.
		first := newFileFinder(s.replica.store, order.File)
		if _, err := first.search(ctx, view(s.replica, (*state.State).Roots)); err != nil {
			return err
		}
		if len(first.objects) == 0 {
			first.objects = []object.ID{order.File}
		}
		finder := newFileFinder(s.replica.store, order.File, first.objects...)
		if err := s.giveOrder(ctx, from, finder, state.Takedown{Order: order, Replaces: order.ID}); err != nil {
			return err
		}
	}
	return nil
}

// findFile returns the file that a path leads to in a version, or in the newest, and its real path.
func (s *adminService) findFile(ctx context.Context, path string, version uint64) (resolved string, file manifest.Entry, err error) {
	head := s.replica.head().Version
	version = cmp.Or(version, head)
	if version == 0 || version > head {
		return "", file, fail.As(fail.ErrNotFound, "there is no version %d: the newest is %d", version, head)
	}
	root, release, err := s.replica.store.Acquire(version)
	if _, retained := s.replica.root(version); retained && errors.Is(err, store.ErrNotHeld) {
		err = &control.RetryError{Reason: fmt.Sprint("the leader is still storing version ", version)}
	}
	if err != nil {
		return "", file, err
	}
	defer release()
	resolved, file, err = manifest.Tree{Nodes: commit.Retained(s.replica.store.Nodes()), Root: root.Tree}.Resolve(ctx, path)
	switch {
	case err != nil:
		err = fmt.Errorf("version %d: %w", version, err)
	case file.Kind != manifest.File:
		err = fail.As(fail.ErrUsage, "%q is a folder: take its files down one at a time", path)
	case file.Size == 0:
		err = fail.As(fail.ErrUsage, "%q is empty, so it has no bytes to withdraw: publish its deletion", path)
	}
	return resolved, file, err
}

// readTakedowns reports the orders, and who has complied with them.
func (s *adminService) readTakedowns(ctx context.Context, from control.Caller, _ control.None) (control.Compliance, error) {
	leader, _, err := s.gateway.admit(ctx, from, credential.Admin)
	if err != nil {
		return control.Compliance{}, err
	}
	if err := s.gateway.confirm(ctx); err != nil {
		return control.Compliance{}, err
	}
	members := s.probe.askAll(ctx)
	mirrors := leader.register.View(time.Now()).Mirrors
	// The orders are read last, so that no server has had later ones from this origin.
	orders := view(s.replica, (*state.State).TakedownsNote)
	stateOf := func(answered, tooOld bool, erased uint64) control.ComplianceState {
		switch {
		case erased >= orders.Serial:
			return control.Complied
		case tooOld:
			return control.TooOld
		case !answered:
			return control.Silent
		}
		return control.Pending
	}
	report := control.Compliance{Orders: orders.Orders, Head: s.replica.head().Version}
	for _, m := range members {
		report.Servers = append(report.Servers, control.ServerCompliance{Name: m.address, Role: "origin", State: stateOf(m.answered, false, m.Erased)})
	}
	sum := object.Sum(orders.Note)
	states := map[string]control.ComplianceState{}
	for _, m := range mirrors {
		states[m.Name] = stateOf(m.Alive, m.Alive && m.Release == "", m.Erased)
		otherNote := m.Erased == orders.Serial && !m.ErasedNote.IsZero() && m.ErasedNote != sum
		if m.Erased > orders.Serial || otherNote {
			states[m.Name] = control.Misled
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.replica.grantedMirrors())) {
		report.Servers = append(report.Servers, control.ServerCompliance{Name: name, Role: "mirror", State: cmp.Or(states[name], control.Silent)})
	}
	return report, nil
}
