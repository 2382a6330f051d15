package manifest

import (
	"context"
	"iter"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

// Chunk is an object and the part of a file that it holds.
type Chunk struct {
	ID           object.ID
	Offset, Size uint64
}

// Chunks yields a file's chunks in order, from the one that holds offset.
func Chunks(ctx context.Context, nodes Loader, file Entry, offset uint64) iter.Seq2[Chunk, error] {
	return sequence(func(emit func(Chunk) error) error {
		var descend func(span Chunk, height int) error
		descend = func(span Chunk, height int) error {
			n, err := load(ctx, nodes, span.ID, true, height)
			if err != nil {
				return err
			}
			if err := n.checkSpan(span, file.Size); err != nil {
				return err
			}
			start := span.Offset
			for _, link := range n.Links {
				part := Chunk{link.ID, start, link.Size}
				start += link.Size
				switch {
				case start <= offset:
				case n.Height > 0:
					err = descend(part, n.Height-1)
				default:
					err = emit(part)
				}
				if err != nil {
					return err
				}
			}
			return nil
		}
		switch {
		case file.Kind != File || offset >= file.Size:
			return nil
		case file.Tree.IsZero():
			return emit(Chunk{ID: file.Sum, Size: file.Size})
		}
		return descend(Chunk{ID: file.Tree, Size: file.Size}, anyHeight)
	})
}

// checkSpan checks that a chunk list's node covers exactly its part of the file, and that no
// chunk but the file's last is below the minimum size.
func (n *Node) checkSpan(span Chunk, fileSize uint64) error {
	end := span.Offset
	for _, link := range n.Links {
		end += link.Size
		if link.Size < object.MinChunk && end != fileSize {
			return fail.As(fail.ErrCorrupt, "malformed manifest: chunk list %s has an undersized chunk", span.ID)
		}
	}
	if end-span.Offset != span.Size {
		return fail.As(fail.ErrCorrupt, "malformed manifest: chunk list %s covers %d bytes, not %d", span.ID, end-span.Offset, span.Size)
	}
	return nil
}

// ReadChunk returns a chunk's verified bytes.
func ReadChunk(ctx context.Context, objects object.Getter, c Chunk) ([]byte, error) {
	o, err := objects.Get(ctx, c.ID)
	if err != nil {
		return nil, err
	}
	if uint64(o.Size) != c.Size {
		return nil, fail.As(fail.ErrCorrupt, "chunk %s holds %d bytes, not %d", c.ID, o.Size, c.Size)
	}
	return o.Plain, nil
}
