package delta

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/format/delta/xz"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// A slow patch is for xz files. Each takes seconds on one core, at both ends, so these are kept
// apart from the other patches, and only a slow link waits for one. It has an entry for each file.

const (
	minSlowFile = 128 << 10
	maxSlowFile = 256 << 20
	// maxSlowText bounds what both files unpack to, and maxSlowEntry a file's share of the patch.
	maxSlowText  = 2000 << 20
	maxSlowEntry = 16 << 20
	// maxSlowChunks is more than a file of maxSlowFile has.
	maxSlowChunks = 1 << 17
	// slowMakerMemory is shared by the files that are being described. It has room for one of xz -9.
	slowMakerMemory = 256 << 20
	// UsualSlowMemory is what a file of xz -6 takes to rebuild.
	UsualSlowMemory = 32 << 20
	// slowPerByte is the time to make or apply an entry, for each byte of an index in xz.
	slowPerByte = 300 * time.Nanosecond
)

// EstimateSlow is [Estimate] for [MakeSlow].
func EstimateSlow(ctx context.Context, objects object.Getter, p Pair) (Forecast, error) {
	size, added := sizeOf(p.New), p.Added()
	// A file in small blocks changes little, and all of it would be unpacked to save that.
	if added < uint64(max(minSlowFile, size/8)) || max(size, sizeOf(p.Old)) > maxSlowFile {
		return Forecast{}, nil
	}
	alike, err := xz.Resembles(readChunks(ctx, objects, p.Old), readChunks(ctx, objects, p.New))
	if !alike {
		return Forecast{}, unlessUnfit(err)
	}
	cost := slowPerByte * time.Duration(size)
	return Forecast{Saving: added, Making: cost, Applying: cost}, nil
}

func unlessUnfit(err error) error {
	if errors.Is(err, xz.ErrUnfit) {
		return nil
	}
	return err
}

// MakeSlow is [Make] for xz files.
func MakeSlow(ctx context.Context, objects object.Getter, pairs []Pair, workers int, patch io.Writer) (total Stats, _ error) {
	memory := semaphore.NewWeighted(slowMakerMemory)
	for batch := range slices.Chunk(pairs, workers) {
		entries, err := inParallel(ctx, workers, batch, func(ctx context.Context, p Pair) (made, error) { return makeSlowEntry(ctx, objects, p, memory) })
		if err == nil {
			err = total.write(patch, slices.DeleteFunc(entries, func(m made) bool { return m.encoded == nil }))
		}
		if err != nil {
			return Stats{}, err
		}
	}
	return total, nil
}

// A slowEntry rebuilds a whole file from another.
type slowEntry struct {
	bases    []object.ID
	baseSize int
	outputs  []slowOutput
	recipe   xz.Recipe
}

type slowOutput struct {
	size  int
	check checksum // the start of its ID
}

// makeSlowEntry makes none if that wouldn't save half.
func makeSlowEntry(ctx context.Context, objects object.Getter, p Pair, memory *semaphore.Weighted) (made, error) {
	added := p.Added()
	limits := xz.Limits{Text: maxSlowText, Coded: int(min(added/2, maxSlowEntry))}
	for _, file := range [][]manifest.Chunk{p.Old, p.New} {
		dictionary, err := xz.DictionaryOf(readChunks(ctx, objects, file))
		if err != nil {
			return made{}, unlessUnfit(err)
		}
		limits.Dictionary = max(limits.Dictionary, dictionary)
	}
	weight := int64(limits.Memory())
	if weight > slowMakerMemory {
		return made{}, nil
	}
	if err := memory.Acquire(ctx, weight); err != nil {
		return made{}, err
	}
	defer memory.Release(weight)
	recipe, err := xz.Describe(readChunks(ctx, objects, p.Old), readChunks(ctx, objects, p.New), limits)
	if err != nil {
		return made{}, unlessUnfit(err)
	}
	e := slowEntry{baseSize: sizeOf(p.Old), recipe: recipe}
	for _, c := range p.Old {
		e.bases = append(e.bases, c.ID)
	}
	for _, c := range p.New {
		e.outputs = append(e.outputs, slowOutput{int(c.Size), checksum(c.ID[:])})
	}
	encoded := e.encode()
	if _, pastALimit := decodeSlowEntry(encoded); pastALimit != nil || len(encoded) > maxSlowEntry {
		return made{}, nil // the file is fetched whole
	}
	return made{encoded: encoded, Stats: Stats{Replaces: added, Work: e.work()}}, nil
}

