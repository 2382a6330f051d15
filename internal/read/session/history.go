package session

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/hedge"
)

const (
	// rootsAtOnce is how many versions History asks for together.
	rootsAtOnce = 32
	// mirrorsAsked is how many are asked about each, since most of the range may be expired.
	mirrorsAsked = 2
)

// History yields the session's root and then the earlier ones that its servers
// hold, newest first. It crosses the gaps that recoveries, holds and skips leave.
func (s *Session) History(ctx context.Context) iter.Seq2[trust.SignedRoot, error] {
	return func(yield func(trust.SignedRoot, error) bool) {
		if !yield(s.root, nil) {
			return
		}
		for root, err := range (historyWalk{Session: s}).between(ctx, 0, s.root.Version, func(uint64) bool { return false }) {
			if !yield(root, err) || err != nil {
				return
			}
		}
	}
}

// Retained yields the roots that are held between two versions, newest first, but for those that the caller knows.
// It needs no origin. While that is down it takes a mirror's word that a version has expired,
// and for one that the mirrors only lack it yields an error, and goes on.
func (s *Session) Retained(ctx context.Context, after, before uint64, known func(version uint64) bool) iter.Seq2[trust.SignedRoot, error] {
	return historyWalk{Session: s, believesMirrors: true}.between(ctx, after, before, known)
}

// Expired returns a test of whether the origin and the nearest mirrors have all let a version go. It may miss a few among
// those that they keep. Unlike asking for a version, it extends no retention.
func (s *Session) Expired(ctx context.Context) (func(version uint64) bool, error) {
	servers := slices.Concat(s.servers.Origins, s.servers.Mirrors[:min(len(s.servers.Mirrors), mirrorsAsked)])
	replies := hedge.Ask(ctx, [][]*wire.Client{servers}, askRange, func(versionRange) bool { return false }, 0)
	if !slices.ContainsFunc(replies, func(r hedge.Reply[versionRange]) bool { return r.Value.oldest > 0 && s.servers.IsOrigin(r.From) }) {
		return nil, fail.As(fail.ErrUnavailable, "no origin node says which versions it has")
	}
	held := rangesIn(replies)
	return func(version uint64) bool { return held.highestFrom(version) != version }, nil
}

type historyWalk struct {
	*Session
	believesMirrors bool
}

func (s historyWalk) between(ctx context.Context, after, before uint64, known func(uint64) bool) iter.Seq2[trust.SignedRoot, error] {
	return func(yield func(trust.SignedRoot, error) bool) {
		keys := s.reader.state.chain().Latest()
		var held versionRanges // nil until a whole batch has been asked for in vain
		for next := keys.Before(before); next > after; {
			var versions []uint64
			for ; len(versions) < rootsAtOnce && next > after; next = held.highestFrom(keys.Before(next)) {
				if !known(next) {
					versions = append(versions, next)
				}
			}
			found := false
			for root, err := range s.earlierRoots(ctx, versions) {
				found = found || err == nil
				if !yield(root, err) || err != nil && ctx.Err() != nil {
					return
				}
			}
			if found || next <= after || held != nil {
				continue
			}
			var err error
			held, err = retry(ctx, s.reader, true, s.versionRanges)
			if err != nil {
				yield(trust.SignedRoot{}, fmt.Errorf("no server says which version is its oldest: %w", err))
				return
			}
			next = held.highestFrom(next)
		}
	}
}

// earlierRoots yields the roots of those versions that are held. It asks for them
// together, and again one at a time for any that a busy server turned away.
func (s historyWalk) earlierRoots(ctx context.Context, versions []uint64) iter.Seq2[trust.SignedRoot, error] {
	return func(yield func(trust.SignedRoot, error) bool) {
		replies := make([]hedge.Reply[trust.SignedRoot], len(versions))
		var asking sync.WaitGroup
		for i, version := range versions {
			asking.Go(func() { replies[i].Value, replies[i].Err = s.earlierRoot(ctx, version) })
		}
		asking.Wait()
		for i, r := range replies {
			if r.Err != nil && !s.believesMirrors { // whose caller goes on, and comes back
				r.Value, r.Err = retry(ctx, s.reader, true, func(ctx context.Context) (trust.SignedRoot, error) { return s.earlierRoot(ctx, versions[i]) })
			}
			if (r.Err != nil || r.Value.Version != 0) && !yield(r.Value, r.Err) {
				return
			}
		}
	}
}

