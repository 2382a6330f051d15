package delta

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

const (
	// segmentSize is the output at which a segment is closed.
	segmentSize = 512 << 10
	// batchSize is how many bytes of files are cut into windows at a time.
	batchSize = 1 << 30
	// maxOpen bounds the bytes in the windows that are being compared, or waiting
	// to be written. Comparing takes about five times as much memory.
	maxOpen = 48 << 20
)

// Make writes a patch for the pairs. It leaves out what a patch wouldn't shrink.
// The same pairs give the same bytes, with any number of workers.
func Make(ctx context.Context, objects object.Getter, pairs []Pair, workers int, patch io.Writer) (Stats, error) {
	var total Stats
	write := func(segments []made) error { return total.write(patch, segments) }
	m := maker{objects: objects, workers: workers, widening: new(sync.Mutex)}
	for batch := range batches(pairs, batchSize, func(p Pair) int { return sizeOf(p.Old) + sizeOf(p.New) }) {
		byFile, err := inParallel(ctx, workers, batch, m.windowsOf)
		if err != nil {
			return Stats{}, err
		}
		// zstd goes last, since a receiver that doesn't know it stops there.
		windows := slices.Concat(byFile...)
		rest := slices.DeleteFunc(slices.Clone(windows), window.isZstd)
		last := slices.DeleteFunc(windows, func(w window) bool { return !w.isZstd() })
		if err := m.compareAll(ctx, append(rest, last...), write); err != nil {
			return Stats{}, err
		}
	}
	return total, nil
}

// write adds segments to a patch, and counts them.
func (total *Stats) write(patch io.Writer, segments []made) error {
	for _, s := range segments {
		if _, err := patch.Write(append(appendNumbers(nil, len(s.encoded)), s.encoded...)); err != nil {
			return err
		}
		total.Replaces += s.Replaces
		total.Work += s.Work
	}
	return nil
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
	// widening lets one window at a time take more memory than it asked for.
	widening *sync.Mutex
}

// made is an encoded segment.
type made struct {
	encoded []byte
	Stats
	// lost says that a long stretch of its target was not found. It is set even if there is no segment.
	lost bool
}

// compareAll compares windows side by side, and emits their segments in order.
func (m maker) compareAll(ctx context.Context, windows []window, emit func([]made) error) error {
	total := 0
	for _, w := range windows {
		total = min(total+w.weight(), maxOpen)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(m.workers)
	open := semaphore.NewWeighted(maxOpen)
	emitted := make(chan struct{}) // all the windows so far
	close(emitted)
	for _, w := range windows {
		if err := open.Acquire(ctx, int64(w.weight())); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		turn, next := emitted, make(chan struct{})
		emitted = next
		share := m // of the workers, which matters when they outnumber the windows
		share.workers = int(math.Ceil(float64(m.workers) * float64(w.weight()) / float64(total)))
		group.Go(func() error {
			defer open.Release(int64(w.weight()))
			segments, err := share.compare(ctx, w)
			if err != nil {
				return err
			}
			select {
			case <-turn:
			case <-ctx.Done():
				return ctx.Err()
			}
			if err := emit(segments); err != nil {
				return err
			}
			close(next)
			return nil
		})
	}
	return group.Wait()
}

// compare makes a window's segments.
func (m maker) compare(ctx context.Context, w window) ([]made, error) {
	if w.coding == nil {
		return m.compareBytes(ctx, w.base, w.wanted)
	}
	r, err := m.compareTokens(ctx, w)
	if err != nil {
		return nil, err
	}
	// What was lost may have moved.
	if wide := w.reaching(farReach); r.lost && len(wide.base) > len(w.base) {
		m.widening.Lock()
		defer m.widening.Unlock()
		w = wide
		if r, err = m.compareTokens(ctx, w); err != nil {
			return nil, err
		}
	}
	if len(r.left) == 0 {
		return r.segments, nil
	}
	more, err := m.compareBytes(ctx, w.around(w.base, r.left[len(r.left)/2], 2*byteWindow), r.left)
	return append(r.segments, more...), err
}

func (m maker) compareBytes(ctx context.Context, base, wanted []manifest.Chunk) ([]made, error) {
	both, err := inParallel(ctx, m.workers, [][]manifest.Chunk{base, wanted}, m.load)
	if err != nil {
		return nil, err
	}
	r, err := m.segments(ctx, compareBytes(both[0], both[1]), wanted)
	return r.segments, err
}

func (m maker) compareTokens(ctx context.Context, w window) (result, error) {
	both, err := inParallel(ctx, m.workers, [][]manifest.Chunk{w.base, w.goal}, m.load)
	if err != nil {
		return result{}, err
	}
	c, err := w.coding.compare(ctx, m.workers, both[0], both[1])
	if errors.Is(err, errTooManyTokens) {
		return result{left: w.wanted}, nil
	}
	if err != nil {
		return result{}, err
	}
	return m.segments(ctx, c, w.wanted)
}

func (m maker) load(ctx context.Context, chunks []manifest.Chunk) (*content, error) {
	return load(ctx, m.objects, chunks)
}

// A result is what came of one comparison.
type result struct {
	segments []made
	left     []manifest.Chunk // those that it couldn't shrink
	lost     bool             // as for any of its segments
}

// segments covers those chunks of a comparison's goal that are wanted, which are in order.
func (m maker) segments(ctx context.Context, c *comparison, wanted []manifest.Chunk) (r result, _ error) {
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
			segment = c.segment(chunks)
		}
		return segment, ctx.Err()
	})
	if err != nil {
		return result{}, err
	}
	for i, s := range segments {
		r.lost = r.lost || s.lost
		if s.encoded == nil {
			r.left = append(r.left, c.goal.chunks[spans[i].first:spans[i].end]...)
		} else {
			r.segments = append(r.segments, s)
		}
	}
	return r, nil
}
