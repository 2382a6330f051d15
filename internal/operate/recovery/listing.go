package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/operate/recovery/plan"
	"github.com/harborline/slipway/internal/protocol/wire"
)

const (
	rootsAtOnce = 16 // from each server
	// maxListed is more numbers than lie between an honest server's oldest version and its newest.
	maxListed = 1 << 20
	// maxListingFailures in a row end the listing of a server.
	maxListingFailures = 3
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
	return slices.Concat(append(slices.Collect(maps.Values(s.roots)), s.retired)...)
}

// logged are the versions that a log marks as committed and retains, oldest first.
type logged []trust.SignedRoot

func (l logged) head() uint64 {
	if len(l) == 0 {
		return 0
	}
	return l[len(l)-1].Version
}

func (l logged) has(note []byte) bool {
	root, _ := trust.ParseRoot(note) // or none
	i, found := slices.BinarySearchFunc(l, root.Version, func(own trust.SignedRoot, version uint64) int { return cmp.Compare(own.Version, version) })
	return found && l[i].Root == root.Root
}

// listVersions takes the roots of every server's versions that the log lacks.
func (s *survey) listVersions(ctx context.Context, log logged) error {
	last := min(s.newest(), s.Limit()) // no server can hold a version above the newest that verifies
	eachOf(s.all(), func(server *server) {
		if server.news.Whole > 0 && !log.has(server.news.Root) {
			server.err = cmp.Or(server.err, s.list(ctx, server, log, min(server.news.Whole, last)))
		}
	})
	return ctx.Err()
}

func (s *survey) list(ctx context.Context, server *server, log logged, newest uint64) error {
	status, err := patiently(ctx, server.Status)
	if err != nil {
		return err
	}
	ask := s.rootsOf(server, status)
	var versions []uint64
	keys := s.chain.Latest()
	gaps := server.Gaps(ctx)
	for version := keys.Before(newest + 1); version > log.head() && version >= status.Oldest; version = gaps.Skip(keys.Before(version)) {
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
			err := s.takeRoot(hurried, ask, versions[i])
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
			err := s.takeRoot(ctx, ask, version)
			if err == nil {
				failures = 0
				continue
			}
			failures++
			server.listErr = fmt.Errorf("version %d: %w", version, err)
		}
		server.unlisted = append(server.unlisted, version)
	}
	s.findFork(ctx, ask, log, status.Oldest, newest)
	return nil
}

// findFork takes a server's roots of the log's versions, from the newest down to one that they share.
// That is the first, unless a backup was started without a recovery. A failure only ends the search.
func (s *survey) findFork(ctx context.Context, ask rootSource, log logged, oldest, newest uint64) {
	if len(log) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, forkSearch)
	defer cancel()
	keys := s.chain.Latest()
	for version := keys.Before(min(newest, log.head()) + 1); version >= max(log[0].Version, oldest); version = keys.Before(version) {
		note, err := patiently(ctx, func(ctx context.Context) ([]byte, error) { return ask(ctx, version) })
		if errors.Is(err, wire.ErrNotHeld) {
			continue
		}
		if err != nil {
			return
		}
		if log.has(note) || s.addRoot(s.chain, note) != nil {
			return
		}
	}
}

// A rootSource gives a version's signed root.
type rootSource func(ctx context.Context, version uint64) ([]byte, error)

// rootsOf returns the way to a server's roots. An origin node that isn't proven gives readers none.
func (s *survey) rootsOf(server *server, status wire.Status) rootSource {
	if status.Version > 0 || server.log == nil {
		return server.Root
	}
	return func(ctx context.Context, version uint64) ([]byte, error) {
		return s.nodes.storedRoot(ctx, server.address, version)
	}
}

// takeRoot asks for a version's root, unless another server has given it.
func (s *survey) takeRoot(ctx context.Context, ask rootSource, version uint64) error {
	if !s.wantsRoot(version) {
		return nil
	}
	note, err := patiently(ctx, func(ctx context.Context) ([]byte, error) { return ask(ctx, version) })
	if errors.Is(err, wire.ErrNotHeld) || errors.Is(err, fail.ErrExpired) {
		return nil // a mirror skips versions
	}
	if err != nil {
		return err
	}
	s.mu.Lock()
	s.listedBy[version] = ask
	s.mu.Unlock()
	return s.addRoot(s.chain, note)
}

// findOtherHistories takes the roots that checkpoints name from the first number with two contents on.
// A mirror that has moved on to the log's history may hold the last copies of them beneath its head.
func (s *survey) findOtherHistories(ctx context.Context, log plan.LogState) {
	named := map[uint64]map[object.ID]bool{}
	first := uint64(math.MaxUint64)
	for _, account := range append(slices.Collect(maps.Values(s.accounts)), log.Account) {
		for _, v := range account.Versions {
			if named[v.Number] == nil {
				named[v.Number] = map[object.ID]bool{}
			}
			if named[v.Number][v.Root] = true; len(named[v.Number]) > 1 {
				first = min(first, v.Number)
			}
		}
	}
	for _, root := range slices.Concat(s.allRoots(), log.Roots) {
		delete(named[root.Version], root.ID())
	}
	maps.DeleteFunc(named, func(number uint64, unfound map[object.ID]bool) bool { return number < first || len(unfound) == 0 })
	numbers := slices.Sorted(maps.Keys(named))
	eachOf(s.all(), func(server *server) {
		ctx, cancel := context.WithTimeout(ctx, forkSearch)
		defer cancel()
		for _, number := range slices.Backward(numbers) {
			s.mu.Lock()
			wanted := len(named[number]) > 0
			s.mu.Unlock()
			if !wanted || number > server.news.Whole || ctx.Err() != nil {
				continue
			}
			note, err := patiently(ctx, func(ctx context.Context) ([]byte, error) { return server.Root(ctx, number) })
			if err != nil || s.addRoot(s.chain, note) != nil {
				continue // the plan asks about one that nobody gives
			}
			root, _ := trust.ParseRoot(note) // addRoot has read it
			s.mu.Lock()
			delete(named[number], root.ID())
			s.mu.Unlock()
		}
	})
}

// hasExpired reports whether a working origin node, or else the server that listed a version, says that it has expired since.
func (s *survey) hasExpired(ctx context.Context, version uint64) bool {
	var sources []rootSource
	for _, node := range s.workingNodes() {
		sources = append(sources, node.Root)
	}
	if ask, listed := s.listedBy[version]; listed {
		sources = append(sources, ask)
	}
	return slices.ContainsFunc(sources, func(ask rootSource) bool {
		_, err := patiently(ctx, func(ctx context.Context) ([]byte, error) { return ask(ctx, version) })
		return errors.Is(err, fail.ErrExpired)
	})
}

// workingNodes returns the origin's nodes that can still acknowledge publishes, as in a rehearsal.
func (s *survey) workingNodes() []*server {
	return slices.DeleteFunc(s.originNodes(), func(node *server) bool { return !node.working || node.stranger })
}

// wantsRoot reports whether another server's root of a version could add anything.
func (s *survey) wantsRoot(version uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.roots[version]) == 0 || version == s.UpTo // a thief may have signed another with the last number that is trusted
}
