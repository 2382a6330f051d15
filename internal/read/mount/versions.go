package mount

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"github.com/harborline/slipway/internal/read/session"
)

const (
	// openVersions is how many sessions stay open. Sharing memory, each is small.
	openVersions = 1024
	// latestFor is how long one answer to "which is the newest" is reused.
	latestFor = 500 * time.Millisecond
)

// versions opens sessions as they are needed, and gives each version a small
// number, its slot, for as long as the mount lasts.
type versions struct {
	reader   *session.Reader
	fixed    uint64
	sessions *lru.Cache[uint64, *session.Session]

	// pinning lets all who wait share one attempt, and its failure.
	pinning singleflight.Group
	pinned  atomic.Pointer[pinned]

	mu      sync.Mutex
	numbers []uint64 // by slot, from slot 1
}

type pinned struct {
	version uint64
	at      time.Time
}

func newVersions(reader *session.Reader, fixed uint64) *versions {
	sessions, _ := lru.NewWithEvict(openVersions, func(_ uint64, s *session.Session) { _ = s.Close() }) // fails only for a size below 1
	return &versions{reader: reader, fixed: fixed, sessions: sessions}
}

func (v *versions) close() { v.sessions.Purge() }

// latest returns the newest version on offer, or the state folder's floor if that is higher.
func (v *versions) latest(ctx context.Context) (uint64, error) {
	if v.fixed != 0 {
		_, err := v.open(ctx, v.fixed)
		return v.fixed, err
	}
	floor, err := v.reader.Floor() // another process may have raised it
	for err == nil {
		if last := v.pinned.Load(); last != nil && time.Since(last.at) <= latestFor && last.version >= floor.Version {
			return last.version, nil
		}
		_, err, _ = v.pinning.Do("", func() (any, error) {
			s, err := v.reader.PinOrFloor(ctx)
			if err == nil {
				v.pinned.Store(&pinned{v.adopt(s).Root().Version, time.Now()})
			}
			return nil, err
		})
	}
	return 0, err
}

func (v *versions) open(ctx context.Context, version uint64) (*session.Session, error) {
	if s, ok := v.sessions.Get(version); ok {
		return s, nil
	}
	s, err := v.reader.At(ctx, version)
	if err != nil {
		return nil, err
	}
	return v.adopt(s), nil
}

// listen keeps a version that needs no server, being cached, aware of takedowns and recoveries.
func (v *versions) listen(ctx context.Context, version uint64) {
	if s, ok := v.sessions.Get(version); ok {
		s.Listen(ctx)
	}
}

// adopt returns the open session on s's version, which is s if there was none.
func (v *versions) adopt(s *session.Session) *session.Session {
	if earlier, ok, _ := v.sessions.PeekOrAdd(s.Root().Version, s); ok {
		_ = s.Close()
		return earlier
	}
	return s
}

func (v *versions) slot(version uint64) uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !slices.Contains(v.numbers, version) {
		v.numbers = append(v.numbers, version)
	}
	return uint64(slices.Index(v.numbers, version)) + 1
}

func (v *versions) number(slot uint64) uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.numbers[slot-1]
}

// listed returns the versions with an open session, in order.
func (v *versions) listed() []uint64 { return slices.Sorted(slices.Values(v.sessions.Keys())) }
