package cache

import (
	"context"
	"strings"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/serve"
	"github.com/harborline/slipway/internal/transfer/bulletin"
)

const (
	// AheadAfter is how many reads of a file earn its next version a fetch before anyone asks.
	AheadAfter = 16
	// maxFamilies bounds the files whose reads are counted, at about 200 bytes each.
	maxFamilies = 1 << 16
	// Of one version's changes, the first maxChanges are looked at, and a part in aheadShare of the cache is fetched at most.
	maxChanges = 200_000
	aheadShare = 10
)

// A prefetcher fetches what replaces the files that are much read. A nil one does nothing.
type prefetcher struct {
	*fetcher
	board *bulletin.Board

	mu sync.Mutex
	// reads counts, by [filename.Family], those since the last fetch ahead.
	reads *simplelru.LRU[string, int]
}

func newPrefetcher(f *fetcher, board *bulletin.Board) *prefetcher {
	reads, _ := simplelru.NewLRU[string, int](maxFamilies, nil) // fails only for a size below 1
	return &prefetcher{fetcher: f, board: board, reads: reads}
}

// NoteRead counts a read.
func (p *prefetcher) NoteRead(path string) {
	const longestPath = 256
	if p == nil || len(path) > longestPath {
		return
	}
	family := filename.Family(strings.Clone(path))
	p.mu.Lock()
	defer p.mu.Unlock()
	count, _ := p.reads.Get(family)
	p.reads.Add(family, count+1)
}

// spend reports whether a path's reads have earned a fetch. They then count from zero, so each fetch is paid for.
func (p *prefetcher) spend(path string) bool {
	family := filename.Family(path)
	p.mu.Lock()
	defer p.mu.Unlock()
	count, _ := p.reads.Peek(family)
	return count >= AheadAfter && p.reads.Remove(family)
}

// run follows the version on offer until ctx ends. Whatever it fails to fetch is only a miss.
func (p *prefetcher) run(ctx context.Context, paused func() bool) {
	var last trust.SignedRoot
	for {
		if _, err := p.board.Wait(ctx, func(s *bulletin.State) bool { return s.Whole > last.Version }); err != nil {
			return
		}
		s := p.versions.newest()
		if s == nil || s.Root().Version <= last.Version {
			delay.For(ctx, leastPause)
			continue
		}
		if last.Version != 0 && !paused() {
			_ = p.fetchChanges(ctx, s, last.Tree, uint64(p.objects.limit()/aheadShare), p.board, p.spend)
		}
		last = s.Root()
	}
}

// FetchChanges fetches some of the files that a version has and an older tree hasn't, up to half of the cache's size.
func (c *Cache) FetchChanges(ctx context.Context, from object.ID, version uint64, wanted func(path string) bool) error {
	s, err := c.reader.At(ctx, version)
	if err != nil {
		return err
	}
	defer s.Close()
	return c.fetcher.fetchChanges(serve.ForVersion(ctx, version), s, from, uint64(c.fetcher.objects.limit()/2), c.board, wanted)
}

func (f *fetcher) fetchChanges(ctx context.Context, s *session.Session, from object.ID, room uint64, board *bulletin.Board, wanted func(string) bool) error {
	changes := 0
	for change, err := range s.DiffTrees(ctx, from, s.Root().Tree) {
		if changes++; err != nil || changes > maxChanges {
			return err
		}
		file := change.New
		if file.Kind != manifest.File || file.Size > room || board.State().Takedowns.Check(file.Sum) != nil || !wanted(change.Path) {
			continue
		}
		room -= file.Size
		for _, err := range f.Chunks(ctx, file, 0, file.Size) {
			if err != nil {
				return err
			}
		}
	}
	return nil
}
