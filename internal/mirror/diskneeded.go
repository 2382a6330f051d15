package mirror

import (
	"context"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/store"
)

// DiskNeeded is the most that a first copy of a version takes: its files, and
// their manifests and index, and the reserve. Text takes less, since it is stored compressed.
func DiskNeeded(root trust.Root) units.Bytes {
	const perEntry, workingSpace = 250, 64 << 20
	return units.Bytes(root.Size + root.Size/100 + perEntry*root.Count + store.ReserveFor(root.Size) + workingSpace)
}

// LeastDiskNeeded is what it takes at least to follow the repository from a version on, or 0 if no source can tell.
// Compression and repeated content can save any share of a tree's size, so it goes by what the sources' stores take.
// Those also hold the retained versions, as the mirror's will. One with stages or tags tells nothing.
func (m *Mirror) LeastDiskNeeded(ctx context.Context, root trust.Root) units.Bytes {
	if m.checkpoints.catchUp(ctx, askTimeout) != nil {
		return 0
	}
	all, err := m.board.State().Checkpoint.Contents()
	if err != nil || all.Revisions > 0 || slices.ContainsFunc(all.Tags, func(tag checkpoint.Tag) bool { return !tag.Deleted }) {
		return 0
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	sources := m.sources.origins()
	sizes := make([]uint64, len(sources))
	var requests sync.WaitGroup
	for i, source := range sources {
		requests.Go(func() {
			if status, err := source.Status(ctx); err == nil && status.Version >= root.Version {
				sizes[i] = status.DiskBytes * 9 / 10 // the rest may await compaction
			}
		})
	}
	requests.Wait()
	sizes = slices.DeleteFunc(sizes, func(size uint64) bool { return size == 0 })
	if len(sizes) == 0 {
		return 0
	}
	return units.Bytes(min(slices.Min(sizes), root.Size))
}
