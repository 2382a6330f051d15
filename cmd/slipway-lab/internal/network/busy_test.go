package network

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

func TestABusyHostIsSlowForATenthOfTheTime(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Hour)
		defer cancel()
		spent := map[units.Rate]time.Duration{}
		var current units.Rate
		since := time.Now()
		err := Busy(ctx, rand.New(rand.NewPCG(1, 1)), 1000, func(_ context.Context, rate units.Rate) error {
			spent[current] += time.Since(since)
			current = rate
			since = time.Now()
			return nil
		})
		if err != nil || current != 1000 || spent[100].Round(time.Hour) != 10*time.Hour {
			t.Errorf("ended at %v with %v, after %v", current, err, spent)
		}
	})
}
