// Package copies keeps plain copies of chunks that are stored compressed, so that a server can
// send them as it does any other: from the page cache, with no memory of its own however slow the client.
//
// The copies are in files with no name, which last as long as the process. Losing one costs only time.
package copies

import (
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/disk"
)

const (
	// segments is how many files a full cache has. The oldest makes way for a new one.
	segments = 8
	// writeRate bounds what the cache writes, in bytes a second, once it has been filled. Files
	// that are too large for it thus keep what they have of it, and what is read most gets in.
	writeRate = 1 << 20
	// roomShare is the most of the store's free room, as a divisor, that the cache takes.
	roomShare = 4
	// roomCheck is how often a cache that holds anything makes sure of that.
	roomCheck = time.Second
)

// Cache is safe for concurrent use.
type Cache struct {
	dir         string
	segmentSize int64
	room        func() int64
	writes      *rate.Limiter

	// changing is held while segments change or grow, and is taken before mu.
	changing sync.Mutex
	segments []*segment // oldest first
	watching bool       // a check of the room is due

	mu      sync.Mutex
	entries map[object.ID]entry
	clears  int
}

// A segment is only appended to, since a response may still be reading it.
type segment struct {
	file *disk.File
	size int64
	ids  []object.ID
}

type entry struct {
	segment  *segment
	offset   int64
	size     uint64
	checksum uint32
}

// New returns a cache of up to size bytes in dir. room says how much more the store there may grow.
func New(dir string, size int, room func() int64) *Cache {
	return &Cache{dir: dir, segmentSize: int64(size / segments), room: room, writes: rate.NewLimiter(writeRate, size), entries: map[object.ID]entry{}}
}

// Has reports whether a chunk has a copy.
func (c *Cache) Has(id object.ID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, ok := c.entries[id]
	return ok
}

// Read returns the checked bytes of the first of the chunks, as many as lie together and fit in
// buf, and says where they lie. It returns none unless the first has a sound copy.
func (c *Cache) Read(chunks []manifest.Chunk, buf []byte) ([]byte, store.Extent) {
	run, length := c.findRun(chunks, len(buf))
	if len(run) == 0 {
		return nil, store.Extent{}
	}
	first := run[0]
	if _, err := first.segment.file.ReadAt(buf[:length], first.offset); err != nil || !sound(run, buf) {
		c.forget(chunks[:len(run)])
		return nil, store.Extent{}
	}
	return buf[:length], store.Extent{Pack: first.segment.file, Offset: first.offset}
}

func (c *Cache) findRun(chunks []manifest.Chunk, most int) (run []entry, length int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, chunk := range chunks {
		e, ok := c.entries[chunk.ID]
		if !ok || e.size != chunk.Size || length+int64(e.size) > int64(most) {
			break
		}
		if len(run) > 0 && (e.segment != run[0].segment || e.offset != run[0].offset+length) {
			break
		}
		run = append(run, e)
		length += int64(e.size)
	}
	return run, length
}

func sound(run []entry, data []byte) bool {
	for _, e := range run {
		if disk.Checksum(data[:e.size]) != e.checksum {
			return false
		}
		data = data[e.size:]
	}
	return true
}

func (c *Cache) forget(chunks []manifest.Chunk) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, chunk := range chunks {
		delete(c.entries, chunk.ID)
	}
}

// A Ticket lets its holder add chunks that it reads afterwards, unless the cache is cleared in between.
type Ticket struct{ clears int }

// Admit reports whether the cache would take that many bytes now.
func (c *Cache) Admit(size int) (Ticket, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Ticket{c.clears}, c.writes.Tokens() >= float64(size)
}

// A Checked chunk has passed its hash.
type Checked struct {
	manifest.Chunk
	checksum uint32
}

// Check hashes a chunk's bytes, since no scrub or repair reaches a copy. It makes their
// checksum first, so that a bit that flips at any moment fails one of the two.
func Check(chunk manifest.Chunk, plain []byte) (_ Checked, ok bool) {
	checked := Checked{chunk, disk.Checksum(plain)}
	return checked, object.Sum(plain) == chunk.ID
}

// Add copies consecutive chunks, and says where their bytes now lie. The extent is zero if it didn't.
func (c *Cache) Add(t Ticket, chunks []Checked, plain []byte) store.Extent {
	c.changing.Lock()
	defer c.changing.Unlock()
	if t.clears != c.clears || !c.writes.AllowN(time.Now(), len(plain)) {
		return store.Extent{}
	}
	s, err := c.append(plain)
	if err != nil {
		c.writes.AllowN(time.Now(), int(c.writes.Tokens())) // so that few readers prepare copies in vain
		return store.Extent{}
	}
	at := store.Extent{Pack: s.file, Offset: s.size}
	for _, chunk := range chunks {
		e := entry{s, s.size, chunk.Size, chunk.checksum}
		s.size += int64(chunk.Size)
		s.ids = append(s.ids, chunk.ID)
		c.mu.Lock()
		c.entries[chunk.ID] = e
		c.mu.Unlock()
	}
	return at
}

// append writes data past the end of the segment that it returns.
func (c *Cache) append(data []byte) (*segment, error) {
	if n := len(c.segments); n == 0 || c.segments[n-1].size+int64(len(data)) > c.segmentSize {
		if err := c.startSegment(); err != nil {
			return nil, err
		}
	}
	s := c.segments[len(c.segments)-1]
	_, err := s.file.WriteAt(data, s.size)
	return s, err
}

func (c *Cache) startSegment() error {
	allowed := c.allowedSegments()
	if allowed == 0 {
		return store.ErrFull
	}
	c.trim(allowed - 1)
	const name = "plain-copies"
	dir := disk.Dir{FS: disk.OS, Path: c.dir}
	created, err := dir.Create(name)
	if err != nil {
		return err
	}
	if err := dir.Remove(name); err != nil {
		return errors.Join(err, created.Close())
	}
	c.segments = append(c.segments, &segment{file: dir.File(name, created)})
	c.watchRoom()
	return nil
}

func (c *Cache) allowedSegments() int {
	return int(min(max(c.room(), 0)/roomShare/c.segmentSize, segments))
}

// watchRoom has the cache give way as the store grows. It needs changing.
func (c *Cache) watchRoom() {
	if c.watching || len(c.segments) == 0 {
		return
	}
	c.watching = true
	time.AfterFunc(roomCheck, func() {
		c.changing.Lock()
		defer c.changing.Unlock()
		c.watching = false
		c.trim(c.allowedSegments())
		c.watchRoom()
	})
}

// trim drops the oldest segments. It needs changing.
func (c *Cache) trim(keep int) {
	for ; len(c.segments) > keep; c.segments = c.segments[1:] {
		oldest := c.segments[0]
		c.mu.Lock()
		for _, id := range oldest.ids {
			if c.entries[id].segment == oldest {
				delete(c.entries, id)
			}
		}
		c.mu.Unlock()
		_ = oldest.file.Close() // nothing in it matters any more
	}
}

// Clear takes every copy off the disk.
func (c *Cache) Clear() {
	c.changing.Lock()
	defer c.changing.Unlock()
	c.trim(0)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clears++
}
