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

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/filefinder"
	"github.com/harborline/slipway/internal/origin/stage"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/store"
)

// takeDown draws up an order and commits it.
func (s *adminService) takeDown(ctx context.Context, from control.Caller, request control.Takedown) (trust.Order, error) {
	if _, err := s.gateway.admitConfirmed(ctx, from, control.MayAdminister); err != nil {
		return trust.Order{}, err
	}
	if strings.TrimSpace(request.Reason) == "" || len(request.Reason) > trust.MaxReason {
		return trust.Order{}, fail.As(fail.ErrUsage, "the reason must have 1 to %d bytes", trust.MaxReason)
	}
	defer s.activity.reportTo(from)()
	defer s.activity.begin()()
	path, file, err := s.findNamed(ctx, request)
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

// giveOrder commits a takedown. Its order has the file, the reason and any objects that are known,
// and a search of the store's refs adds the rest.
func (g *gateway) giveOrder(ctx context.Context, by credential.Identity, takedown state.Takedown) error {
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
		if takedown.Late != nil && finder.Path() != "" { // a retired key may withhold a file, but not erase it
			takedown.Order = takedown.Order.AsUnconfirmed()
		}
		takedown.Path = cmp.Or(takedown.Path, control.Path(finder.Path()))
		err = g.propose(state.Command{By: by, Takedown: &takedown}).Err
		if !errors.Is(err, state.ErrStale) {
			return err
		}
	}
}

// keepOrdersComplete calls replaceEmptyOrders and restoreRepublished now and then, until ctx ends.
func (g *gateway) keepOrdersComplete(ctx context.Context) {
	warn := warnOnce(g.replica.log, "can't bring the takedown orders up to date")
	delay.Every(ctx, time.Minute, func() { warn(ctx, errors.Join(g.replaceEmptyOrders(ctx), g.restoreRepublished(ctx))) })
}

func (s *adminService) findNamed(ctx context.Context, request control.Takedown) (path string, file manifest.Entry, err error) {
	path = string(request.Path)
	if request.Stage.Name == "" {
		return s.findFile(ctx, path, request.Version)
	}
	file, err = s.publishes.findStagedFile(ctx, request.Stage, path)
	return path, file, err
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
