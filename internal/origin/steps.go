package origin

import (
	"context"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/transfer/bulletin"
	"github.com/harborline/slipway/internal/transfer/push/bundle"
)

// When versions come faster than the fleet can take them, mirrors are told of several in one step, with one bundle.
// The leader says in the log where each step ends, so all nodes push the same bundles, and all mirrors
// skip the same versions. Publishers, and readers at the origin, never wait for a step. See journal/steps.md.

// leadCheckEvery is how often a node that holds news looks whether it has become the leader.
const leadCheckEvery = 100 * time.Millisecond

// pace marks a command whose versions must wait for a later step.
func (r *replica) pace(command state.Command) state.Command {
	command.MidStep = command.Drafts() > 0 && view(r, (*state.State).AtVersion9) && !r.bundles.Pace.Step(time.Now())
	return command
}

// inStep has apply carry out a command, and ends the step unless the leader said otherwise.
func (r *replica) inStep(command state.Command, apply func()) {
	if command.MidStep {
		r.board.HoldNews()
	}
	before := r.board.State()
	apply()
	if command.EndStep || (command.Drafts() > 0 && !command.MidStep) {
		r.board.ReleaseNews()
		r.bundles.Push(bundle.Step{After: before.Announced().Whole, Through: r.board.State().Whole, Waited: before.HoldsNews()})
	}
}

// endSteps ends each step that is due and that no publish has ended, while this node leads and until ctx ends.
func (g *gateway) endSteps(ctx context.Context) {
	board, pace := g.replica.board, &g.replica.bundles.Pace
	for {
		if _, err := board.Wait(ctx, (*bulletin.State).HoldsNews); err != nil || !delay.For(ctx, pace.Wait(time.Now())) {
			return
		}
		if !board.State().HoldsNews() {
			continue
		}
		if g.checkLeads() != nil || (pace.Step(time.Now()) && g.propose(state.Command{EndStep: true}).Err != nil) {
			delay.For(ctx, leadCheckEvery)
		}
	}
}
