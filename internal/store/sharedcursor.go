package store

import (
	"sync"
	"time"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/index"
)

// sharedCursor is a [Cursor] for many responses that each send a part of the same objects. It
// reads and checks each frame once. The index is still asked every time, so an object that has
// been taken down, freed or moved is never given from memory.
type sharedCursor struct {
	reader *objectReader
	limit  int
	keep   time.Duration

	mu      sync.Mutex
	records map[index.Item]func() (object.Record, error) // nil while it keeps none
	bytes   int
}

// NewSharedCursor returns a cursor that is safe for concurrent use, and keeps up to limit bytes
// of records for up to that long. Their data must not be changed.
func (rd *objectReader) NewSharedCursor(limit int, keep time.Duration) Cursor {
	return &sharedCursor{reader: rd, limit: limit, keep: keep}
}

func (c *sharedCursor) Locate(id object.ID, buf []byte) (object.Record, Extent, error) {
	if load := c.loader(id); load != nil {
		if r, err := load(); err == nil {
			return r, Extent{}, nil
		}
	}
	return c.reader.NewCursor(0).Locate(id, buf) // which explains any failure
}

// loader returns the function that reads an object's frame once, or nil if that is not to be kept.
func (c *sharedCursor) loader(id object.ID) func() (object.Record, error) {
	item, err := c.reader.index.Locate(id)
	if err != nil || !readable(item.Entry) {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if load := c.records[item]; load != nil || c.bytes+int(item.Length) > c.limit {
		return load
	}
	if c.records == nil {
		c.records = map[index.Item]func() (object.Record, error){}
		time.AfterFunc(c.keep, c.forget)
	}
	c.bytes += int(item.Length)
	c.records[item] = sync.OnceValues(func() (object.Record, error) { return c.reader.readFrame(item, nil) })
	return c.records[item]
}

func (c *sharedCursor) forget() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.records, c.bytes = nil, 0
}
