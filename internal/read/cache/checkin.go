package cache

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/release"
	"github.com/harborline/slipway/internal/origin/fleet"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/protocol/credential"
	"github.com/harborline/slipway/internal/serve"
)

const (
	checkInTimeout = 5 * time.Second
	// A check-in that fails is tried again after retryCheckIn, and news is looked for every lookEvery.
	retryCheckIn = 3 * time.Second
	lookEvery    = 250 * time.Millisecond
	// leavePatience is how long a stop waits for the origin. One that isn't told unlists the cache for its silence.
	leavePatience = time.Second
)

// membership is a listed cache's tie to the origin. It reports in a mirror's form, and has no plan to follow.
type membership struct {
	name    string
	origin  *control.Client
	started time.Time
	problem atomic.Pointer[string]
}

// join returns nil if the cache has no key.
func join(c Config) (*membership, error) {
	switch {
	case c.Key == "" && c.Advertise != "":
		return nil, fail.As(fail.ErrUsage, `--advertise needs a --key: ask the repository's admin for one from "slipway grant mirror"`)
	case c.Key == "":
		return nil, nil
	}
	key, err := credential.Load(c.Key)
	if err != nil {
		return nil, err
	}
	if key.Role != credential.Mirror {
		return nil, fail.As(fail.ErrUsage, `--key is that of %s %q: give a cache one from "slipway grant mirror"`, key.Role, key.Name)
	}
	origin, err := control.Open(c.Repo, c.Key, checkInTimeout)
	return &membership{name: key.Name, origin: origin, started: time.Now()}, err
}

// checkIns reports to the origin until ctx ends, and then says that the cache is leaving.
func (c *Cache) checkIns(ctx context.Context, server *serve.Server) {
	f := c.fleet
	for ctx.Err() == nil {
		report := c.describe(server)
		f.origin.FollowList(c.board.State().Mirrors.Origins, c.config.Repo.Origins)
		advice, err := control.CheckInCache.Do(ctx, f.origin, report)
		if ctx.Err() != nil {
			break
		}
		if advice.Takedowns > c.board.State().Takedowns.Serial {
			c.reader.AskForTakedowns(ctx)
			c.obey(ctx)
		}
		wait := retryCheckIn
		if err == nil {
			wait = max(advice.Next, time.Second) * 4 / 5
		}
		if err == nil && advice.Unlisted != "" && c.config.Advertise != "" {
			err = errors.New(advice.Unlisted)
		}
		c.report(&f.problem, "The origin doesn't list this cache, so readers may not be sent here", err)
		for due := time.Now().Add(wait); delay.For(ctx, lookEvery) && time.Now().Before(due) && !isNews(report, c.describe(server)); {
			continue
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leavePatience)
	defer cancel()
	report := c.describe(server)
	report.Leaving = true
	if _, err := control.CheckInCache.Do(ctx, f.origin, report); err != nil {
		c.config.Logger.Info("the origin wasn't told of this stop", "cause", err)
	}
}

// isNews reports whether a report is worth an early check-in. A new version isn't, since nobody waits for a cache.
func isNews(last, next fleet.Report) bool {
	return last.Erased != next.Erased || last.Withheld != next.Withheld || last.Spent != next.Spent
}

func (c *Cache) describe(server *serve.Server) fleet.Report {
	state, standing := c.board.State(), c.meter.Standing()
	report := fleet.Report{
		URL: c.config.Advertise, Protocol: fleet.Protocol, Release: release.Version, Version: state.Whole, Size: c.objects.capacity(),
		Profile: c.config.Profile(), Running: time.Since(c.fleet.started), Sent: server.Sent(),
		Link: fleet.Link{Up: server.CurrentUploadLimit()}, Throttle: standing.Throttle, Spent: standing.Spent,
		Withheld: !c.canFetch(),
	}
	report.Erased, report.ErasedNote = state.Erasure()
	if problems := c.problems(); len(problems) > 0 {
		report.Problem = problems[0]
	}
	report.Problem = cmp.Or(report.Problem, standing.Problem())
	return report
}

// canFetch reports whether a miss would be fetched and kept.
func (c *Cache) canFetch() bool {
	return c.versions.newest() != nil && c.followProblem.Load() == nil && c.fetcher.failed.Load() == nil && c.objects.failure.Load() == nil
}
