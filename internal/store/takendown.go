package store

import (
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/trust"
)

// WithdrawnBy returns what [Store.Withdrawn] will say once [Store.Withdraw] has been given the orders.
func WithdrawnBy(orders []trust.Order) func(manifest.Ref) bool {
	all := withdrawalsOf(orders)
	return func(ref manifest.Ref) bool {
		w, found := all[ref.File]
		return found && ref.Stamp <= w.Through
	}
}
