package delta

import (
	"context"
	"io"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

const (
	// window is how much of a file is compared by bytes at a time, against twice
	// as much of the old one.
	window = 8 << 20
	// segmentSize is the output at which a segment is closed.
	segmentSize = 512 << 10
	// Small files are compared side by side, in batches of this many bytes.
	batchSize = 8 << 20
)

// Make writes a patch for the pairs, and tries each segment before it does. It
// leaves out what a patch wouldn't shrink. The same pairs give the same bytes,
// with any number of workers.
func Make(ctx context.Context, objects object.Getter, pairs []Pair, workers int, patch io.Writer) (Stats, error) {
	m := &maker{objects: objects, workers: workers}
	var total Stats
	write := func(segments []made) error {
		for _, s := range segments {
			if _, err := patch.Write(append(appendNumbers(nil, len(s.encoded)), s.encoded...)); err != nil {
				return err
			}
			total.Replaces += s.Replaces
			total.Work += s.Work
		}
		return nil
	}
	for batch := range batches(pairs, batchSize, func(p Pair) int { return sizeOf(p.Old) + sizeOf(p.New) }) {
		var err error
		if len(batch) == 1 {
			err = m.patchFile(ctx, batch[0], write)
		} else {
			err = m.patchSmallFiles(ctx, batch, write)
		}
		if err != nil {
			return Stats{}, err
		}
	}
	return total, nil
}

// batches yields items whose sizes add up to at most limit, or else one alone.
func batches[T any](items []T, limit int, sizeOf func(T) int) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for len(items) > 0 {
			count := 1
			for size := sizeOf(items[0]); count < len(items); count++ {
				size += sizeOf(items[count])
				if size > limit {
					break
				}
			}
			if !yield(items[:count]) {
				return
			}
			items = items[count:]
		}
	}
}

// inParallel returns the results of do for each item, in order.
func inParallel[In, Out any](ctx context.Context, workers int, items []In, do func(context.Context, In) (Out, error)) ([]Out, error) {
	results := make([]Out, len(items))
	if workers == 1 || len(items) == 1 {
		for i, item := range items {
			var err error
			if results[i], err = do(ctx, item); err != nil {
				return nil, err
			}
		}
		return results, nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(workers)
	for i, item := range items {
		group.Go(func() (err error) {
			results[i], err = do(ctx, item)
			return err
		})
	}
	return results, group.Wait()
}

type maker struct {
	objects object.Getter
	workers int
}

// made is an encoded segment.
type made struct {
	encoded []byte
	Stats
}

// patchSmallFiles gives each worker a file at a time, and emits the segments in order.
func (m *maker) patchSmallFiles(ctx context.Context, pairs []Pair, emit func([]made) error) error {
	alone := &maker{objects: m.objects, workers: 1}
	results, err := inParallel(ctx, m.workers, pairs, func(ctx context.Context, p Pair) (all []made, _ error) {
		err := alone.patchFile(ctx, p, func(segments []made) error {
			all = append(all, segments...)
			return nil
		})
		return all, err
	})
	if err != nil {
		return err
	}
	return emit(slices.Concat(results...))
}

func (m *maker) patchFile(ctx context.Context, p Pair, emit func([]made) error) error {
	dropped, added := p.changed()
	if len(dropped) == 0 || len(added) == 0 {
		return nil
	}
	if sizeOf(p.New) > sampleFrom {
		if saving, err := Estimate(ctx, m.objects, p); saving == 0 {
			return err
		}
	}
	added, err := m.patchGzip(ctx, p, dropped, added, emit)
	if err != nil {
		return err
	}
	for goal := range batches(added, window, func(c manifest.Chunk) int { return int(c.Size) }) {
		middle := goal[len(goal)/2]
		both, err := inParallel(ctx, m.workers, [][]manifest.Chunk{p.around(dropped, middle, 2*window), goal}, m.load)
		if err != nil {
			return err
		}
		if _, err := m.emitSegments(ctx, compareBytes(both[0], both[1]), goal, emit); err != nil {
			return err
		}
	}
	return nil
}

func (m *maker) load(ctx context.Context, chunks []manifest.Chunk) (*content, error) {
	return load(ctx, m.objects, chunks)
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

// emitSegments covers those chunks of a comparison's goal that are wanted, which are
// in order. It returns those that it couldn't shrink.
func (m *maker) emitSegments(ctx context.Context, c *comparison, wanted []manifest.Chunk, emit func([]made) error) (left []manifest.Chunk, _ error) {
	var spans []span
	starts := c.goal.starts
	for i, chunk := range c.goal.chunks {
		if len(wanted) == 0 || wanted[0] != chunk {
			continue
		}
		wanted = wanted[1:]
		if last := len(spans) - 1; last >= 0 && spans[last].end == i && starts[i]-starts[spans[last].first] < segmentSize {
			spans[last].end++
		} else {
			spans = append(spans, span{i, i + 1})
		}
	}
	segments, err := inParallel(ctx, m.workers, spans, func(ctx context.Context, chunks span) (segment made, _ error) {
		if ctx.Err() == nil {
			segment.encoded, segment.Stats = c.segment(chunks)
		}
		return segment, ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	for i, s := range segments {
		if s.encoded == nil {
			left = append(left, c.goal.chunks[spans[i].first:spans[i].end]...)
		}
	}
	return left, emit(slices.DeleteFunc(segments, func(s made) bool { return s.encoded == nil }))
}
