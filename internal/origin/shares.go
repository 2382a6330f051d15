package origin

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/protocol/credential"
)

// Each publisher has a share of what the leader has, so that one that runs wild holds
// up only itself. Package lease has its share of the disk. These go by key, so that
// a revoked one takes nothing from its successor. Its jobs' keys count as its own.

// perPublisher limits how many calls of one kind each publisher has under way.
type perPublisher struct {
	limit int64

	mu    sync.Mutex
	inUse map[shareKey]*share // so a key that has ended leaves nothing here
}

type shareKey struct {
	key      string
	forStage bool
}

type share struct {
	*semaphore.Weighted
	calls int // that hold a place, or wait for one
}

func (p *perPublisher) acquire(ctx context.Context, by credential.Identity) (release func(), err error) {
	s := p.slotFor(by, false)
	return s.release, s.take(ctx)
}

// slotFor counts the calls for stages apart, so that a fix never waits behind builders that have its key.
func (p *perPublisher) slotFor(by credential.Identity, forStage bool) *slot {
	return &slot{of: p, key: shareKey{by.OwnersKey(), forStage}}
}

// count adds to the calls of a share, and returns it.
func (p *perPublisher) count(key shareKey, calls int) *share {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.inUse == nil {
		p.inUse = map[shareKey]*share{}
	}
	found := p.inUse[key]
	if found == nil {
		found = &share{Weighted: semaphore.NewWeighted(p.limit)}
		p.inUse[key] = found
	}
	if found.calls += calls; found.calls == 0 {
		delete(p.inUse, key)
	}
	return found
}

// A slot is one call's place under the limit, which it may give up and take again.
type slot struct {
	of   *perPublisher
	key  shareKey
	held bool
}

func (s *slot) take(ctx context.Context) error {
	if s.held {
		return nil
	}
	err := s.of.count(s.key, 1).Acquire(ctx, 1)
	if s.held = err == nil; !s.held {
		s.of.count(s.key, -1)
	}
	return err
}

func (s *slot) release() {
	if s.held {
		s.held = false
		s.of.count(s.key, -1).Release(1)
	}
}

const (
	fruitlessBurst     = state.MaxRequests / 4
	fruitlessPerSecond = 1
)

// A fruitlessLimit rate-limits each publisher's decisions that make no version: settles, refusals and no-ops.
// They are cheap to cause, and [state.MaxRequests] of them would push every other publisher's requests out of
// the state, even those under way.
type fruitlessLimit struct {
	byKey sync.Map // of *rate.Limiter
}

func (f *fruitlessLimit) of(by credential.Identity) *rate.Limiter {
	limit := rate.Limit(fruitlessPerSecond)
	if by.Role == credential.Admin {
		limit = rate.Inf
	}
	found, _ := f.byKey.LoadOrStore(by.Key, rate.NewLimiter(limit, fruitlessBurst))
	return found.(*rate.Limiter)
}

// checkFolderBytes refuses an addition to a stage whose paths are so deep that their folders' far outweigh them. A stage
// lists each folder by its whole path, and all its builders wait while that list is sorted.
func (p *publication) checkFolderBytes(ctx context.Context) error {
	if p.Stage == "" || p.by.Role == credential.Admin {
		return nil
	}
	const free, perPathByte = 256 << 10, 32
	credit, last := free, ""
	for c, err := range p.changes(ctx) {
		if err != nil {
			break // the rules meet it again
		}
		credit += perPathByte * len(c.Path)
		for dir := manifest.Parent(c.Path); !manifest.Within(last, dir); dir = manifest.Parent(dir) {
			credit -= len(dir)
		}
		if credit < 0 {
			return fail.As(fail.ErrUsage, "nothing was staged: %.60q... lies too many folders deep for a stage; publish it directly, or with the admin's key", c.Path)
		}
		last = c.Path
	}
	return nil
}
