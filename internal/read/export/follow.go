package export

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/read/session"
)

const (
	// shortestRound keeps a server whose news is false from causing a storm of pins.
	shortestRound = 200 * time.Millisecond
	// quietRound is the least time between updates when no server has news.
	quietRound = time.Second
	// longestSkip bounds the time between looks for a free tree.
	longestSkip = 10 * time.Second
	// longestRetry bounds the pause after failures. A full disk may fail only after a long download.
	longestRetry = 5 * time.Minute
	// longestOutageRetry bounds it while no server can give the version.
	longestOutageRetry = 5 * time.Second
)

// Follow updates the export until ctx ends, and calls switched with each version that enters service.
// It outlasts every failure but a mistake in the options, and damaged records.
func (e *Export) Follow(ctx context.Context, switched func(version uint64)) error {
	if e.reporter != nil {
		reporting, stop := context.WithCancel(ctx)
		var reporter sync.WaitGroup
		reporter.Go(func() { e.keepCheckingIn(reporting) })
		defer reporter.Wait()
		defer stop()
	}
	var last Result
	e.settled = func() {
		if version := e.state.Served.Version; version != last.Version {
			last.Version = version
			switched(version)
		}
	}
	for retry := quietRound; ctx.Err() == nil; {
		started := time.Now()
		s, result, err := e.update(ctx, true)
		if err == nil {
			err = e.startScrub(ctx)
		}
		switch {
		case ctx.Err() != nil:
		case errors.Is(err, fail.ErrUsage) || errors.Is(err, fail.ErrConflict) || errors.Is(err, errDamaged):
			closeSession(s)
			return err
		case err != nil:
			if errors.Is(err, fail.ErrUnavailable) || errors.Is(err, fail.ErrNotFound) {
				retry = min(retry, longestOutageRetry)
			}
			e.logger.Error("the update failed, and the tree in service stays", "error", err, "retry_in", retry)
			e.pause(ctx, retry)
			retry = min(2*retry, longestRetry)
		case result.Skipped != 0:
			if last.Skipped == 0 {
				e.logger.Warn("no tree is free, so versions are skipped until one is", "in_service", result.Version, "newest", result.Skipped)
			}
			last.Skipped = result.Skipped
			e.pause(ctx, min(max(e.opts.Grace/10, shortestRound), longestSkip))
		default:
			last.Skipped = 0
			retry = quietRound
			round := quietRound
			if e.awaitNews(ctx, s) {
				round = shortestRound
			}
			delay.For(ctx, round-time.Since(started))
		}
		closeSession(s)
	}
	return nil
}

// awaitNews waits for a version or an order. The session's server may be silent, or lack the order.
func (e *Export) awaitNews(ctx context.Context, s *session.Session) (news bool) {
	err := e.untilNewOrders(ctx, e.state.Orders.Serial, func(ctx context.Context) error {
		news = s.AwaitNewer(ctx)
		return nil
	})
	return news || err != nil
}

// pause waits, unless there are new orders.
func (e *Export) pause(ctx context.Context, wait time.Duration) {
	_ = e.untilNewOrders(ctx, e.reader.Takedowns(ctx).Serial, func(ctx context.Context) error {
		delay.For(ctx, wait)
		return nil
	})
}

func closeSession(s *session.Session) {
	if s != nil {
		_ = s.Close()
	}
}
