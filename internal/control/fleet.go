package control

import (
	"context"

	"github.com/harborline/slipway/internal/fleet"
)

// CheckIn is the call by which a mirror reports, under its granted key.
const CheckIn Call[fleet.Report, fleet.Advice] = "/v1/check-in"

// CheckIn reports a mirror's state and returns the leader's advice.
func (c *Client) CheckIn(ctx context.Context, report fleet.Report) (fleet.Advice, error) {
	return CheckIn.Do(ctx, c, report)
}
