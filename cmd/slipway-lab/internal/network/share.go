package network

import (
	"context"
	"fmt"

	"github.com/harborline/slipway/internal/base/units"
)

// ShapeTogether limits what the host sends and receives to one rate between
// them, by passing both through one queue. It may be called once.
func (h *Host) ShapeTogether(ctx context.Context, rate units.Rate) error {
	queue := "both-" + h.port
	if err := batch(ctx, nil, "ip", "link add "+queue+" up type ifb"); err != nil {
		return err
	}
	redirect := func(direction string) string {
		return fmt.Sprintf("filter add dev %s %s u32 match u32 0 0 action mirred egress redirect dev %s", h.port, direction, queue)
	}
	return batch(ctx, nil, "tc", tokenBucket(queue, rate), "qdisc add dev "+h.port+" clsact", redirect("ingress"), redirect("egress"))
}
