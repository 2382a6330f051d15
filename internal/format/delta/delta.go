// Package delta makes and applies patches, which rebuild the objects of new
// files from those of similar older ones. docs/reference/formats/patches.md has the layout.
//
// A patch is a stream of segments. Each rebuilds about half a megabyte of objects
// from a few others, its bases, and depends on no other segment. So segments are
// made and applied side by side in bounded memory, and a missing base costs only
// the segments that need it. Between gzip or zstd files a segment compares tokens
// and not bytes: see packages deflate and zstd. For xz there are slow patches, in slow.go.
//
// A patch is a shortcut. It may leave out any object, and what it rebuilds is
// named by its own hash, so a wrong patch can't pass for a right one. It is
// untrusted: applying it takes bounded memory, and no more work than was allowed.
//
// The package does no I/O of its own.
package delta

import (
	"context"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// A Pair is a new file, and an older one that it may resemble.
type Pair struct{ Old, New []manifest.Chunk }

// Stats describe a patch.
type Stats struct {
	// Replaces is the bytes that the rebuilt objects take to send whole.
	Replaces uint64
	// Work is the cost of applying the patch, in units of about a nanosecond of one core.
	Work uint64
}

// changed returns the chunks that only the old file has, and those that only the new one has.
func (p Pair) changed() (dropped, added []manifest.Chunk) {
	// Most of a large file usually stays in place, and needn't go through a map.
	older := p.Old
	newer := p.New
	for len(older) > 0 && len(newer) > 0 && older[0].ID == newer[0].ID {
		older = older[1:]
		newer = newer[1:]
	}
	for len(older) > 0 && len(newer) > 0 && older[len(older)-1].ID == newer[len(newer)-1].ID {
		older = older[:len(older)-1]
		newer = newer[:len(newer)-1]
	}
	return without(older, newer), without(newer, older)
}

// without returns chunks, once each, less those in other.
func without(chunks, other []manifest.Chunk) []manifest.Chunk {
	return object.Without(chunks, other, func(c manifest.Chunk) object.ID { return c.ID })
}

// Added returns the bytes in the chunks that only the new file has.
func (p Pair) Added() uint64 {
	_, added := p.changed()
	return uint64(sizeOf(added))
}

func sizeOf(chunks []manifest.Chunk) (size int) {
	for _, c := range chunks {
		size += int(c.Size)
	}
	return size
}

// content is the bytes of some chunks, end to end.
type content struct {
	chunks []manifest.Chunk
	bytes  []byte
	starts []int // of each chunk in bytes, and then the end
	stored []int // the size of each chunk as it is stored and sent
}

func load(ctx context.Context, objects object.Getter, chunks []manifest.Chunk) (*content, error) {
	c := &content{chunks: chunks, bytes: make([]byte, 0, sizeOf(chunks)), starts: []int{0}}
	for _, chunk := range chunks {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		o, err := objects.Get(ctx, chunk.ID)
		if err != nil {
			return nil, err
		}
		c.bytes = append(c.bytes, o.Plain...)
		c.starts = append(c.starts, len(c.bytes))
		c.stored = append(c.stored, len(o.Data))
	}
	return c, nil
}
