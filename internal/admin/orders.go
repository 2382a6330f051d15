package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/durable"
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
		orders := append(report.Orders, a.ordersMissingFrom(report.Orders)...)
		err = durable.WriteJSON(noteFile(a.keyFile, ordersSuffix), ordersFile{ordersFormat, a.repo.RootKey, orders})
	}
	if err != nil {
		slog.Warn("the takedowns can't be noted beside the admin's key, so a recovery from an older backup would need a mirror for them", "error", err)
	}
}

// ordersMissingFrom returns the noted orders against files that the origin has none for, as on a backup.
func (a *Admin) ordersMissingFrom(origins []trust.Order) (missing []trust.Order) {
	noted, _ := notedOrders(a.repo.RootKey, a.keyFile) // a damaged copy is replaced
	for _, note := range noted {
		for _, order := range note.Orders {
			if slices.ContainsFunc(origins, func(o trust.Order) bool { return o.File == order.File }) {
				continue
			}
			missing = append(missing, order)
			if !order.Lifted {
				slog.Warn("the origin has lost an earlier takedown: give it again, or run slipway recover", "sha256", order.File, "reason", order.Reason)
			}
		}
	}
	return missing
}

// notedOrders returns the orders that are noted beside any of the key files.
func notedOrders(rootKey string, keyFiles ...string) (noted []trust.Takedowns, _ error) {
	for _, keyFile := range keyFiles {
		var file ordersFile
		name := noteFile(keyFile, ordersSuffix)
		err := durable.ReadJSON(name, &file)
		if errors.Is(err, fs.ErrNotExist) && isDangling(keyFile) {
			return nil, fmt.Errorf("%s leads nowhere, and takedowns may be noted beside its target: bring that back, or remove the symlink", keyFile)
		}
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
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
	return noted, nil
}
