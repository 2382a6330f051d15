package control

import (
	"context"
	"io"
	"net/http"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/origin/fleet"
)

// CheckIn is the call by which a mirror reports, under its granted key.
const CheckIn Call[fleet.Report, fleet.Advice] = "/v1/check-in"

// CheckIn reports a mirror's state and returns the leader's advice.
func (c *Client) CheckIn(ctx context.Context, report fleet.Report) (fleet.Advice, error) {
	report.Protocol = fleet.Protocol
	return CheckIn.Do(ctx, c, report)
}

// Pledge is the call by which a mirror on 0.7.0 asks for a pledge to stay on one version, or for its end.
// The empty reply says that none stands. Without one, such a mirror would hold /latest back for good.
const Pledge Call[None, None] = "/v1/pledge"

// WantsLate asks whether the origin has yet to read a checkpoint from before a recovery.
const WantsLate Call[checkpoint.Position, bool] = "/v1/late/wanted"

const latePath = "/v1/late"

// SendLate gives the origin such a checkpoint, if it wants it.
func (c *Client) SendLate(ctx context.Context, late *checkpoint.Checkpoint) error {
	wanted, err := WantsLate.Do(ctx, c, late.Position())
	if !wanted {
		return err
	}
	return c.do(ctx, latePath, fromBytes(late.Encode(0)), &None{})
}

// HandleLate serves [Client.SendLate] on mux.
func HandleLate(mux *http.ServeMux, serve func(context.Context, Caller, io.Reader) error) {
	handle(mux, latePath, func(r *http.Request, from Caller) (any, error) {
		return None{}, serve(r.Context(), from, io.LimitReader(r.Body, checkpoint.MaxSize))
	})
}
