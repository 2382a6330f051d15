package origin

import (
	"context"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// tag serves [control.Tag].
func (g *gateway) tag(ctx context.Context, from control.Caller, t control.Tagging) (version uint64, _ error) {
	if _, _, err := g.admit(ctx, from, control.MayTag); err != nil {
		return 0, err
	}
	if err := checkpoint.CheckTagName(t.Name); err != nil {
		return 0, err
	}
	result := g.propose(state.Command{By: from.Identity, Tag: &t})
	return result.Outcome.Version, result.Err
}

// OnlyTagged is for [serve.TagKeeper].
func (n *node) OnlyTagged(version uint64) bool {
	return view(n.replica, func(s *state.State) bool { return s.Ledger.IsTagOnly(version) })
}
