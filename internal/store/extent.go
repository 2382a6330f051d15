package store

import (
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/disk"
)

// An Extent is where a record's data lies in a pack, for a server that sends it from there.
//
// It keeps nothing open, since a client may take hours over it. So compaction, erasure and the
// disk limit never wait for one. Once the pack has been deleted, every use of it fails
// with [io/fs.ErrClosed], and the holder asks the store again.
type Extent struct {
	Pack   PackReader
	Offset int64
}

// PackReader reads a pack.
type PackReader interface {
	ReadAt(p []byte, offset int64) (int, error)
	// Control lends the descriptor, for a call that waits for nothing but the disk.
	Control(use func(fd uintptr)) error
}

// A Cursor reads the objects of one response, one at a time, such as a file's chunks in order.
type Cursor struct {
	store *Store
}

// NewCursor returns a cursor for a response of about that many bytes, or 0 if that is unknown.
func (s *Store) NewCursor(_ uint64) *Cursor { return &Cursor{store: s} }

// Locate is [Store.Record], and also says where the data was read.
func (c *Cursor) Locate(id object.ID, buf []byte) (object.Record, Extent, error) {
	s := c.store
	for {
		r, item, err := s.read(id, buf, nil)
		if err != nil {
			return object.Record{}, Extent{}, err
		}
		if p := s.packs.get(item.Pack); p != nil { // or compaction has just moved it
			end := int64(item.Offset) + int64(item.Length) - disk.ChecksumSize
			return r, Extent{p.file, end - int64(len(r.Data))}, nil
		}
	}
}
