package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/origin"
	"github.com/harborline/slipway/internal/trust"
	"github.com/harborline/slipway/internal/wire"
)

const (
	rootsAtOnce = 16 // from each server
	// maxListed is more numbers than lie between an honest server's oldest version and its newest.
	maxListed = 1 << 20
	// maxListingFailures in a row end the listing of a server.
	maxListingFailures = 3
	// The listing of the versions that are given up asks each server for maxGivenUp numbers, within givenUpListing.
	maxGivenUp     = 10_000
	givenUpListing = time.Minute
	// maxAskedAgain servers are asked for a root that came without ids, while no root has shown that any are used.
	maxAskedAgain = 8
	// forkSearch bounds the search of one server, which may be slow and have skipped thousands of versions.
	forkSearch = 30 * time.Second
)

// newest returns the highest version whose root has been seen.
func (s *survey) newest() (newest uint64) {
	for version := range s.roots {
		newest = max(newest, version)
	}
	return newest
}

func (s *survey) allRoots() []trust.SignedRoot {
	return slices.Concat(slices.Collect(maps.Values(s.roots))...)
}

// listVersions takes the roots of every server's versions above those that the log marks
// as committed.
func (s *survey) listVersions(ctx context.Context, log origin.Survivor) error {
	upTo := s.UpTo
	last := s.newest() // no server can hold a version above the newest that verifies
	last = min(last, cmp.Or(upTo, last))
	eachOf(s.all(), func(server *server) {
		if newest := min(server.news.Whole, last); newest > log.Committed && !s.mayBeThiefs(server.address) {
			server.err = cmp.Or(server.err, s.list(ctx, server, log, newest))
		}
	})
	if upTo > 0 {
		s.listGivenUp(ctx, log, upTo)
	}
	return ctx.Err()
}

func (s *survey) list(ctx context.Context, server *server, log origin.Survivor, newest uint64) error {
	status, err := patiently(ctx, server.Status)
	if err != nil {
		return err
	}
	ask := s.rootsOf(server, status, log)
	var versions []uint64
	keys := s.chain.Latest()
	for version := keys.Before(newest + 1); version > log.Committed && version >= status.Oldest; version = keys.Before(version) {
		if len(versions) == maxListed {
			return fmt.Errorf("it has numbers from %d to %d, which are too many to ask for; if a stolen key signed the last, give --up-to", status.Oldest, newest)
		}
		versions = append(versions, version)
	}

	// At the first failure, which may be a limit on requests, go on with one at a time.
	group, hurried := errgroup.WithContext(ctx)
	group.SetLimit(rootsAtOnce)
	settled := make([]bool, len(versions))
	for i := 0; i < len(versions) && hurried.Err() == nil; i++ {
		group.Go(func() error {
			err := s.takeRoot(hurried, ask, versions[i], keepsNames(status))
			settled[i] = err == nil
			return err
		})
	}
	_ = group.Wait() // each that failed is asked again
	failures := 0
	for i, version := range versions {
		if settled[i] {
			continue
		}
		if failures < maxListingFailures {
			err := s.takeRoot(ctx, ask, version, keepsNames(status))
			if err == nil {
				failures = 0
				continue
			}
			failures++
			server.listErr = fmt.Errorf("version %d: %w", version, err)
		}
		server.unlisted = append(server.unlisted, version)
	}
	server.shared = s.findFork(ctx, ask, log, status.Oldest)
	return nil
}

// findFork takes a server's roots from the log's last committed version that is wanted down to one that they share, which it returns.
// That is the first, unless a backup was started without a recovery. A failure only ends the search.
func (s *survey) findFork(ctx context.Context, ask rootSource, log origin.Survivor, oldest uint64) (shared uint64) {
	ctx, cancel := context.WithTimeout(ctx, forkSearch)
	defer cancel()
	keys := s.chain.Latest()
	last := min(log.Committed, cmp.Or(s.UpTo, log.Committed))
	for version := keys.Before(last + 1); version >= max(1, oldest); version = keys.Before(version) {
		own, retained := log.Root(version)
		if !retained {
			return 0
		}
		note, err := patiently(ctx, func(ctx context.Context) ([]byte, error) { return ask(ctx, version) })
		if errors.Is(err, wire.ErrNotHeld) {
			continue
		}
		if theirs, _ := trust.ParseRoot(note); err == nil && theirs.Root == own.Root {
			return version
		}
		if err != nil || s.addRoot(s.chain, note) != nil {
			return 0
		}
	}
	return 0
}

