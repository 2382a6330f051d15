package origin

import (
	"context"
	"fmt"

	"github.com/harborline/slipway/internal/origin/state"
)

// requireUpgraded returns nil once the log says that every member can read its
// second format, and has it say so if they all answer now.
//
// A member that is silent may start again on release 0.3.0. It would then stop at
// a takedown's entry, and go on serving the file.
func (g *gateway) requireUpgraded(ctx context.Context, probe *memberProbe) error {
	if g.replica.upgraded() {
		return nil
	}
	for _, m := range probe.askAll(ctx) {
		if !m.answered {
			return fmt.Errorf("origin node %s may still run release 0.3.0, which knows nothing of takedowns: "+
				"start it on this release, or run slipway member remove %[1]s", m.address)
		}
	}
	if err := g.poolActs(ctx, probe); err != nil {
		return err
	}
	return g.propose(state.Command{Upgrade: true}).Err
}
