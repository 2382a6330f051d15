package serve

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/maypok86/otter/v2"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
)

const (
	// smallFile is the largest file whose bytes are cached.
	smallFile = 64 << 10
	// contentCacheBytes holds some 10,000 recipes of the median size.
	contentCacheBytes = 20 << 20
)

// content is what a response needs to know of a file, whatever its name.
type content struct {
	etag, length []string // header values
	text         bool
	// compressible says that the store found the first chunk worth compressing.
	compressible bool
	// whole is a small file's verified object. Its ID is zero for a larger one.
	whole object.Object
}

// contentCache keeps popular files by their hash, so all versions share it.
type contentCache = otter.Cache[object.ID, *content]

func newContentCache() *contentCache {
	const bookkeeping = 400
	return otter.Must(&otter.Options[object.ID, *content]{
		MaximumWeight: contentCacheBytes,
		Weigher: func(_ object.ID, c *content) uint32 {
			if c.whole.Codec == object.Raw {
				return bookkeeping + uint32(cap(c.whole.Plain))
			}
			return bookkeeping + uint32(cap(c.whole.Plain)+cap(c.whole.Data))
		},
	})
}

func (s *Server) content(ctx context.Context, file manifest.Entry) (*content, error) {
	if c, ok := s.contents.GetIfPresent(file.Sum); ok {
		return c, nil
	}
	first := object.New(nil)
	for chunk, err := range manifest.Chunks(ctx, s.Store.Nodes(), file, 0) {
		if err != nil {
			return nil, err
		}
		if first, err = s.chunk(ctx, chunk); err != nil {
			return nil, err
		}
		break
	}
	c := &content{
		etag:         []string{`"` + file.Sum.String() + `"`},
		length:       []string{strconv.FormatUint(file.Size, 10)},
		text:         strings.HasPrefix(http.DetectContentType(first.Plain), "text/"),
		compressible: first.Codec == object.Zstd,
	}
	if first.ID == file.Sum && first.Size <= smallFile {
		c.whole = first
	}
	s.contents.Set(file.Sum, c)
	return c, nil
}

// chunk returns a chunk, verified, with its stored form.
func (s *Server) chunk(ctx context.Context, c manifest.Chunk) (object.Object, error) {
	o, err := s.Store.Get(ctx, c.ID)
	if err != nil {
		return o, fmt.Errorf("chunk at %d: %w", c.Offset, err)
	}
	if uint64(o.Size) != c.Size {
		return o, fail.As(fail.ErrCorrupt, "chunk %s holds %d bytes, not %d", c.ID, o.Size, c.Size)
	}
	return o, nil
}

// eachChunk calls use with the verified chunks that overlap a span of the file,
// and with the offset of each. A chunk counts against the server's memory until
// use returns.
func (s *Server) eachChunk(ctx context.Context, file manifest.Entry, from, to uint64, use func(o object.Object, offset uint64) error) error {
	for chunk, err := range manifest.Chunks(ctx, s.Store.Nodes(), file, from) {
		if err != nil {
			return err
		}
		err = s.limits.withMemory(ctx, int64(chunk.Size), func() error {
			o, err := s.chunk(ctx, chunk)
			if err != nil {
				return err
			}
			return use(o, chunk.Offset)
		})
		if err != nil || chunk.Offset+chunk.Size >= to {
			return err
		}
	}
	return nil
}
