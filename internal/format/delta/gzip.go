package delta

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/harborline/slipway/internal/format/delta/deflate"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

const (
	// MaxGzip is the largest gzip file that is compared by its tokens.
	MaxGzip = 64 << 20
	// maxPairTokens bounds the bytes of both files' tokens, which are held twice while they are joined.
	maxPairTokens = 3 * MaxGzip
	// blockMargin is how much is read on each side of a changed chunk, for the
	// blocks that cross its ends.
	blockMargin = 128 << 10
	// sameBytes is the likeness above which files are better compared by their
	// bytes, as when only a header differs.
	sameBytes = 0.99
	// pieceSize is how much of a file one worker parses at a time.
	pieceSize = 1 << 20
)

// gzipLimits is generous to real compressors, and bounds what a contrived piece can cost.
func gzipLimits(size int) deflate.Limits {
	return deflate.Limits{Tokens: 3*size + pieceSize, Blocks: size/128 + 64}
}

// beginsAsGzip reports whether a pair may be compared by its tokens.
func (p Pair) beginsAsGzip(ctx context.Context, objects object.Getter) (bool, error) {
	if max(sizeOf(p.Old), sizeOf(p.New)) > MaxGzip {
		return false, nil
	}
	first, err := objects.Get(ctx, p.New[0].ID)
	return deflate.IsGzip(first.Plain), err
}

// patchGzip emits segments of tokens, if the pair is of gzip files. It returns the
// added chunks that are left to be compared by their bytes.
func (m *maker) patchGzip(ctx context.Context, p Pair, dropped, added []manifest.Chunk, emit func([]made) error) ([]manifest.Chunk, error) {
	gzip, err := p.beginsAsGzip(ctx, m.objects)
	if err != nil {
		return added, err
	}
	if !gzip {
		return added, nil
	}
	alike, _, err := sampleBytes(ctx, m.objects, p, dropped, added)
	if err != nil {
		return added, err
	}
	if alike > sameBytes {
		return added, nil
	}
	both, err := inParallel(ctx, m.workers, [][]manifest.Chunk{withMargins(p.Old, dropped), withMargins(p.New, added)}, m.load)
	if err != nil {
		return nil, err
	}
	older := piecesOf(both[0])
	pieces, err := parsePieces(ctx, m.workers, slices.Concat(older, piecesOf(both[1])), maxPairTokens)
	if errors.Is(err, errTooManyTokens) {
		return added, nil
	}
	if err != nil {
		return nil, err
	}
	oldGzip := deflate.Join(both[0].bytes, pieces[:len(older)]...)
	newGzip := deflate.Join(both[1].bytes, pieces[len(older):]...)
	return m.emitSegments(ctx, compareGzip(both[0], both[1], oldGzip, newGzip), added, emit)
}

var errTooManyTokens = errors.New("the files' tokens would take too much memory")

func parsePieces(ctx context.Context, workers int, pieces []unparsed, limit int64) ([]deflate.Piece, error) {
	var tokens atomic.Int64
	return inParallel(ctx, workers, pieces, func(ctx context.Context, p unparsed) (deflate.Piece, error) {
		piece := deflate.ParsePiece(p.data, p.from, p.to, gzipLimits(p.to-p.from))
		if tokens.Add(int64(piece.Size())) > limit {
			return deflate.Piece{}, errTooManyTokens
		}
		return piece, ctx.Err()
	})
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

// unparsed is the arguments of [deflate.ParsePiece].
type unparsed struct {
	data     []byte
	from, to int
}

// piecesOf cuts a content so that no block is read across a gap between its chunks.
func piecesOf(c *content) (pieces []unparsed) {
	from := 0
	for i, chunk := range c.chunks {
		if i+1 < len(c.chunks) && c.chunks[i+1].Offset == chunk.Offset+chunk.Size {
			continue
		}
		for end := c.starts[i+1]; from < end; from = min(from+pieceSize, end) {
			pieces = append(pieces, unparsed{c.bytes[:end], from, min(from+pieceSize, end)})
		}
	}
	return pieces
}
