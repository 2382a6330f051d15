package origin

import (
	"context"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/control"
)

// countersign serves [control.Countersign].
func (s *adminService) countersign(ctx context.Context, from control.Caller, warrants []checkpoint.Warrant) (none control.None, _ error) {
	if _, _, err := s.gateway.admit(ctx, from, control.MayGrantMirrors); err != nil {
		return none, err
	}
	if len(warrants) > control.MaxWarrants {
		return none, fail.As(fail.ErrUsage, "send at most %d warrants at a time", control.MaxWarrants)
	}
	release, err := s.awaitKeyChange(ctx, from)
	if err != nil {
		return none, err
	}
	defer release()
	return none, s.gateway.propose(state.Command{By: from.Identity, Warrants: warrants}).Err
}
