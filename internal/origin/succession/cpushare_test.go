package succession

import (
	"math"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testnet"
)

func TestTheShareCountsPausesAndNotTheProcessorsSpeed(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		for _, c := range []struct {
			step, everyTenth time.Duration
			want             float64
		}{
			{100 * time.Microsecond, 0, 1},
			{2 * time.Millisecond, 0, 1},
			{100 * time.Microsecond, 1500 * time.Microsecond, 0.4},
		} {
			steps := 0
			share := shareOf(comparison, func() {
				time.Sleep(c.step)
				if steps++; steps%10 == 0 {
					time.Sleep(c.everyTenth)
				}
			})
			if math.Abs(share-c.want) > 0.01 {
				t.Errorf("%+v gave %.2f", c, share)
			}
		}
	})
}
