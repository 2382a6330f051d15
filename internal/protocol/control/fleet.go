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
	return CheckIn.Do(ctx, c, report)
}

// Pledge is the call by which a mirror makes, keeps or ends its pledge to stay on one version.
// Only the leader's memory has pledges, since one that is lost merely proves nothing.
const Pledge Call[PledgeRequest, PledgeReply] = "/v1/pledge"

// PledgeRequest ends the mirror's pledge, unless that is Held and Wanted.
type PledgeRequest struct {
	Held   string `json:"held,omitempty"`
	Wanted bool   `json:"wanted,omitempty"`
}

// PledgeReply has the ID of the pledge that stands: the one held, a new one, or none.
type PledgeReply struct {
	ID string `json:"id,omitempty"`
}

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
