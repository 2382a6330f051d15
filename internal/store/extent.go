package store

import (
	"io"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/takedown"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/store/index"
	"github.com/harborline/slipway/internal/store/pack"
)

// An Extent is where a record's data lies in a pack, for a server that reads it again as a client takes it.
//
// It keeps nothing open, since a client may take hours over it. So compaction, erasure and the
// disk limit never wait for one. Once the pack has been deleted, every use of it fails
// with [io/fs.ErrClosed], and the holder asks the store again.
type Extent struct {
	Pack   io.ReaderAt
	Offset int64
}

// A Cursor reads the objects of one response, one at a time, such as a file's chunks in order.
type Cursor interface {
	// Locate is [Store.Record], and also says where the data was read.
	Locate(id object.ID, buf []byte) (object.Record, Extent, error)
}

// packCursor is a store's [Cursor].
//
// In a file, it first looks for each chunk right after the last, which needs no index. And it asks
// the disk for megabytes at a time, so that the head doesn't go to and fro between responses.
type packCursor struct {
	reader    *objectReader
	withdrawn *takedown.Set // when it began; after a takedown only the index says what may be read
	left      uint64        // plain bytes of the file
	last      index.Item
	pieceFrom uint32 // where the frames that lead up to last begin
	askedTo   int64  // how far last's pack has been asked of the disk
}

// NewCursor returns a cursor for about that many bytes of a file, in a tree that the caller holds.
// With 0 it is for any objects.
func (rd *objectReader) NewCursor(bytes uint64) Cursor {
	return &packCursor{reader: rd, withdrawn: rd.entries.withdrawn.Load(), left: bytes}
}

func (c *packCursor) Locate(id object.ID, buf []byte) (object.Record, Extent, error) {
	rd := c.reader
	for {
		r, item, err := c.read(id, buf)
		if err != nil {
			return object.Record{}, Extent{}, err
		}
		if p := rd.entries.packs.get(item.Pack); p != nil { // or compaction has just moved it
			end := int64(item.Offset) + int64(item.Length) - disk.ChecksumSize
			return r, Extent{p.file, end - int64(len(r.Data))}, nil
		}
	}
}

func (c *packCursor) read(id object.ID, buf []byte) (object.Record, index.Item, error) {
	rd := c.reader
	if c.left > 0 && c.withdrawn == rd.entries.withdrawn.Load() {
		if item, ok := c.advance(id); ok {
			if r, err := rd.readFrame(item, buf); err == nil {
				c.left -= min(c.left, uint64(r.Size))
				return r, item, nil
			}
		}
	}
	return rd.read(id, buf, nil) // which explains any failure
}

// advance finds a chunk's frame, and has the disk read on from there.
func (c *packCursor) advance(id object.ID) (item index.Item, ok bool) {
	if p := c.reader.entries.packs.get(c.last.Pack); p != nil {
		item = index.Item{ID: id, Entry: index.Entry{Place: c.last.End()}}
		if item.Length, ok = pack.LengthAt(p.file, item.Offset, id); ok {
			c.readAhead(item, 2*uint64(item.Offset-c.pieceFrom))
			return item, true
		}
	}
	item, err := c.reader.index.Locate(id)
	if err != nil {
		return item, false
	}
	// A file is taken to be in one piece, and if not, its next piece to be as long as the last.
	expected := uint64(pieceSize)
	if c.last.Exists() {
		expected = uint64(c.last.Offset - c.pieceFrom)
	}
	c.pieceFrom = item.Offset
	c.askedTo = 0
	c.readAhead(item, min(expected, c.left*uint64(item.Length)/uint64(max(item.Size, 1))+disk.Sector))
	return item, item.Exists()
}

// readAhead moves to a frame. Unless the disk has been asked for that, it asks for up to so many bytes from there.
func (c *packCursor) readAhead(item index.Item, bytes uint64) {
	c.last = item
	length := int64(min(bytes, c.left+disk.Sector, pieceSize)) // with room for the frames' headers
	p := c.reader.entries.packs.get(item.Pack)
	if p != nil && int64(item.End().Offset) > c.askedTo && length > int64(item.Length)+disk.Sector {
		p.file.Prefetch(int64(item.Offset), length)
		c.askedTo = int64(item.Offset) + length
	}
}

// Room is how many more bytes the disk and the limit allow, for a server that keeps files beside the store.
func (s *Store) Room() int64 {
	free, err := s.dir.FS.Free(s.dir.Path)
	if err != nil {
		return s.roomUnderLimit()
	}
	return min(int64(free)-s.keepFree.Load(), s.roomUnderLimit())
}
