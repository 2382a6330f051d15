package delay

import (
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testnet"
)

func TestLoopsThatBeginApartWakeTogether(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		Beat(t.Context(), 2*time.Second)
		began := time.Now()
		time.Sleep(1300 * time.Millisecond)
		for _, period := range []time.Duration{time.Second, 2 * time.Second} {
			if next := NextBeat(period).Sub(began); next != 2*time.Second {
				t.Errorf("a loop of %v wakes %v after a beat", period, next)
			}
		}
	})
}
