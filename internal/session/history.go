package session

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

// rootsAtOnce is how many versions History asks for together.
const rootsAtOnce = 32

// History yields the session's root and then the earlier ones that its servers
// hold, newest first. It crosses the gaps that recoveries, holds and skips leave.
func (s *Session) History(ctx context.Context) iter.Seq2[trust.SignedRoot, error] {
	return func(yield func(trust.SignedRoot, error) bool) {
		if !yield(s.root, nil) {
			return
		}
		keys := s.reader.state.chain().Latest()
		oldest := sync.OnceValues(func() (uint64, error) {
			return retry(ctx, s.reader, true, func(ctx context.Context) (uint64, error) { return s.oldestRetained(ctx) })
		})
		for next := keys.Before(s.root.Version); next > 0; {
			var versions []uint64
			for ; len(versions) < rootsAtOnce && next > 0; next = keys.Before(next) {
				versions = append(versions, next)
			}
			found := false
			for root, err := range s.earlierRoots(ctx, versions) {
				found = true
				if !yield(root, err) || err != nil {
					return
				}
			}
			if found || next == 0 {
				continue
			}
			last, err := oldest()
			if err != nil {
				yield(trust.SignedRoot{}, fmt.Errorf("no server says which version is its oldest: %w", err))
			}
			if err != nil || next < last {
				return
			}
		}
	}
}

// earlierRoots yields the roots of those versions that are held. It asks for them
// together, and again one at a time for any that a busy server turned away.
func (s *Session) earlierRoots(ctx context.Context, versions []uint64) iter.Seq2[trust.SignedRoot, error] {
	return func(yield func(trust.SignedRoot, error) bool) {
		replies := make([]reply[trust.SignedRoot], len(versions))
		var asking sync.WaitGroup
		for i, version := range versions {
			asking.Go(func() { replies[i].value, replies[i].err = s.earlierRoot(ctx, version) })
		}
		asking.Wait()
		for i, r := range replies {
			if r.err != nil {
				r.value, r.err = retry(ctx, s.reader, true, func(ctx context.Context) (trust.SignedRoot, error) { return s.earlierRoot(ctx, versions[i]) })
			}
			if (r.err != nil || r.value.Version != 0) && !yield(r.value, r.err) {
				return
			}
		}
	}
}

// earlierRoot returns a zero root for a version that the servers say they lack.
func (s *Session) earlierRoot(ctx context.Context, version uint64) (trust.SignedRoot, error) {
	set := s.servers
	if !set.named() {
		set.mirrors = set.mirrors[:min(len(set.mirrors), 2)] // most of the range may be expired
		set.spares = nil
	}
	root, _, err := first(ctx, set.waves(), s.reader.askRoot(version))
	said, _ := errors.AsType[refusals](err)
	lacking := slices.ContainsFunc(said, func(r reply[struct{}]) bool {
		return lacksVersion(r.err) && (set.named() || (set.isOrigin(r.from) && s.isGone(ctx, r, version)))
	})
	if lacking && (!set.named() || !anyBusy(said)) {
		return trust.SignedRoot{}, nil
	}
	if err != nil {
		return root, fmt.Errorf("version %d: %w", version, err)
	}
	return root, nil
}

// isGone reports whether an origin node that lacked a version is past it. One that is behind says the same of all later versions.
func (s *Session) isGone(ctx context.Context, said reply[struct{}], version uint64) bool {
	if !errors.Is(said.err, wire.ErrNotHeld) {
		return true
	}
	ask := func(ctx context.Context, c server) (bool, error) {
		status, err := c.Status(ctx)
		if err != nil || status.Version < version {
			return false, err
		}
		_, err = c.Root(ctx, version) // it may have caught up meanwhile
		return lacksVersion(err), nil
	}
	gone, _, err := first(ctx, [][]server{{said.from}}, ask)
	return err == nil && gone
}

// oldestRetained returns the lowest version on the named servers, or else on the origin.
func (s *Session) oldestRetained(ctx context.Context) (uint64, error) {
	servers := s.servers.origins
	if s.servers.named() {
		servers = s.servers.mirrors
	}
	ask := func(ctx context.Context, c server) (wire.Status, error) { return c.Status(ctx) }
	replies := hedge(ctx, [][]server{servers}, ask, anyAnswer, hedgeDelay)
	oldest := uint64(math.MaxUint64)
	for _, r := range replies {
		if r.err == nil && r.value.Oldest > 0 {
			oldest = min(oldest, r.value.Oldest)
		}
	}
	if oldest == math.MaxUint64 || (s.servers.named() && anyBusy(replies)) {
		return 0, refused(ctx, slices.DeleteFunc(replies, func(r reply[wire.Status]) bool { return r.err == nil }))
	}
	return oldest, nil
}

// anyBusy reports whether a server is up, and asks to be tried again.
func anyBusy[T any](replies []reply[T]) bool {
	return slices.ContainsFunc(replies, func(r reply[T]) bool { return errors.Is(r.err, wire.ErrBusy) })
}
