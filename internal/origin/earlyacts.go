package origin

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/origin/state"
)

// Release 0.3.0 keeps no acts, so while some members run it each of the others has only those
// since its own upgrade. The leader pools them before the record is first archived.

// actsCall gives a member's next few pending acts after a log index.
const actsCall control.Call[uint64, []state.Entry] = "/v1/peer/acts"

// actsAtOnce fit in a log entry, whatever their messages.
const actsAtOnce = 128

func (r *replica) serveActs(_ context.Context, _ control.Caller, after uint64) ([]state.Entry, error) {
	acts := slices.DeleteFunc(view(r, (*state.State).RecordSoFar).Pending, func(e state.Entry) bool { return e.Index <= after })
	return acts[:min(len(acts), actsAtOnce)], nil
}

// poolActs passes every member's pending acts through the log.
func (g *gateway) poolActs(ctx context.Context, probe *memberProbe) error {
	pooled := map[uint64]bool{}
	for _, m := range probe.members.Status().Members {
		for after := uint64(0); ; {
			var acts []state.Entry
			var err error
			if m.ID == probe.members.Self {
				acts, err = g.replica.serveActs(ctx, control.Caller{}, after)
			} else {
				acts, err = actsCall.Do(ctx, probe.peers.Control(m.Member), after)
			}
			if err != nil && !errors.Is(err, control.ErrNoSuchCall) { // as on release 0.4.0
				return err
			}
			if len(acts) == 0 {
				break
			}
			after = acts[len(acts)-1].Index
			if acts = slices.DeleteFunc(acts, func(e state.Entry) bool { return pooled[e.Index] }); len(acts) == 0 {
				continue
			}
			if err := g.propose(state.Command{Acts: acts}).Err; err != nil {
				return err
			}
			for _, act := range acts {
				pooled[act.Index] = true
			}
		}
	}
	return nil
}

// requireUpgraded pools the acts if the log is from before every member kept them.
func (g *gateway) requireUpgraded(ctx context.Context, probe *memberProbe) error {
	if view(g.replica, func(s *state.State) bool { return s.Upgraded || s.ClusterVersion() >= state.Version6 }) {
		return nil
	}
	return g.poolActs(ctx, probe)
}
