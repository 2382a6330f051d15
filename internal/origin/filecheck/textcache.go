package filecheck

import (
	"bytes"
	"context"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// textCacheBytes has room for the largest indexes, such as Debian's 50 MB.
const textCacheBytes = 64 << 20

// A textCache holds verified, decoded chunks of text. An index is hashed from its
// first edit onwards at every publish, and decoding and verifying its unchanged
// chunks again would cost five times as much as that hash.
type textCache struct {
	mu     sync.Mutex
	chunks *simplelru.LRU[manifest.Link, []byte]
	room   int
}

func newTextCache(room int) *textCache {
	chunks, _ := simplelru.NewLRU[manifest.Link, []byte](math.MaxInt, nil) // fails only for a size below 1
	return &textCache{chunks: chunks, room: room}
}

// wrap returns a reader that calls from only for chunks that the cache lacks.
func (c *textCache) wrap(from chunkReader) chunkReader {
	return func(ctx context.Context, dst []byte, chunk manifest.Link) ([]byte, error) {
		if chunk.Size > object.MaxTextChunk { // archives are replaced, not edited
			return from(ctx, dst, chunk)
		}
		if plain, cached := c.get(chunk); cached {
			return append(dst, plain...), nil
		}
		longer, err := from(ctx, dst, chunk)
		if err == nil {
			c.add(chunk, bytes.Clone(longer[len(dst):]))
		}
		return longer, err
	}
}

func (c *textCache) get(chunk manifest.Link) ([]byte, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.chunks.Get(chunk)
}

func (c *textCache) add(chunk manifest.Link, plain []byte) {
	const bookkeeping = 256
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.chunks.Contains(chunk) {
		return
	}
	c.chunks.Add(chunk, plain)
	c.room -= bookkeeping + cap(plain)
	for c.room < 0 {
		_, oldest, _ := c.chunks.RemoveOldest()
		c.room += bookkeeping + cap(oldest)
	}
}
