package network

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/harborline/slipway/cmd/slipway-lab/internal/process"
	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/units"
)

const busySpell = 10 * time.Second

// LimitDevice puts a token bucket on what a device sends, in place of its root qdisc.
func LimitDevice(ctx context.Context, place process.Place, device string, rate units.Rate) error {
	return batch(ctx, place, "tc", tokenBucket(device, rate))
}

// Busy plays a shared host until ctx ends: in one spell out of ten, drawn at random,
// it limits the uplink to a tenth. It leaves the uplink at its full rate.
func Busy(ctx context.Context, random *rand.Rand, uplink units.Rate, limit func(context.Context, units.Rate) error) error {
	lasting := context.WithoutCancel(ctx)
	// The first spell is under way already, so that hosts are out of step.
	spell := time.Duration(random.Int64N(int64(busySpell)))
	var current units.Rate
	for ctx.Err() == nil {
		rate := uplink
		if random.IntN(10) == 0 {
			rate /= 10
		}
		if rate != current {
			if err := limit(lasting, rate); err != nil {
				return err
			}
			current = rate
		}
		delay.For(ctx, spell)
		spell = busySpell
	}
	return limit(lasting, uplink)
}