// listGivenUp takes the roots above upTo, which show the files that need a new time. A thief
// may have signed and be serving them, so it does without any that it can't get soon.
func (s *survey) listGivenUp(ctx context.Context, log origin.Survivor, upTo uint64) {
	ctx, cancel := context.WithTimeout(ctx, givenUpListing)
	defer cancel()
	last := s.newest()
	keys := s.chain.Latest()
	eachOf(s.all(), func(server *server) {
		newest := min(server.news.Whole, last)
		if newest <= upTo {
			return
		}
		status, err := patiently(ctx, server.Status)
		if err != nil {
			return
		}
		ask := s.rootsOf(server, status, log)
		if upTo <= log.Committed && !s.mayBeThiefs(server.address) { // or else its listing has searched
			server.shared = s.findFork(ctx, ask, log, status.Oldest)
		}
		group, asking := errgroup.WithContext(ctx)
		group.SetLimit(rootsAtOnce)
		version := keys.Before(newest + 1)
		for n := 0; n < maxGivenUp && version > upTo && version >= status.Oldest && asking.Err() == nil; n++ {
			wanted := version
			group.Go(func() error { return s.takeRoot(asking, ask, wanted, false) })
			version = keys.Before(version)
		}
		_ = group.Wait()
	})
}

// A rootSource gives a version's signed root.
type rootSource func(ctx context.Context, version uint64) ([]byte, error)

// rootsOf returns the way to a server's roots. An origin node that isn't proven gives readers none.
func (s *survey) rootsOf(server *server, status wire.Status, log origin.Survivor) rootSource {
	if status.Version > 0 || server.log == nil {
		return func(ctx context.Context, version uint64) ([]byte, error) {
			note, err := server.Root(ctx, version)
			if err == nil && s.mayBeForged(server, note) {
				return nil, wire.ErrNotHeld
			}
			return note, err
		}
	}
	return func(ctx context.Context, version uint64) ([]byte, error) {
		note, err := s.nodes.storedRoot(ctx, server.address, version)
		switch {
		case !errors.Is(err, control.ErrNoSuchCall):
			return note, err
		case version <= log.Head:
			return nil, wire.ErrNotHeld // the log has it
		}
		return nil, errors.New("no log has it, and that node's release can't give it: recover on that node instead")
	}
}

// takeRoot asks for a version's root, unless another server has given it.
func (s *survey) takeRoot(ctx context.Context, ask rootSource, version uint64, mayHaveNames bool) error {
	if !s.wantsRoot(version, mayHaveNames) {
		return nil
	}
	note, err := patiently(ctx, func(ctx context.Context) ([]byte, error) { return ask(ctx, version) })
	if errors.Is(err, wire.ErrNotHeld) || errors.Is(err, fail.ErrExpired) {
		return nil // a mirror skips versions
	}
	if err != nil {
		return err
	}
	return s.addRoot(s.chain, note)
}

// wantsRoot reports whether another server's root of a version could add anything.
func (s *survey) wantsRoot(version uint64, mayHaveNames bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	known := s.roots[version]
	switch {
	case len(known) == 0:
		return true
	case s.UpTo > 0: // a thief may have signed another with the last number that is trusted
		return version == s.UpTo
	case hasNames(known[0]) || !mayHaveNames:
		return false
	}
	s.askedAgain[version]++
	return s.usesNames || s.askedAgain[version] <= maxAskedAgain
}

// keepsNames reports whether a server stores a root's [trust.Names]. Release 0.4.0 drops them, and earlier ones don't say what they are.
func keepsNames(status wire.Status) bool { return status.Release != "" && status.Release != "0.4.0" }

func hasNames(root trust.SignedRoot) bool {
	_, found := root.Names()
	return found
}

// found returns what the servers have, for a recovery that continues chain.
func (s *survey) found(chain *trust.Chain) origin.Found {
	found := origin.Found{Chain: chain, Roots: s.allRoots(), Takedowns: slices.Collect(maps.Values(s.orders))}
	servers := s.all()
	slices.SortStableFunc(servers, func(a, b *server) int { return cmp.Compare(b.news.Whole, a.news.Whole) })
	for _, server := range servers {
		switch {
		case server.news.KeySeq == 0:
		case server.log != nil: // so it takes this node for a member
			found.Sources = append(found.Sources, s.nodes.reader(server.address))
		default:
			found.Sources = append(found.Sources, server.Client)
		}
		if server.log != nil {
			found.Shown = append(found.Shown, server.shown)
		}
		found.Shared = append(found.Shared, server.shared)
		if server.clock != nil {
			found.Clocks = append(found.Clocks, *server.clock)
		}
	}
	return found
}
