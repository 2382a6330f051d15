package redirector

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/cache"
	"github.com/harborline/slipway/internal/read/redirector/pool"
)

// A stock fetches the indexes of a version that no mirror has yet, before that is offered. There is no going back from a version,
// so if the origin then died, no index could be given until it returned.
type stock struct {
	cache  *cache.Cache
	logger *slog.Logger
	// version is the highest whose indexes have been fetched, and news has a value after that has risen.
	version  atomic.Uint64
	news     chan struct{}
	busy     atomic.Bool
	fetching sync.WaitGroup
}

func newStock(c *cache.Cache, logger *slog.Logger) *stock {
	return &stock{cache: c, logger: logger, news: make(chan struct{}, 1)}
}

// allow returns the highest version up to a wanted one that may be offered now, and fetches what that lacks.
// A start waits for nothing, since its floor may come from an old disk.
func (s *stock) allow(ctx context.Context, current, wanted uint64, live []pool.Holding) uint64 {
	var mirrored trust.SignedRoot
	for _, h := range live {
		if h.Weight > 0 && h.Root.Version > mirrored.Version {
			mirrored = h.Root
		}
	}
	ready := max(mirrored.Version, s.version.Load())
	if mirrored.Version == 0 || wanted <= ready {
		return wanted
	}
	if s.busy.CompareAndSwap(false, true) {
		s.fetching.Go(func() { s.fetch(ctx, mirrored, wanted) })
	}
	if current == 0 {
		return wanted
	}
	return ready
}

func (s *stock) fetch(ctx context.Context, mirrored trust.SignedRoot, version uint64) {
	defer s.busy.Store(false)
	isIndex := func(path string) bool {
		return filename.IsRewritten(path) || filename.KindOf(path) == filename.HashedIndex
	}
	if err := s.cache.FetchChanges(ctx, mirrored.Tree, version, isIndex); err != nil {
		s.logger.Debug("the indexes of a version that no mirror has could not be fetched", "version", version, "cause", err)
		delay.For(ctx, longestPause)
		return
	}
	s.version.Store(version)
	select {
	case s.news <- struct{}{}:
	default:
	}
}
