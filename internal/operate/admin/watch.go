package admin

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sort"
	"time"

	"github.com/harborline/slipway/internal/base/config"
	"github.com/harborline/slipway/internal/base/delay"
)

// watchEvery is short beside the age of a node's view of the fleet.
const watchEvery = viewAge / 4

// ReadHead returns the origin's newest version, as a reader can learn it.
func ReadHead(ctx context.Context, repo config.Repo, timeout time.Duration) (uint64, error) {
	status, err := poll(ctx, repo, askAsReader, timeout, func(Status) error { return nil })
	return max(status.Version, status.NewestKnown), err
}

// askAsReader is askOrigin by way of origin_urls, if there are any. They may all lead to followers.
func askAsReader(ctx context.Context, repo config.Repo) (_ Status, err error) {
	if len(repo.PublicURLs) == 0 {
		return askOrigin(ctx, repo)
	}
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	urls := repo.OriginURLs()
	answers := make(chan nodeAnswer, len(urls))
	for _, url := range urls {
		go func() {
			status, err := askNode(ctx, url)
			if err == nil && !status.fromLeader() {
				err = status.readFleet(ctx)
			}
			answers <- nodeAnswer{status, err}
		}()
	}
	for range urls {
		a := <-answers
		if a.err == nil {
			return a.Status, nil
		}
		err = a.err
	}
	return Status{}, fmt.Errorf("no origin node describes the fleet: %w", err)
}

// AwaitReached returns the newest version that a share of all known mirrors has, once that is above after. With a share
// of 0 it is the origin's head. It waits for as long as ctx lasts, and says why each time that patience has passed in vain.
func AwaitReached(ctx context.Context, repo config.Repo, share float64, after uint64, patience time.Duration, log *slog.Logger) (uint64, error) {
	for since := time.Now(); ; {
		status, err := askAsReader(ctx, repo)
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
