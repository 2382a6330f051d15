package cache

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/store"
)

const (
	// maxVersions is more than two days of publishes, at one a minute.
	maxVersions = 4096
	// expiryPatience is how long a read of a version that nobody has used lately waits to hear whether it has expired.
	expiryPatience = time.Second
)

// versions has a session for each version that readers use. A session keeps its version held at the sources.
type versions struct {
	reader *session.Reader
	// informed is closed once the sources have had their chance to tell of newer versions and takedowns.
	informed chan struct{}
	ctx      context.Context
	// obey adopts the orders that the reader has heard of.
	obey    func(context.Context)
	opening singleflight.Group
	latest  atomic.Pointer[session.Session]

	mu sync.Mutex
	// sessions has nil for a version that has expired.
	sessions *simplelru.LRU[uint64, *session.Session]
}

func newVersions(ctx context.Context, reader *session.Reader, obey func(context.Context)) *versions {
	v := &versions{reader: reader, obey: obey, informed: make(chan struct{}), ctx: ctx}
	v.sessions, _ = simplelru.NewLRU(maxVersions, func(_ uint64, s *session.Session) { // fails only for a size below 1
		if s != nil {
			_ = s.Close()
		}
	})
	return v
}

// newest returns the session of the version on offer, or nil.
func (v *versions) newest() *session.Session { return v.latest.Load() }

// add returns the session of s's version, which is s unless there was one already.
func (v *versions) add(s *session.Session) *session.Session {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.spareNewest()
	if known, _ := v.sessions.Get(s.Root().Version); known != nil {
		_ = s.Close()
		return known
	}
	v.sessions.Add(s.Root().Version, s)
	return s
}

// spareNewest keeps the version on offer from being the next to be pushed out. The caller holds mu.
func (v *versions) spareNewest() {
	if latest := v.newest(); latest != nil {
		v.sessions.Get(latest.Root().Version)
	}
}

func (v *versions) get(version uint64) (s *session.Session, known bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.sessions.Get(version)
}

func (v *versions) markExpired(version uint64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.spareNewest()
	v.sessions.Remove(version)
	v.sessions.Add(version, nil)
}

func (v *versions) awaitInformed(ctx context.Context) error {
	select {
	case <-v.informed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Open makes sure that the cache knows a version's root, or that it has expired or doesn't exist.
func (v *versions) Open(ctx context.Context, version uint64) error {
	if err := v.awaitInformed(ctx); err != nil {
		return err
	}
	s, known := v.get(version)
	if !known {
		select {
		case opened := <-v.opening.DoChan(strconv.FormatUint(version, 10), func() (any, error) { return nil, v.open(version) }):
			if opened.Err != nil {
				return serve.FetchError{Cause: opened.Err}
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		s, _ = v.get(version)
	}
	if s == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, expiryPatience)
	defer cancel()
	if _, err := s.Top(ctx); errors.Is(err, fail.ErrExpired) {
		v.markExpired(version)
	}
	return nil
}

func (v *versions) open(version uint64) error {
	s, err := v.reader.Reopen(version)
	if err != nil {
		if s, err = v.reader.At(v.ctx, version); err == nil {
			v.obey(v.ctx) // it may be newer than the version on offer
		}
	}
	switch {
	case errors.Is(err, fail.ErrExpired):
		v.markExpired(version)
	case errors.Is(err, fail.ErrNotFound): // it may yet be published
	case err != nil:
		return err
	default:
		v.add(s)
	}
	return nil
}

// AcquireWhole returns the root of a version that has been opened, and keeps that held until release.
func (v *versions) AcquireWhole(version uint64) (root trust.SignedRoot, release func(), err error) {
	s, known := v.get(version)
	if !known {
		return root, nil, store.ErrNotHeld
	}
	if s == nil {
		return root, nil, fail.ErrExpired
	}
	return s.Root(), s.Use(), nil
}

// roots returns those of the open versions, newest first.
func (v *versions) roots() (roots []trust.SignedRoot) {
	v.mu.Lock()
	defer v.mu.Unlock()
	numbers := v.sessions.Keys()
	slices.Sort(numbers)
	for _, number := range slices.Backward(numbers) {
		if s, _ := v.sessions.Peek(number); s != nil {
			roots = append(roots, s.Root())
		}
	}
	return roots
}

func (v *versions) close() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.sessions.Purge()
}
