package delta

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/harborline/slipway/internal/format/delta/deflate"
	"github.com/harborline/slipway/internal/format/delta/zstd"
	"github.com/harborline/slipway/internal/format/object"
)

// pieceSize is how much of a file one worker parses at a time.
const pieceSize = 1 << 20

// A coding is a compression that patches see through, to the tokens under it.
type coding interface {
	// firstTokens returns those of the start of a file.
	firstTokens(start []byte) []byte
	// open reads what compare needs to know of the whole files, and returns a coding that has that.
	open(context.Context, maker, Pair) (coding, error)
	// compare parses parts of the old file and the new. It may fail with errTooManyTokens.
	compare(ctx context.Context, workers int, base, goal *content) (*comparison, error)
}

// codingOf goes by how the new file begins, and returns nil for an unknown start.
func (p Pair) codingOf(ctx context.Context, objects object.Getter) (coding, error) {
	first, err := objects.Get(ctx, p.New[0].ID)
	switch {
	case err != nil:
		return nil, err
	case deflate.IsGzip(first.Plain):
		return gzipCoding{}, nil
	case zstd.IsZstd(first.Plain):
		return zstdCoding{}, nil
	}
	return nil, nil
}

var errTooManyTokens = errors.New("the files' tokens would take too much memory")

// tokenLimit bounds the memory for the tokens of so many bytes. It is generous to real compressors.
func tokenLimit(size int) int { return 4*size + pieceSize }

// unparsed is a piece of a content. Its blocks begin in data[from:to], and may end after that.
type unparsed struct {
	data     []byte
	from, to int
	offset   uint64 // of from, in the file
}

// piecesOf cuts a content so that no block is read across a gap between its chunks.
func piecesOf(c *content) (pieces []unparsed) {
	from := 0
	for i, chunk := range c.chunks {
		if i+1 < len(c.chunks) && c.chunks[i+1].Offset == chunk.Offset+chunk.Size {
			continue
		}
		for end := c.starts[i+1]; from < end; from = min(from+pieceSize, end) {
			pieces = append(pieces, unparsed{c.bytes[:end], from, min(from+pieceSize, end), chunk.Offset + chunk.Size - uint64(end-from)})
		}
	}
	return pieces
}

// parsePieces parses side by side, and stops once the results take over limit bytes.
func parsePieces[Piece interface{ Size() int }](ctx context.Context, workers int, pieces []unparsed, limit int, parse func(unparsed) Piece) ([]Piece, error) {
	var size atomic.Int64
	return inParallel(ctx, workers, pieces, func(ctx context.Context, p unparsed) (Piece, error) {
		piece := parse(p)
		if size.Add(int64(piece.Size())) > int64(limit) {
			return piece, errTooManyTokens
		}
		return piece, ctx.Err()
	})
}
