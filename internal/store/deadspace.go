package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
)

// An extent is a range of a pack. A search holds one for each live object in the packs that have
// dead space: up to 16 MB for 2M objects.
type extent struct{ from, to uint32 }

// searchDeadSpace marks each pack that has a dead copy of a part of a newly purged file.
// The index knows nothing of those copies, and nothing tells what an orphan or a failed write holds.
// The collector must be kept out.
func (er *eraser) searchDeadSpace(ctx context.Context) error {
	er.entries.mu.Lock()
	if len(er.entries.erasure.parts) == 0 {
		er.entries.mu.Unlock()
		return nil
	}
	parts := er.entries.erasure.parts
	// A patch may rebuild a file's chunks ahead of its list, and a tree may lose the list alone. A first copy does neither.
	er.entries.erasure.listMissed = er.entries.erasure.listMissed || (er.entries.erasure.partsUnknown && er.refs.HasHadTree())
	sizes := map[uint32]int64{}
	for _, p := range er.entries.packs.all() {
		p.Suspect = p.Loose > 0
		p.open.Store(p.open.Load() && !p.Suspect) // or later uploads would keep it so
		switch {
		case p.attempted > p.Size:
			p.markToErase()
		case p.Withdrawn || p.waste() == 0:
		case er.entries.erasure.partsUnknown || p.Orphans:
			p.markToErase()
		default:
			sizes[p.Number] = p.Size
		}
	}
	er.entries.mu.Unlock()
	live, err := er.liveExtents(sizes)
	if err != nil {
		return err
	}
	for _, number := range slices.Sorted(maps.Keys(sizes)) {
		p := er.entries.packs.get(number)
		if p == nil {
			continue // a checkpoint has deleted it
		}
		found, err := mayHoldAny(ctx, p, gaps(live[number], sizes[number]), parts)
		if err != nil {
			return err
		}
		if found {
			er.entries.mu.Lock()
			p.markToErase()
			er.entries.mu.Unlock()
		}
	}
	er.entries.mu.Lock()
	er.entries.erasure.endSearch()
	er.entries.mu.Unlock()
	_ = er.checkpoints.checkpoint() // without it, a restart only searches again
	return nil
}

// markGivenUpWrites is for those that came after the search, such as a refused upload's.
func (er *eraser) markGivenUpWrites() {
	if !er.entries.withdrawals().InForce() {
		return
	}
	er.entries.mu.Lock()
	defer er.entries.mu.Unlock()
	for _, p := range er.entries.packs.all() {
		if p.attempted > p.Size {
			p.markToErase()
		}
	}
}

// liveExtents returns the frames that the index points to in the given packs.
func (er *eraser) liveExtents(packs map[uint32]int64) (map[uint32][]extent, error) {
	live := map[uint32][]extent{}
	if len(packs) == 0 {
		return live, nil
	}
	return live, er.index.Each(func(item index.Item) error {
		if int64(item.Offset) < packs[item.Pack] {
			live[item.Pack] = append(live[item.Pack], extent{item.Offset, item.Offset + item.Length})
		}
		return nil
	})
}

// gaps returns what the live frames leave of a pack.
func gaps(live []extent, size int64) (dead []extent) {
	slices.SortFunc(live, func(a, b extent) int { return cmp.Compare(a.from, b.from) })
	at := uint32(len(pack.Header))
	for _, next := range append(live, extent{from: uint32(size)}) {
		if at < next.from {
			dead = append(dead, extent{at, next.from})
		}
		at = next.to
	}
	return dead
}

// mayHoldAny reports whether ranges of a pack have one of the objects, or bytes that can't be told from one.
func mayHoldAny(ctx context.Context, p *packFile, ranges []extent, ids map[object.ID]struct{}) (bool, error) {
	for _, r := range ranges {
		found := false
		intact, err := pack.Scan(p.file, p.Number, int64(r.from), int64(r.to), func(item pack.Item) error {
			_, listed := ids[item.ID]
			found = found || listed
			return ctx.Err()
		})
		if disk.IsBusy(err) || ctx.Err() != nil {
			return false, errors.Join(err, ctx.Err())
		}
		if found || !intact {
			return true, nil
		}
	}
	return false, nil
}
