package mirror

import (
	"context"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve"
)

// A witness may have stopped hearing from a mirror without knowing it: the mirror has left it and can't say so, or its
// address is a balancer's. The origin's nodes are behind every source, so the sources carry watermarks and retractions
// to them, and questions too. /latest doesn't wait for that, so what the nodes remember can only object to a disk, and never vouch for one.

// carry sends a watermark by way of the mirror's sources, and returns what the servers on the way know.
func (w *witnesses) carry(ctx context.Context, ids []string, watermark wire.Watermark) wire.WatermarkReply {
	patience := askTimeout
	if w.sources.fixed != nil { // one that answers for itself in askTimeout waits nearly as long again for others
		patience *= 2
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return wire.CarryWatermark(ctx, w.sources.origins(), wire.NewTrip(), ids, watermark)
}

// keepCarrying keeps the origin's nodes informed of a mirror with fixed sources, as often as of any other, until ctx ends.
func (w *witnesses) keepCarrying(ctx context.Context) {
	names := w.ids()
	for allowance := rate.NewLimiter(rate.Every(burstEnds), burstReports); allowance.Wait(ctx) == nil; {
		version, raised := w.watermark()
		if w.carry(ctx, names, wire.Watermark{Version: version}).Version > version {
			heard := w.carry(ctx, names[:1], wire.Watermark{}).Version
			w.carry(ctx, names[:1], wire.Watermark{Version: heard}) // or the sources would keep this name's last for good
			w.noteHeard(names[0], heard)
		}
		awaitOrTimeout(ctx, raised, jitter(remindEvery))
	}
}

var _ serve.Carrier = node{}

func (n node) CarryTo() (next []*wire.Client, last bool) {
	return n.sources.origins(), false
}
