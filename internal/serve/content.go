package serve

import (
	"context"
	"net/http"
	"strings"

	"github.com/maypok86/otter/v2"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/trust"
)

const (
	// smallFile is the largest file whose bytes are cached.
	smallFile = minGzip - 1
	// contentCacheBytes holds some 10,000 recipes of the median size.
	contentCacheBytes = 20 << 20
)

// content is what a response needs to know of a file.
type content struct {
	file manifest.Entry
	text bool
	// compressible says that the store found the first chunk worth compressing.
	compressible bool
	// whole is a small file's verified object. Its ID is zero for a larger one.
	whole object.Object
}

func (c *content) etag() string { return `"` + c.file.Sum.String() + `"` }

// place is a path as a client spelled it, in one tree.
type place struct {
	tree object.ID
	path string
}

// contentCache keeps popular files by place, which spares resolving them too.
type contentCache = otter.Cache[place, *content]

func newContentCache() *contentCache {
	const bookkeeping = 600
	return otter.Must(&otter.Options[place, *content]{
		MaximumWeight: contentCacheBytes,
		Weigher: func(at place, c *content) uint32 {
			if c.whole.Codec == object.Raw {
				return uint32(bookkeeping + len(at.path) + cap(c.whole.Plain))
			}
			return uint32(bookkeeping + len(at.path) + cap(c.whole.Plain) + cap(c.whole.Data))
		},
	})
}

// open resolves a path, and returns the content too if it leads to a file.
func (s *Server) open(ctx context.Context, root trust.SignedRoot, path string) (manifest.Entry, *content, error) {
	if c, ok := s.contents.GetIfPresent(place{root.Tree, path}); ok {
		return c.file, c, nil
	}
	_, entry, err := s.tree(root).Resolve(ctx, path)
	if err != nil || entry.Kind != manifest.File {
		return entry, nil, err
	}
	c, err := s.readContent(ctx, entry)
	if err == nil {
		s.contents.Set(place{root.Tree, strings.Clone(path)}, c)
	}
	return entry, c, err
}

func (s *Server) readContent(ctx context.Context, file manifest.Entry) (*content, error) {
	file.Name = "" // which would keep its whole node in memory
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
		file:         file,
		text:         strings.HasPrefix(http.DetectContentType(first.Plain), "text/"),
		compressible: first.Codec == object.Zstd,
	}
	if first.ID == file.Sum && first.Size <= smallFile {
		c.whole = first
	}
	return c, nil
}
