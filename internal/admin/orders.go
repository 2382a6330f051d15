package admin

import (
	"context"
	"fmt"
	"log/slog"
	"slices"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/durable"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/trust"
)

// A backup may be older than a takedown, and no mirror may have heard of that. So the admin
// keeps a copy of the orders beside admin.key, and a recovery reads it.

const (
	ordersSuffix = ".takedowns"
	ordersFormat = 1
)

type ordersFile struct {
	Format  int           `json:"format"`
	RootKey string        `json:"root_key"` // names the repository
	Orders  []trust.Order `json:"orders"`
}

// noteOrders copies the origin's orders. A failure is only a warning, since they are in force.
func (a *Admin) noteOrders(ctx context.Context) {
	report, err := control.ReadTakedowns.Do(ctx, a.origin, control.None{})
	if err == nil {
		orders := report.Orders
		noted, _ := notedOrders(a.repo.RootKey, a.keyFile) // a damaged copy is replaced
		for _, note := range noted {
			orders = append(orders, lostOrders(orders, note.Orders)...)
		}
		err = durable.WriteJSON(noteFile(a.keyFile, ordersSuffix), ordersFile{ordersFormat, a.repo.RootKey, orders})
	}
	if err != nil {
		slog.Warn("the takedowns can't be noted beside the admin's key, so a recovery from an older backup would need a mirror for them", "error", err)
	}
}

// refuseIfOrdersLost fails if the origin lacks a noted order. A rotation would
// dismiss the mirrors' copies of it, as it does a thief's.
func (a *Admin) refuseIfOrdersLost(ctx context.Context) error {
	noted, err := notedOrders(a.repo.RootKey, a.keyFile)
	if err != nil {
		return fmt.Errorf("the origin may have lost a takedown that is noted in %w; mend that file, or move it away", err)
	}
	if len(noted) == 0 {
		return nil
	}
	report, err := control.ReadTakedowns.Do(ctx, a.origin, control.None{})
	if err != nil {
		return err
	}
	for _, note := range noted {
		for _, order := range lostOrders(report.Orders, note.Orders) {
			if !order.Lifted {
				return fmt.Errorf("the origin lacks the takedown of SHA-256 %s, which is noted beside the admin's key, so it has lost data: "+
					"run slipway recover, which replaces the key too", order.File)
			}
		}
	}
	return nil
}

// lostOrders returns the noted orders that the origin lacks, as on a backup. It leaves out those against
// a file that the origin refuses anyway, or has had a new order against, since the last order decides.
func lostOrders(held, noted []trust.Order) (lost []trust.Order) {
	heldAgainst := map[object.ID][]trust.Order{}
	for _, order := range held {
		heldAgainst[order.File] = append(heldAgainst[order.File], order)
	}
	sameStamp := func(a, b trust.Order) bool { return a.Stamp == b.Stamp }
	earlier := map[object.ID][]trust.Order{}
	for _, order := range noted {
		known := heldAgainst[order.File]
		before := earlier[order.File]
		earlier[order.File] = append(before, order)
		if len(before) < len(known) || !slices.EqualFunc(known, before[:len(known)], sameStamp) {
			continue
		}
		if len(known) > 0 && !known[len(known)-1].Lifted {
			continue
		}
		lost = append(lost, order)
		if !order.Lifted {
			slog.Warn("the origin has lost an earlier takedown: give it again, or run slipway recover", "sha256", order.File, "reason", order.Reason)
		}
	}
	return lost
}

// notedOrders returns the orders that are noted beside any of the key files.
func notedOrders(rootKey string, keyFiles ...string) (noted []trust.Takedowns, _ error) {
	for _, keyFile := range keyFiles {
		names := existingNotes(keyFile, ordersSuffix)
		if len(names) == 0 && isDangling(keyFile) {
			return nil, fmt.Errorf("%s leads nowhere, and takedowns may be noted beside its target: bring that back, or remove the symlink", keyFile)
		}
		for _, name := range names {
			var file ordersFile
			err := durable.ReadJSON(name, &file)
			if err == nil && file.Format != ordersFormat {
				err = fmt.Errorf("unknown format %d", file.Format)
			}
			if err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
			if file.RootKey == rootKey {
				noted = append(noted, trust.Takedowns{Orders: file.Orders})
			}
		}
	}
	return noted, nil
}
