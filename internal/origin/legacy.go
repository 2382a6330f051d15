package origin

import (
	"context"

	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// This file is only for what earlier releases have stored.

// upgrader is who the record names for what the origin changes by itself after an upgrade.
var upgrader = credential.Identity{Role: credential.Admin, Name: "upgrade"}

// replaceEmptyOrders gives again, with its objects, each order in force that names none. Releases up
// to 0.5.0 stored those for a file that another contained, and no server erases such a file.
func (g *gateway) replaceEmptyOrders(ctx context.Context) error {
	for _, order := range g.replica.takedowns().Orders {
		if order.Lifted || len(order.Objects) > 0 || order.Unconfirmed() {
			continue
		}
		if err := g.giveOrder(ctx, upgrader, state.Takedown{Order: order, Replaces: order.ID}); err != nil {
			return err
		}
	}
	return nil
}

// leaveOldVersions raises a log that an older release left. A member that still runs one then stops, until it is upgraded.
func (g *gateway) leaveOldVersions() error {
	if g.replica.clusterVersion() >= state.OldestVersion {
		return nil
	}
	return g.propose(state.Command{Raise: state.OldestVersion}).Err
}
