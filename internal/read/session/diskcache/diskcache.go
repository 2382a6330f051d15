// Package diskcache is a client's cache of recent objects. It never outgrows its file, and any fault in it costs only a miss.
package diskcache

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/harborline/slipway/internal/format/object"
)

const (
	// Capacity is the size of a client's cache, in bytes.
	Capacity    = 512 << 20
	slotSize    = 24 // 12 bytes of the key, the length in 4, the position in 8
	slotKeySize = 12
	bucketSize  = 8 * slotSize
	// bytesPerBucket leaves the table a quarter full when values average 16 KiB.
	bytesPerBucket = 32 << 10
	cursorSize     = 8
	// keptFree is the room on its disk that the cache leaves to others.
	keptFree = 64 << 20
)

// Cache is a ring of recent values in one sparse file, which any number of
// processes share. The file holds a cursor that counts all bytes ever written,
// a hash table of positions, and the ring. New values overwrite the oldest, so
// it is bounded without any scan or clean-up.
//
// Nothing in it is trusted: readers check what they get against its hash. So a
// race, a crash or a full disk costs a miss, and no error is worth reporting.
type Cache struct {
	path     string
	capacity int64

	reserving sync.Mutex // held while this process moves the cursor

	mu     sync.Mutex
	file   *os.File // nil until first used
	closed bool     // read-ahead that outlives its reader must not make the file anew
}

// Slot says where a value was written.
type Slot struct {
	Length   int64 // 0 if the key is absent
	position int64
	old      bool // the ring is a third of the way round to it
}

// New returns a cache whose file is opened when it is first used.
func New(path string, capacity int64) *Cache {
	return &Cache{path: path, capacity: capacity}
}

// open returns the file, or nil, whose methods all fail.
func (c *Cache) open() *os.File {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.file == nil && !c.closed {
		c.file, _ = os.OpenFile(c.path, os.O_RDWR|os.O_CREATE, 0o600)
	}
	return c.file
}

// Close closes the file for good.
func (c *Cache) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	if c.file == nil {
		return nil
	}
	return c.file.Close()
}

// Empty gives all room back to the disk.
func (c *Cache) Empty() error { return c.open().Truncate(0) }

// hasRoom reports whether the disk has room to spare.
func (c *Cache) hasRoom() bool {
	var disk syscall.Statfs_t
	err := syscall.Statfs(filepath.Dir(c.path), &disk)
	return err == nil && disk.Bavail*uint64(disk.Bsize) > keptFree
}

func (c *Cache) buckets() int64 { return c.capacity / bytesPerBucket }

func (c *Cache) bucketOffset(key object.ID) int64 {
	return cursorSize + int64(binary.BigEndian.Uint32(key[slotKeySize:]))%c.buckets()*bucketSize
}

func (c *Cache) ringOffset(position int64) int64 {
	return cursorSize + c.buckets()*bucketSize + position%c.capacity
}

// Cursor counts the bytes ever written.
func (c *Cache) Cursor() int64 {
	var b [cursorSize]byte
	_, _ = c.open().ReadAt(b[:], 0)
	return int64(binary.BigEndian.Uint64(b[:]) << 2 >> 2)
}

// probe returns key's slot and its offset in the file. Failing that, it
// returns the offset of the oldest slot in key's bucket.
func (c *Cache) probe(key object.ID) (found Slot, offset int64, ok bool) {
	var bucket [bucketSize]byte
	start := c.bucketOffset(key)
	_, _ = c.open().ReadAt(bucket[:], start)
	var oldest Slot
	for i := 0; i < bucketSize; i += slotSize {
		b := bucket[i:]
		s := Slot{position: int64(binary.BigEndian.Uint64(b[slotKeySize+4:])), Length: int64(binary.BigEndian.Uint32(b[slotKeySize:]))}
		if [slotKeySize]byte(b) == [slotKeySize]byte(key[:]) {
			return s, start + int64(i), true
		}
		if i == 0 || s.position+s.Length < oldest.position+oldest.Length {
			oldest = s
			offset = start + int64(i)
		}
	}
	return Slot{}, offset, false
}

// Find returns key's slot as of the cursor given, or an empty one.
func (c *Cache) Find(key object.ID, cursor int64) Slot {
	s, _, ok := c.probe(key)
	age := cursor - s.position
	if !ok || s.position < 0 || s.Length > object.MaxSize || age < s.Length || age > c.capacity {
		return Slot{}
	}
	s.old = age > c.capacity/3
	return s
}

// Read fills value from key's slot, unverified. A value that is still in use is
// written afresh well before the ring comes round to it.
func (c *Cache) Read(key object.ID, s Slot, value []byte) {
	if _, err := c.open().ReadAt(value, c.ringOffset(s.position)); err == nil && s.old && c.Find(key, c.Cursor()) == s {
		c.Put(key, value)
	}
}

// Get returns what is stored under key, unverified, or nil.
func (c *Cache) Get(key object.ID) []byte {
	s := c.Find(key, c.Cursor())
	if s.Length == 0 {
		return nil
	}
	value := make([]byte, s.Length)
	c.Read(key, s, value)
	return value
}

// Object returns the verified object with this id.
func (c *Cache) Object(id object.ID) (object.Object, bool) {
	plain := c.Get(id)
	if plain == nil {
		return object.Object{}, false
	}
	o := object.New(plain)
	return o, o.ID == id
}

// Put stores a value, if it can.
func (c *Cache) Put(key object.ID, value []byte) {
	if !c.hasRoom() {
		return
	}
	position, err := c.reserve(int64(len(value)))
	if err != nil {
		return
	}
	if _, err := c.open().WriteAt(value, c.ringOffset(position)); err != nil {
		return
	}
	entry := binary.BigEndian.AppendUint32(key[:slotKeySize:slotKeySize], uint32(len(value)))
	_, offset, _ := c.probe(key)
	_, _ = c.open().WriteAt(binary.BigEndian.AppendUint64(entry, uint64(position)), offset)
}

// reserve moves the cursor past a stretch that doesn't wrap around the ring's end.
// Two processes that do so at the same instant get the same stretch, which costs
// one of them a miss. A lock would let a suspended process stop all the others.
func (c *Cache) reserve(length int64) (position int64, err error) {
	c.reserving.Lock()
	defer c.reserving.Unlock()
	position = c.Cursor()
	if room := c.capacity - position%c.capacity; room < length {
		position += room
	}
	_, err = c.open().WriteAt(binary.BigEndian.AppendUint64(nil, uint64(position+length)), 0)
	return position, err
}
