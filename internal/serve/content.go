package serve

import (
	"context"
	"net/http"
	"strconv"
	"strings"

	"github.com/maypok86/otter/v2"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
)

const (
	// smallFile is the largest file whose bytes are cached.
	smallFile = minGzip - 1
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
