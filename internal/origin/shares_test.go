//go:build !race

// These make tens of thousands of calls, which take the race detector minutes.

package origin_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// settleMany has so many made-up requests decided, or as many as ctx allows.
func settleMany(ctx context.Context, c *cluster, keyFile string, count int) {
	const callers = 50
	client := c.Client(keyFile)
	var settling sync.WaitGroup
	for caller := range callers {
		settling.Go(func() {
			for i := 0; i <= count/callers && ctx.Err() == nil; i++ {
				_, _, _ = client.Settle(ctx, fmt.Sprintf("999999.%d-%d-%d", count, caller, i))
			}
		})
	}
	settling.Wait()
}

func TestAFloodOfSettlesVoidsNobodyElsesRequest(t *testing.T) {
	simulate(t, 1, func(t *testing.T, c *cluster) {
		honest := c.Client(c.Grant(credential.Publisher, "honest"))
		id := begin(t, honest)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		settleMany(ctx, c, c.Grant(credential.Publisher, "wild"), state.MaxRequests)
		_, err := change{Request: request{ID: id}, Files: files{"f": "one"}}.Send(t.Context(), honest)
		check(t, err)
	})
}
