package admin

import (
	"context"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/protocol/control"
)

// witnessWait lets the mirrors check in with a new leader, or that notice that the admin has revoked those which it missed.
const witnessWait = 10 * time.Second

// CheckInTouch fails if the leader says that it is cut off from a voter and nine tenths of the mirrors.
// Such nodes take revocations and takedowns, but an origin that was recovered beyond the cut won't have them.
func (a *Admin) CheckInTouch(ctx context.Context) error {
	for deadline := time.Now().Add(witnessWait); ; {
		leader, _ := control.Leads.Do(ctx, a.origin, control.None{}) // an origin with no leader says nothing
		if leader.CutOff == "" {
			return nil
		}
		if time.Now().After(deadline) || !delay.For(ctx, compliancePoll) {
			return fail.As(fail.ErrUnavailable, "%s", leader.CutOff)
		}
	}
}
