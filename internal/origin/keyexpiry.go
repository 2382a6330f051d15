package origin

import (
	"context"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/origin/state"
)

func (g *gateway) hasDueKeys() bool {
	now := g.clock.now(reading{})
	return view(g.replica, func(s *state.State) bool { return s.HasDueKeys(now) })
}

// expireDueKeys has the log end the keys whose time is up. Only the log's word counts, so no
// caller is told of an expiry that another leader, or this one's clock, could take back.
func (g *gateway) expireDueKeys(ctx context.Context) error {
	if !g.hasDueKeys() {
		return nil
	}
	unlock, err := g.expiring.Lock(ctx, struct{}{})
	if err != nil {
		return err
	}
	defer unlock()
	if !g.hasDueKeys() {
		return nil
	}
	return g.propose(state.Command{}).Err // its date is all that is needed
}

// keepExpiringKeys ends keys on time even if nobody calls, and has the register forget such mirrors, until ctx ends.
func (g *gateway) keepExpiringKeys(ctx context.Context, register *fleet.Register) {
	warn := warnOnce(g.replica.log, "can't record that a key has expired")
	granted := g.replica.grantedMirrors()
	delay.Every(ctx, announceEvery, func() {
		warn(ctx, g.expireDueKeys(ctx))
		before := granted
		granted = g.replica.grantedMirrors()
		for name := range before {
			if !granted[name] {
				register.Forget(name)
			}
		}
	})
}
