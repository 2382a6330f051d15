package delta

import (
	"context"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

const (
	// sampleFrom is the size above which [Make] looks at a sample before it reads a file.
	sampleFrom = 1 << 20
	// sampleReach is how much of the old file a sample is looked for in.
	sampleReach = 1 << 20
	// tokenSample is how much of the start of each compressed file is compared.
	tokenSample = 256 << 10
)

// A cost is the time for each added byte, on one core.
type cost struct{ making, applying time.Duration }

var (
	costByBytes  = cost{2 * time.Nanosecond, 2 * time.Nanosecond}
	costByTokens = cost{50 * time.Nanosecond, 35 * time.Nanosecond}
)

// A Forecast is roughly what a patch would save and take.
type Forecast struct {
	// Saving is in bytes, and 0 if it is under a quarter.
	Saving uint64
	// Making and Applying are the times that one core takes.
	Making, Applying time.Duration
}

// Estimate compares one sample of a pair, in some milliseconds for any file.
func Estimate(ctx context.Context, objects object.Getter, p Pair) (Forecast, error) {
	dropped, added := p.changed()
	if len(dropped) == 0 || len(added) == 0 {
		return Forecast{}, nil
	}
	c, err := p.codingOf(ctx, objects)
	if err != nil {
		return Forecast{}, err
	}
	var share float64
	perByte := costByTokens
	if c != nil {
		share, err = sampleTokens(ctx, objects, p, c)
	}
	if err == nil && share == 0 {
		var compression float64
		share, compression, err = sampleBytes(ctx, objects, p, dropped, added)
		share *= compression
		perByte = costByBytes
	}
	size := time.Duration(sizeOf(added))
	return Forecast{uint64(share * float64(size)), perByte.making * size, perByte.applying * size}, err
}

// sampleBytes takes one added chunk. It returns the chunk's similarity to the
// dropped ones near it, and its stored size over its plain size.
func sampleBytes(ctx context.Context, objects object.Getter, p Pair, dropped, added []manifest.Chunk) (alike, compression float64, _ error) {
	sample := added[len(added)/2]
	base, err := load(ctx, objects, p.around(dropped, sample, sampleReach))
	if err != nil {
		return 0, 0, err
	}
	o, err := objects.Get(ctx, sample.ID)
	if err != nil {
		return 0, 0, err
	}
	return similarity(base.bytes, o.Plain), float64(len(o.Data)) / float64(o.Size), nil
}

// sampleTokens compares the first tokens of two files: no others can be found without reading on.
func sampleTokens(ctx context.Context, objects object.Getter, p Pair, c coding) (float64, error) {
	var tokens [2][]byte
	for i, chunks := range [][]manifest.Chunk{p.Old, p.New} {
		count := 1
		for count < len(chunks) && chunks[count].Offset < tokenSample {
			count++
		}
		start, err := load(ctx, objects, chunks[:count])
		if err != nil {
			return 0, err
		}
		tokens[i] = c.firstTokens(start.bytes[:min(len(start.bytes), tokenSample)])
	}
	return similarity(tokens[0], tokens[1]), nil
}

// similarity returns the share of target that source has, or 0 if under a quarter.
func similarity(source, target []byte) float64 {
	matched := matchedBytes(newIndex(source).matches(target))
	if matched <= len(target)/4 {
		return 0
	}
	return float64(matched) / float64(len(target))
}
