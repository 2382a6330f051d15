package session

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/hedge"
	"github.com/harborline/slipway/internal/read/session/serverset"
)

// Tagged returns the version that a tag keeps. A name never means another, so any server's proof will do.
func (r *Reader) Tagged(ctx context.Context, name string) (version uint64, _ error) {
	if err := checkpoint.CheckTagName(name); err != nil {
		return 0, err
	}
	open := func(chain *trust.Chain, proof []byte) (checkpoint.Tag, error) {
		return checkpoint.OpenTag(chain, name, proof)
	}
	ask := func(ctx context.Context, c *wire.Client) (checkpoint.Tag, error) {
		proof, err := c.TagProof(ctx, name)
		if err != nil {
			return checkpoint.Tag{}, err
		}
		return verify(ctx, r, c, proof, open)
	}
	return retry(ctx, r, len(r.opts.Mirrors) == 0, func(ctx context.Context) (uint64, error) {
		set := r.chooseServers(ctx)
		replies := serverset.Sweep(ctx, r.chooser, set, hedge.Ask(ctx, set.Waves(), ask, hedge.AnyAnswer, 0), ask)
		for _, reply := range replies {
			if reply.Value.Deleted {
				return 0, fail.As(fail.ErrExpired, "the tag %s, of version %d, has been deleted", name, reply.Value.Number)
			}
			if reply.Err == nil {
				return reply.Value.Number, nil
			}
		}
		denies := func(said hedge.Reply[checkpoint.Tag]) bool {
			return set.IsOrigin(said.From) && errors.Is(said.Err, fail.ErrNotFound)
		}
		if slices.ContainsFunc(replies, denies) {
			return 0, fail.As(fail.ErrNotFound, "there is no tag %s", name)
		}
		return 0, fmt.Errorf("no server knows the tag %s: %w", name, hedge.Refused(ctx, replies))
	})
}

// Checkpoint returns the origin's newest or, if mirrors were named, the first of theirs.
func (r *Reader) Checkpoint(ctx context.Context) (*checkpoint.Checkpoint, error) {
	return retry(ctx, r, len(r.opts.Mirrors) == 0, func(ctx context.Context) (*checkpoint.Checkpoint, error) {
		set := r.known()
		servers := set.Origins
		if set.Named() {
			servers = set.Mirrors
		}
		// Asking for the head brings the key lists, and brings an origin node up to date.
		_, from, err := hedge.First(ctx, hedge.Waves(servers, 1), func(ctx context.Context, c *wire.Client) (offer, error) { return r.askHead(ctx, c, !set.Named()) })
		if err != nil {
			return nil, fmt.Errorf("no server gives a checkpoint: %w", err)
		}
		keySeq := r.state.chain().Seq()
		signed, err := r.fetchCheckpoint(ctx, from)
		if errors.Is(err, fail.ErrNotFound) || (err == nil && signed.Position().KeySeq < keySeq) {
			return nil, fail.As(fail.ErrUnavailable, "%s has no checkpoint under the current key", from)
		}
		return signed, err
	})
}

// fetchCheckpoint returns a server's, after any key list that it needs.
func (r *Reader) fetchCheckpoint(ctx context.Context, from *wire.Client) (*checkpoint.Checkpoint, error) {
	return verify(ctx, r, from, nil, func(chain *trust.Chain, _ []byte) (*checkpoint.Checkpoint, error) {
		return from.Checkpoint(ctx, chain, nil)
	})
}

// HeadAt returns the version that was the head at the end of a second, by the origin's clock.
// It first waits until that is final, unless the second is over a minute ahead.
func (r *Reader) HeadAt(ctx context.Context, at time.Time) (version uint64, _ error) {
	if time.Until(at) <= time.Minute {
		if err := r.awaitSettled(ctx, at); err != nil {
			return 0, err
		}
	}
	head, err := r.PinOrigin(ctx)
	if err != nil {
		return 0, err
	}
	defer head.Close()
	signed, err := r.Checkpoint(ctx)
	if err != nil {
		return 0, err
	}
	return HeadAmong(head.History(ctx), signed, at)
}

// awaitSettled returns once the origin says that the version of a second is final. One of 0.8.0 can't, so this machine's clock counts too.
func (r *Reader) awaitSettled(ctx context.Context, at time.Time) error {
	if !delay.For(ctx, time.Until(checkpoint.SettledAt(at))) {
		return ctx.Err()
	}
	_, err := retry(ctx, r, true, func(ctx context.Context) (wire.Head, error) {
		head, _, err := hedge.First(ctx, hedge.Waves(r.known().Origins, 1), func(ctx context.Context, c *wire.Client) (wire.Head, error) { return c.HeadAfter(ctx, at) })
		return head, err
	})
	if err != nil {
		return fmt.Errorf("the origin can't tell which version that was: %w", err)
	}
	return nil
}

// HeadAmong is [Reader.HeadAt] for a caller that has the retained roots, newest first, and knows that the first was still the head after that second.
func HeadAmong(roots iter.Seq2[trust.SignedRoot, error], signed *checkpoint.Checkpoint, at time.Time) (version uint64, _ error) {
	when := at.UTC().Format(time.RFC3339)
	var next trust.SignedRoot
	for root, err := range roots {
		if err != nil {
			return 0, err
		}
		date, known := signed.DateOf(root.Root)
		if !known { // the dates of older versions are displaced too, but a tag has its own
			for _, t := range signed.Tags() {
				if !t.Deleted && t.Since != 0 && t.Since <= at.Unix() && at.Unix() < t.Until {
					return t.Number, nil
				}
			}
		}
		if !known || (date.Unix <= at.Unix() && at.Unix() < date.Unix+date.Slack) {
			return 0, fail.As(fail.ErrUnavailable, "the origin can't tell whether version %d was published before or after %s; name a version by its number", root.Version, when)
		}
		if date.Unix > at.Unix() {
			next = root
			continue
		}
		lasted := func(t checkpoint.Tag) bool { return t.Until > at.Unix() }
		successor, _ := signed.Date(root.Version + 1)
		if next.Version == 0 || successor.Unix > at.Unix() || next.Parent == root.ID() || slices.ContainsFunc(signed.TagsOf(root.Version), lasted) {
			return root.Version, nil
		}
		return 0, fail.As(fail.ErrExpired, "the version of %s has expired; the nearest that are kept are %d before it and %d after it", when, root.Version, next.Version)
	}
	if next.Parent.IsZero() && trust.Epoch(next.Version) == 0 {
		return 0, fail.As(fail.ErrNotFound, "nothing had been published by %s", when)
	}
	return 0, fail.As(fail.ErrExpired, "the version of %s has expired; the oldest that is kept is %d", when, next.Version)
}
