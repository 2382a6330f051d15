package delta

import (
	"context"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
)

const (
	// byteWindow is how much of a file is compared by bytes at a time, against twice
	// as much of the old one.
	byteWindow = 8 << 20
	// tokenWindow is how much of a compressed file is compared by tokens at a time.
	tokenWindow = 3 << 20
	// A window's tokens are looked for at the same place in the old file, give or take
	// the difference in size, up to maxGrowth. Failing that, they are looked for farReach further.
	maxGrowth = 4 << 20
	farReach  = 8 << 20
	// minLost is how many bytes of tokens in a row must be missing for that.
	minLost = 64 << 10
	// blockMargin is how much is read on each side of a changed chunk, for the
	// blocks that cross its ends.
	blockMargin = 192 << 10
	// sameBytes is the likeness above which compressed files are better compared
	// by their bytes, as when only a header differs.
	sameBytes = 0.99
)

// An editedFile is a pair with what all its windows need.
type editedFile struct {
	Pair
	dropped []manifest.Chunk
	coding  coding // nil if it is compared by its bytes
}

// A window is some of a file's added chunks, which are compared apart from the
// others. So a file of any size takes bounded memory, and many cores.
type window struct {
	*editedFile
	wanted []manifest.Chunk
	// The chunks to read of the old file and of the new.
	base, goal []manifest.Chunk
}

// weight is the window's share of maxOpen.
func (w window) weight() int { return min(sizeOf(w.base)+sizeOf(w.goal), maxOpen) }

func (w window) isZstd() bool {
	_, is := w.coding.(zstdCoding)
	return is
}

// windowsOf returns none for a pair that a patch wouldn't shrink.
func (m maker) windowsOf(ctx context.Context, p Pair) (windows []window, _ error) {
	dropped, added := p.changed()
	if len(dropped) == 0 || len(added) == 0 {
		return nil, nil
	}
	if sizeOf(p.New) > sampleFrom {
		if forecast, err := Estimate(ctx, m.objects, p); forecast.Saving == 0 {
			return nil, err
		}
	}
	c, err := m.chooseCoding(ctx, p, dropped, added)
	if err != nil {
		return nil, err
	}
	f := &editedFile{p, dropped, c}
	chunkSize := func(c manifest.Chunk) int { return int(c.Size) }
	if c == nil {
		for wanted := range batches(added, byteWindow, chunkSize) {
			windows = append(windows, window{f, wanted, p.around(dropped, wanted[len(wanted)/2], 2*byteWindow), wanted})
		}
		return windows, nil
	}
	for wanted := range batches(added, tokenWindow, chunkSize) {
		windows = append(windows, window{editedFile: f, wanted: wanted, goal: withMargins(p.New, wanted)}.reaching(0))
	}
	return windows, nil
}

// chooseCoding returns nil for a pair that is best compared by its bytes.
func (m maker) chooseCoding(ctx context.Context, p Pair, dropped, added []manifest.Chunk) (coding, error) {
	c, err := p.codingOf(ctx, m.objects)
	if c == nil {
		return nil, err
	}
	alike, _, err := sampleBytes(ctx, m.objects, p, dropped, added)
	if err != nil || alike > sameBytes {
		return nil, err
	}
	return c.open(ctx, m, p)
}

// reaching returns the window with the base that its tokens would lie in, had
// they moved no further than reach.
func (w window) reaching(reach int64) window {
	growth := min(max(int64(sizeOf(w.New))-int64(sizeOf(w.Old)), -maxGrowth), maxGrowth)
	first, last := w.wanted[0], w.wanted[len(w.wanted)-1]
	// A file that grew by more is taken to have done so evenly.
	excess := float64(int64(sizeOf(w.New))-int64(sizeOf(w.Old))-growth) * float64(first.Offset) / float64(sizeOf(w.New))
	from := int64(first.Offset) - int64(excess) - max(growth, 0) - reach
	to := int64(last.Offset+last.Size) - int64(excess) - min(growth, 0) + reach
	near := slices.DeleteFunc(slices.Clone(w.dropped), func(c manifest.Chunk) bool {
		return int64(c.Offset+c.Size) <= from || int64(c.Offset) >= to
	})
	w.base = withMargins(w.Old, w.around(near, w.wanted[len(w.wanted)/2], tokenWindow+2*(maxGrowth+int(reach))))
	return w
}

// around returns up to size bytes of the dropped chunks: those nearest to where
// a chunk of the new file would lie in the old, if the file grew evenly.
func (p Pair) around(dropped []manifest.Chunk, c manifest.Chunk, size int) []manifest.Chunk {
	centre := func(c manifest.Chunk) float64 { return float64(c.Offset + c.Size/2) }
	place := centre(c) * float64(sizeOf(p.Old)) / float64(sizeOf(p.New))
	for excess := sizeOf(dropped) - size; excess > 0 && len(dropped) > 1; {
		first := dropped[0]
		last := dropped[len(dropped)-1]
		if place-centre(first) > centre(last)-place {
			excess -= int(first.Size)
			dropped = dropped[1:]
		} else {
			excess -= int(last.Size)
			dropped = dropped[:len(dropped)-1]
		}
	}
	return dropped
}

// withMargins returns the changed chunks of a file, and those within blockMargin of one.
func withMargins(file, changed []manifest.Chunk) (near []manifest.Chunk) {
	for _, c := range file {
		for len(changed) > 0 && changed[0].Offset+changed[0].Size+blockMargin <= c.Offset {
			changed = changed[1:]
		}
		if len(changed) > 0 && c.Offset+c.Size+blockMargin > changed[0].Offset {
			near = append(near, c)
		}
	}
	return near
}
