package mirror

import (
	"cmp"
	"context"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/fleet"
	"github.com/harborline/slipway/internal/units"
	"github.com/harborline/slipway/internal/wire"
)

const (
	firstRound    = 32 << 10
	lastRound     = 64 << 20
	perConnection = 128 << 10
	// slowStart is how many round trips a new connection may take to reach its rate.
	slowStart = 16
	// measureTimeout is within the time for which the origin books the server.
	measureTimeout = 25 * time.Second
)

// measureLink times transfers to and from a fast server. limit is what the
// volunteer allows each way, where zero is no limit. received counts the
// mirror's other downloads, which share the link meanwhile. Its other uploads
// go uncounted: the kernel takes them in bursts, which would make a weak relay
// look strong.
func measureLink(ctx context.Context, server *wire.Client, limit fleet.Link, received func() uint64) (link fleet.Link, err error) {
	ctx, cancel := context.WithTimeout(ctx, measureTimeout)
	defer cancel()
	roundTrip := measureTimeout
	for range 3 { // the first also connects
		start := time.Now()
		if err := server.Probe(ctx, 0, 0); err != nil {
			return link, err
		}
		roundTrip = min(roundTrip, time.Since(start))
	}
	link.Down, err = measureRate(roundTrip, limit.Down, received, func(size int) error { return server.Probe(ctx, 0, size) })
	if err == nil {
		link.Up, err = measureRate(roundTrip, limit.Up, func() uint64 { return 0 }, func(size int) error { return server.Probe(ctx, size, 0) })
	}
	return link, err
}

// measureRate moves ever larger rounds of bytes until one lasts long enough to
// show the link's rate, and not its delay or the burst that a shaper lets by.
func measureRate(roundTrip time.Duration, limit units.Rate, other func() uint64, move func(size int) error) (units.Rate, error) {
	limit = cmp.Or(limit, math.MaxUint64)
	longEnough := 120*time.Millisecond + 4*roundTrip
	for size, warm := firstRound, false; ; {
		// A long link needs many connections to fill it, but on a slow one they
		// would only overflow its queue and wait out the losses.
		connections := min(3+int(roundTrip/(5*time.Millisecond)), 1+size/perConnection, 32)
		var round errgroup.Group
		round.SetLimit(connections)
		start, before := time.Now(), other()
		piece := min(size/connections+1, wire.MaxProbe)
		for left := size; left > 0; left -= piece {
			round.Go(func() error { return move(min(left, piece)) })
		}
		if err := round.Wait(); err != nil {
			return 0, err
		}
		took := time.Since(start)
		rate := float64(size) / max(took-roundTrip/2, took/2).Seconds()
		switch {
		case took < longEnough && size < lastRound && float64(size) < float64(limit)*longEnough.Seconds():
			wanted := 1.3 * min(rate, float64(limit)) * longEnough.Seconds()
			size, warm = min(max(int(wanted), size*3/2), 8*size, lastRound), false
		case !warm && took < slowStart*roundTrip:
			warm = true // the round may only have shown TCP's slow start, so make it again
		default:
			return min(units.Rate(rate+float64(other()-before)/took.Seconds()), limit), nil
		}
	}
}
