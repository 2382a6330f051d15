package admin

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
)

// fenceOldCluster comes before any change. If the leader is one that a recovery
// left behind, and this machine can find that out, it tells the leader, which
// then sends the change on to the recovered origin.
func (a *Admin) fenceOldCluster(ctx context.Context) error {
	ticket, err := control.Begin.Do(ctx, a.origin, control.None{})
	if errors.Is(err, fail.ErrUnavailable) {
		return err
	}
	if ticket.Doubt == nil { // also after a refusal: an origin that has stopped publishing still takes the admin's changes
		return nil
	}
	chain, err := a.repo.Chain()
	if err != nil {
		return err
	}
	if keyList := ticket.Doubt.Ask(ctx, chain); keyList != nil {
		_, err = control.Fence.Do(ctx, a.origin, keyList)
	}
	return err
}