func (e *slowEntry) work() uint64 {
	const perObject, perPacked, perText = 10_000, 100, 8
	packed := uint64(e.baseSize)
	for _, o := range e.outputs {
		packed += uint64(o.size)
	}
	return perObject*uint64(1+len(e.bases)+len(e.outputs)) + perPacked*packed + perText*uint64(e.recipe.Text)
}

func (e *slowEntry) encode() []byte {
	b := appendNumbers(nil, len(e.bases))
	for _, id := range e.bases {
		b = append(b, id[:]...)
	}
	b = appendNumbers(b, e.baseSize, len(e.outputs))
	for _, o := range e.outputs {
		b = append(appendNumbers(b, o.size), o.check[:]...)
	}
	return append(appendNumbers(b, e.recipe.Text, e.recipe.Dictionary), e.recipe.Coded...)
}

func decodeSlowEntry(b []byte) (*slowEntry, error) {
	f := &fields{rest: b}
	e := &slowEntry{bases: f.ids(maxSlowChunks), baseSize: f.number(maxSlowFile)}
	e.outputs = make([]slowOutput, f.number(maxSlowChunks))
	for i := range e.outputs {
		e.outputs[i].size = f.number(object.MaxSize)
		copy(e.outputs[i].check[:], f.bytes(len(checksum{})))
	}
	e.recipe.Text, e.recipe.Dictionary = f.number(maxSlowText), f.number(xz.MaxDictionary)
	if e.recipe.Coded = f.rest; f.bad {
		return nil, malformed("an entry is cut short, or past a limit")
	}
	return e, nil
}

// ApplySlow is [Apply] for what [MakeSlow] wrote. The files that are being rebuilt
// share so many bytes of memory, and one that needs more is left out.
func ApplySlow(ctx context.Context, patch io.Reader, o ApplyOptions, within int64) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(o.Workers)
	memory := semaphore.NewWeighted(within)
	in := bufio.NewReader(patch)
	for work := uint64(0); running.Err() == nil; {
		encoded, err := readSized(in, maxSlowEntry)
		if errors.Is(err, io.EOF) {
			break
		}
		var e *slowEntry
		if err == nil {
			e, err = decodeSlowEntry(encoded)
		}
		if err != nil {
			return cmp.Or(group.Wait(), err)
		}
		if work += e.work(); work > o.MaxWork {
			return cmp.Or(group.Wait(), errTooMuchWork)
		}
		if int64(e.recipe.Memory()) > within {
			continue
		}
		if err := memory.Acquire(running, int64(e.recipe.Memory())); err != nil {
			return cmp.Or(group.Wait(), err)
		}
		group.Go(func() error {
			defer memory.Release(int64(e.recipe.Memory()))
			return unlessNoBase(e.apply(running, o))
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (e *slowEntry) apply(ctx context.Context, o ApplyOptions) error {
	bases := e.bases
	older := &chunkReader{next: func(uint64) ([]byte, error) {
		if len(bases) == 0 {
			return nil, io.EOF
		}
		base, err := o.Bases.Get(ctx, bases[0])
		if bases = bases[1:]; err != nil {
			return nil, fmt.Errorf("%w: %w", errNoBase, err)
		}
		return base.Plain, nil
	}}
	newer := &cutter{ctx: ctx, outputs: e.outputs, put: o.Put}
	err := xz.Rebuild(io.LimitReader(older, int64(e.baseSize)), e.recipe, newer)
	switch {
	case errors.Is(err, xz.ErrUnfit):
		return malformed(err.Error())
	case err == nil && len(newer.outputs) > 0:
		return malformed("a file ends before its objects")
	}
	return err
}

// A cutter puts a file's objects as their bytes are written.
type cutter struct {
	ctx     context.Context
	outputs []slowOutput
	put     func(object.Object) error
	uncut   bytes.Buffer
}

func (c *cutter) Write(b []byte) (int, error) {
	c.uncut.Write(b)
	for ; len(c.outputs) > 0 && c.uncut.Len() >= c.outputs[0].size; c.outputs = c.outputs[1:] {
		o := object.New(c.uncut.Next(c.outputs[0].size))
		if checksum(o.ID[:]) != c.outputs[0].check {
			return 0, errWrongBytes
		}
		if err := c.put(o); err != nil {
			return 0, err
		}
	}
	if len(c.outputs) == 0 && c.uncut.Len() > 0 {
		return 0, errWrongBytes
	}
	return len(b), c.ctx.Err()
}
