package session

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/hedge"
	"github.com/harborline/slipway/internal/read/session/silence"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

// fetch calls each once for every distinct item, never concurrently. It is the
// only way by which a session gets content that it must have.
func (s *Session) fetch(ctx context.Context, items []fetch.Item, each func(object.Object) error) error {
	ctx = s.reader.timed(ctx)
	if err := s.hold.begin(ctx); err != nil {
		return err
	}
	defer s.hold.end()
	var remote []fetch.Item
	seen := make(map[object.ID]bool, len(items))
	for _, item := range items {
		if seen[item.ID] {
			continue
		}
		seen[item.ID] = true
		if o, ok := s.recent.get(item.ID); !ok {
			remote = append(remote, item)
		} else if err := each(o); err != nil {
			return err
		}
	}
	if len(remote) == 0 {
		return nil
	}
	if s.staged != nil {
		return s.staged.fetch(ctx, remote, each)
	}
	return s.fetchInTime(ctx, remote, each)
}

// fetchInTime fetches under the read's clock.
func (s *Session) fetchInTime(ctx context.Context, items []fetch.Item, each func(object.Object) error) error {
	clock := silence.Of(ctx)
	ctx, done := clock.Wait(ctx)
	defer done()
	err := s.fetchInRounds(ctx, items, func(o object.Object) error {
		clock.Pause()
		defer clock.Resume()
		return each(o)
	})
	if err == nil {
		return nil
	}
	if timedOut(ctx) {
		if errors.Is(err, context.Canceled) {
			err = fail.As(fail.ErrUnavailable, "nothing came from %s or any other server", s.holder)
		}
		return fmt.Errorf("version %d: %w after %v: %w", s.root.Version, silence.ErrTimedOut, clock.Limit, err)
	}
	if _, ok := errors.AsType[*fetch.IncompleteError](err); ok {
		return fmt.Errorf("version %d: %w", s.root.Version, err)
	}
	return err
}

// fetchInRounds asks again for what the pool leaves, once it has looked for other servers.
// It goes on while a server is silent or breaks off its replies, unless the rounds have gained
// nothing for the timeout: bytes that add up to nothing mustn't keep a read going for ever.
func (s *Session) fetchInRounds(ctx context.Context, items []fetch.Item, each func(object.Object) error) (failure error) {
	var last *fetch.IncompleteError
	var holders []*wire.Client // those that had the version just before the last round
	defer func() { failure = markInconclusive(failure, holders) }()
	var found []*wire.Client
	for gainedAt := time.Now(); ; {
		err := s.reader.pool.FetchItems(ctx, items, each)
		left, ok := errors.AsType[*fetch.IncompleteError](err)
		if !ok {
			// Beside a silent server the others' refusals end no round.
			if cut, ok := errors.AsType[*fetch.CancelledError](err); ok && cut.Left.Refusals > 0 && timedOut(ctx) {
				last, holders = cut.Left, s.stillHolding(cut.Left.Refusers)
			}
			return mostTelling(ctx, err, last)
		}
		holders = found
		if left.Gained {
			gainedAt = time.Now()
		}
		mayRetry := left.Interrupted && time.Since(gainedAt) < s.reader.opts.Timeout
		if last != nil && !mayRetry {
			return left
		}
		if last != nil && !left.Gained {
			delay.For(ctx, retryPause)
		}
		last = left

		found, err = s.findAnotherHolder(ctx)
		switch {
		case errors.Is(err, fail.ErrExpired):
			return fmt.Errorf("version %d: %w", s.root.Version, err)
		case ctx.Err() != nil:
			return mostTelling(ctx, ctx.Err(), left)
		case err != nil && !mayRetry:
			return left
		}
		items = among(items, left.IDs)
	}
}

func timedOut(ctx context.Context) bool { return errors.Is(context.Cause(ctx), silence.ErrTimedOut) }

// stillHolding returns those of the named servers that soon show that they have the version. It is for a read whose time is up.
func (s *Session) stillHolding(names []string) []*wire.Client {
	ctx, cancel := context.WithTimeout(s.reader.backgroundCtx, hedge.Delay)
	defer cancel()
	servers := slices.DeleteFunc(slices.Concat(s.servers.Mirrors, s.servers.Origins), func(c *wire.Client) bool { return !slices.Contains(names, c.String()) })
	return succeeded(servers, hedge.Ask(ctx, [][]*wire.Client{servers}, s.reader.askRoot(s.root.Version), hedge.AnyAnswer, 0))
}

// inconclusive is a failed fetch that no holder of the version has refused.
type inconclusive struct{ error }

func (e inconclusive) Unwrap() error { return e.error }

// IsInconclusive reports whether a fetch failed with no refusal from a server that holds the version.
// Any other server may lack a file that was never erased, or has been published again.
func IsInconclusive(err error) bool {
	_, is := errors.AsType[inconclusive](err)
	return is
}

func markInconclusive(err error, holders []*wire.Client) error {
	left, ok := errors.AsType[*fetch.IncompleteError](err)
	if !ok || slices.ContainsFunc(holders, func(c *wire.Client) bool { return slices.Contains(left.Refusers, c.String()) }) {
		return err
	}
	return inconclusive{err}
}

// mostTelling returns the servers' last error in place of err, if err is only a timeout.
func mostTelling(ctx context.Context, err error, said *fetch.IncompleteError) error {
	if said != nil && errors.Is(err, context.Canceled) && timedOut(ctx) {
		return said
	}
	return err
}

// among keeps the items that have one of the ids.
func among(items []fetch.Item, ids []object.ID) []fetch.Item {
	kept := make(map[object.ID]bool, len(ids))
	for _, id := range ids {
		kept[id] = true
	}
	return slices.DeleteFunc(items, func(item fetch.Item) bool { return !kept[item.ID] })
}

// findAnotherHolder looks for a server that still holds the version, among other
// mirrors and through an origin's restart.
func (s *Session) findAnotherHolder(ctx context.Context) ([]*wire.Client, error) {
	return retry(ctx, s.reader, !s.servers.Named(), func(ctx context.Context) ([]*wire.Client, error) {
		set := s.reader.known()
		_, holders, err := s.reader.findRoot(ctx, &set, s.root.Version)
		if err != nil {
			return nil, err
		}
		if !set.Named() {
			set.Preferring(holders...).Feed(s.reader.pool)
		}
		return holders, nil
	})
}
