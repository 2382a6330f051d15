package admin

import (
	"context"
	"log/slog"
	"slices"
	"sort"
	"time"

	"github.com/harborline/slipway/internal/config"
	"github.com/harborline/slipway/internal/delay"
)

// watchEvery is short beside the age of a node's view of the fleet.
const watchEvery = viewAge / 4

// AwaitReached returns the newest version that a share of all known mirrors has, once that is above after. With a share
// of 0 it is the origin's head. It waits for as long as ctx lasts, and says why each time that patience has passed in vain.
func AwaitReached(ctx context.Context, repo config.Repo, share float64, after uint64, patience time.Duration, log *slog.Logger) (uint64, error) {
	for since := time.Now(); ; {
		status, err := askOrigin(ctx, repo)
		if err == nil {
			if reached := status.reached(share); reached > after {
				return reached, nil
			}
			if status.Version > after {
				err = (&Goal{Version: after + 1, Fraction: share}).unmet(status)
			}
		}
		if err == nil {
			since = time.Now()
		} else if time.Since(since) > patience && ctx.Err() == nil {
			log.Warn("still waiting", "because", err)
			since = time.Now()
		}
		if !delay.For(ctx, watchEvery) {
			return 0, ctx.Err()
		}
	}
}

// reached returns the newest version for which a [Goal] with that share is met, or 0.
func (s Status) reached(share float64) uint64 {
	if share == 0 {
		return s.Version
	}
	held := []uint64{0}
	for _, m := range s.Mirrors {
		held = append(held, min(m.Version, s.Version))
	}
	slices.Sort(held)
	met := sort.Search(len(held), func(i int) bool { return (&Goal{Version: held[i], Fraction: share}).unmet(s) != nil })
	return held[max(met-1, 0)]
}
