package origin

import (
	"cmp"
	"errors"

	"github.com/harborline/slipway/internal/origin/standing"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// newStanding says which part of the node knows of each reason. A [control.RetryError]
// sends the caller to another node.
func (n *node) newStanding() *standing.Standing {
	return &standing.Standing{
		standing.Fenced:      n.fence.Check,
		standing.Removed:     n.checkMember,
		standing.Forked:      n.checkNotForked,
		standing.Unproven:    n.checkProven,
		standing.LacksKeys:   n.replica.checkKeysNotLost,
		standing.Halted:      n.checkNotHalted,
		standing.LacksOrders: n.replica.checkOrdersNotLost,
		standing.ExposesFile: n.replica.checkNoFileExposed,
		standing.CutOff:      n.fence.CheckMayPublish,
		standing.Unwitnessed: n.fence.CheckInTouch,
		standing.JustStarted: n.orders.checkInformed,
	}
}

// gate returns a function that says why the node may not do something now.
func (n *node) gate(action standing.Action) func() error {
	return func() error { return n.standing.Check(action) }
}

func (n *node) checkMember() error {
	if n.members.Status().Removed {
		return &control.RetryError{Reason: "this node is no longer a member of the origin"}
	}
	return nil
}

func (n *node) checkNotForked() error {
	if n.members.Status().Forked {
		return &control.RetryError{Reason: "this origin node has another history than its cluster"}
	}
	return nil
}

func (n *node) checkProven() error {
	if status := n.members.Status(); !status.Proven {
		return &control.RetryError{Reason: "this origin node is not yet proven current: " + cmp.Or(status.Waiting, "starting")}
	}
	return nil
}

func (n *node) checkNotHalted() error {
	if halt := view(n.replica, func(s *state.State) string { return s.Halt }); halt != "" {
		return errors.New(halt)
	}
	return nil
}