// earlierRoot returns a zero root for a version that the servers say they lack.
func (s historyWalk) earlierRoot(ctx context.Context, version uint64) (trust.SignedRoot, error) {
	set := s.servers
	if !set.Named() {
		set.Mirrors = set.Mirrors[:min(len(set.Mirrors), mirrorsAsked)]
		set.Spares = nil
	}
	root, _, err := hedge.First(ctx, set.Waves(), s.reader.askRoot(version))
	said, _ := errors.AsType[hedge.Refusals](err)
	lacking := slices.ContainsFunc(said, func(r hedge.Reply[struct{}]) bool {
		if s.believesMirrors && errors.Is(r.Err, fail.ErrExpired) {
			return true
		}
		return hedge.LacksVersion(r.Err) && (set.Named() || (set.IsOrigin(r.From) && s.isGone(ctx, r, version)))
	})
	if lacking && (!set.Named() || !anyBusy(said)) {
		return trust.SignedRoot{}, nil
	}
	if err != nil {
		return root, fmt.Errorf("version %d: %w", version, err)
	}
	return root, nil
}

// isGone reports whether an origin node that lacked a version is past it. One that is behind says the same of all later versions.
func (s *Session) isGone(ctx context.Context, said hedge.Reply[struct{}], version uint64) bool {
	if !errors.Is(said.Err, wire.ErrNotHeld) {
		return true
	}
	ask := func(ctx context.Context, c *wire.Client) (bool, error) {
		status, err := c.Status(ctx)
		if err != nil {
			return false, err
		}
		if status.Version < version {
			return false, nil
		}
		_, err = c.Root(ctx, version) // it may have caught up meanwhile
		return hedge.LacksVersion(err), nil
	}
	gone, _, err := hedge.First(ctx, [][]*wire.Client{{said.From}}, ask)
	return err == nil && gone
}

// A versionRange says which numbers one server may have.
type versionRange struct {
	oldest uint64
	gaps   wire.Gaps
}

type versionRanges []versionRange

// highestFrom returns the highest number up to a given one that may be held, or 0.
func (all versionRanges) highestFrom(version uint64) (highest uint64) {
	if all == nil {
		return version
	}
	for _, h := range all {
		if candidate := h.gaps.Skip(version); candidate >= h.oldest {
			highest = max(highest, candidate)
		}
	}
	return highest
}

// versionRanges returns those of the named servers, or else of the origin.
func (s historyWalk) versionRanges(ctx context.Context) (versionRanges, error) {
	waves := [][]*wire.Client{s.servers.Origins}
	if s.servers.Named() {
		waves[0] = s.servers.Mirrors
	} else if s.believesMirrors {
		waves = append(waves, s.servers.Mirrors)
	}
	replies := hedge.Ask(ctx, waves, askRange, hedge.AnyAnswer, hedge.Delay)
	all := rangesIn(replies)
	if all == nil || (s.servers.Named() && anyBusy(replies)) {
		return nil, hedge.Refused(ctx, slices.DeleteFunc(replies, func(r hedge.Reply[versionRange]) bool { return r.Err == nil }))
	}
	return all, nil
}

func askRange(ctx context.Context, c *wire.Client) (versionRange, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return versionRange{}, err
	}
	return versionRange{status.Oldest, c.Gaps(ctx)}, nil
}

func rangesIn(replies []hedge.Reply[versionRange]) (all versionRanges) {
	for _, r := range replies {
		if r.Err == nil && r.Value.oldest > 0 {
			all = append(all, r.Value)
		}
	}
	return all
}

// anyBusy reports whether a server is up, and asks to be tried again.
func anyBusy[T any](replies []hedge.Reply[T]) bool {
	return slices.ContainsFunc(replies, func(r hedge.Reply[T]) bool { return errors.Is(r.Err, wire.ErrBusy) })
}
