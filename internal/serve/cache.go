package serve

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/object"
)

const (
	cacheBytes  = 128 << 20
	cacheShards = 8
	segmentBits = 18
	segmentSize = 1 << segmentBits
	// shardBuckets have room for a value in every 256 bytes of the cache, and take 2 MiB in all.
	shardBuckets = 1 << 12
	// maxHits is how many rounds of the hand a value can outlast unused.
	maxHits = 3
	// A new value starts with a hit for each time that it fits in hitBytes, since
	// a small one costs nearly as much to read again as a large one.
	hitBytes = 2 << 10
	// connectionBytes is about what a download holds, in stacks and buffers.
	connectionBytes = 64 << 10
)

// cacheKey is an object's ID, and then what is kept of it.
type cacheKey [len(object.ID{}) + 1]byte

func keyOf(id object.ID, kind byte) (key cacheKey) {
	copy(key[:], id[:])
	key[len(id)] = kind
	return key
}

// A slot in a segment is a key, a count of hits, a length and the value.
const (
	slotHits   = len(cacheKey{})
	slotLength = slotHits + 1
	slotValue  = slotLength + 4
)

func slotAt(segment []byte, at int) []byte {
	return segment[at:][:slotValue+int(binary.LittleEndian.Uint32(segment[at+slotLength:]))]
}

// cache keeps popular values of up to 64 KiB or so, end to end in large
// segments. They lie outside the heap, where the collector would set as much
// again aside for garbage.
//
// A hand goes round the segments. On reaching one it drops the values that have
// had no hits, takes a hit from each of the others and closes the gaps. New
// values then fill the rest.
type cache struct {
	shards [cacheShards]cacheShard
	limit  atomic.Int64 // bytes
	// newcomers is the rise in open connections since the last collection.
	newcomers atomic.Int64
}

type cacheShard struct {
	mu       sync.Mutex
	buckets  *[shardBuckets]bucket
	memory   []byte // room for all its segments
	segments [][]byte
	hand     int      // the segment being filled
	room     int      // the most segments there may be
	_        [48]byte // two cache lines each
}

// A bucket says where up to 16 slots are. It is one line of the processor's cache,
// where a map would wait for memory several times over.
type bucket [16]place

// place is a tag from a slot's key, a segment's number and segmentBits of offset.
// Zero is no place.
type place uint32

const tagShift = 24

func (sh *cacheShard) bucket(key *cacheKey) (b *bucket, tag place) {
	id, kind := binary.LittleEndian.Uint32(key[1:]), uint32(key[len(key)-1])
	return &sh.buckets[(id+kind)%shardBuckets], max(place(id>>tagShift), 1)
}

func placeOf(tag place, segment, offset int) place {
	return tag<<tagShift | place(segment<<segmentBits|offset)
}

// find returns a key's slot, or nil.
func (sh *cacheShard) find(key *cacheKey) []byte {
	b, tag := sh.bucket(key)
	for _, p := range b {
		if p>>tagShift == tag {
			if slot := slotAt(sh.segments[p%(1<<tagShift)>>segmentBits], int(p%segmentSize)); *(*cacheKey)(slot) == *key {
				return slot
			}
		}
	}
	return nil
}

func newCache() *cache {
	c := new(cache)
	memory, err := unix.Mmap(-1, 0, cacheBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(err) // as any allocation would
	}
	runtime.AddCleanup(c, func(memory []byte) { _ = unix.Munmap(memory) }, memory)
	for i := range c.shards {
		c.shards[i].buckets, c.shards[i].memory = new([shardBuckets]bucket), memory[i*cacheBytes/cacheShards:]
	}
	c.resize(cacheBytes)
	return c
}

// view calls look with a key's value, if there is one. look may change it, must be
// quick, and must keep none of it.
func (c *cache) view(key cacheKey, look func(value []byte)) bool {
	sh := &c.shards[key[0]%cacheShards]
	sh.mu.Lock()
	defer sh.mu.Unlock()
	slot := sh.find(&key)
	if slot == nil {
		return false
	}
	if slot[slotHits] < maxHits {
		slot[slotHits]++
	}
	look(slot[slotValue:])
	return true
}

// put keeps a copy of value, unless the key has one.
func (c *cache) put(key cacheKey, value []byte) {
	sh := &c.shards[key[0]%cacheShards]
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.find(&key) != nil {
		return
	}
	for len(sh.segments) == 0 || len(sh.segments[sh.hand])+slotValue+len(value) > segmentSize {
		if len(sh.segments) < sh.room {
			sh.hand = len(sh.segments)
			sh.segments = append(sh.segments, sh.memory[sh.hand*segmentSize:][:0:segmentSize])
		} else {
			sh.hand = (sh.hand + 1) % len(sh.segments)
			sh.sweep(sh.hand, true)
		}
	}
	segment := sh.segments[sh.hand]
	b, tag := sh.bucket(&key)
	free := slices.Index(b[:], 0)
	if free < 0 {
		free = rand.IntN(len(b)) // that slot is lost, and its space is freed by the hand
	}
	b[free] = placeOf(tag, sh.hand, len(segment))
	hits := byte(min(maxHits, hitBytes/(slotValue+len(value))))
	segment = binary.LittleEndian.AppendUint32(append(append(segment, key[:]...), hits), uint32(len(value)))
	sh.segments[sh.hand] = append(segment, value...)
}

// sweep empties a segment, but for the values with hits if they are to be spared.
func (sh *cacheShard) sweep(number int, spare bool) {
	segment := sh.segments[number]
	kept := segment[:0]
	for at := 0; at < len(segment); {
		slot := slotAt(segment, at)
		b, tag := sh.bucket((*cacheKey)(slot))
		i := slices.Index(b[:], placeOf(tag, number, at))
		switch at += len(slot); {
		case i < 0:
		case spare && slot[slotHits] > 0:
			slot[slotHits]--
			b[i] = placeOf(tag, number, len(kept))
			kept = append(kept, slot...)
		default:
			b[i] = 0
		}
	}
	sh.segments[number] = kept
}

// resize lets the cache grow to a size, or cuts it to that.
func (c *cache) resize(bytes int64) {
	bytes = min(max(bytes, cacheShards*segmentSize), cacheBytes)
	c.limit.Store(bytes)
	for i := range c.shards {
		sh := &c.shards[i]
		sh.mu.Lock()
		sh.room = int(bytes / cacheShards / segmentSize)
		for last := len(sh.segments) - 1; last >= sh.room; last-- {
			sh.sweep(last, false)
			_ = unix.Madvise(sh.segments[last][:segmentSize], unix.MADV_DONTNEED) // fails only for bad addresses
			sh.segments, sh.hand = sh.segments[:last], min(sh.hand, last-1)
		}
		sh.mu.Unlock()
	}
}

// yield fits the cache after each collection until stopped, so a sync or a crowd
// of slow clients pushes it out.
func (c *cache) yield(stopped *atomic.Bool) {
	if !stopped.Load() {
		c.newcomers.Store(0)
		c.fit()
		runtime.AddCleanup(new(*byte), c.yield, stopped)
	}
}

// fit keeps the cache to the part of the process's memory limit that nothing else
// needs. It leaves what the runtime holds, and what that may grow by before the
// next collection.
func (c *cache) fit() {
	held := runtimeBytes("/memory/classes/total:bytes") - runtimeBytes("/memory/classes/heap/released:bytes")
	growth := runtimeBytes("/gc/heap/live:bytes") + runtimeBytes("/gc/scan/stack:bytes")
	c.resize(debug.SetMemoryLimit(-1) - held - growth - max(c.newcomers.Load(), 0)*connectionBytes)
}

// arrive makes room for a new connection, since a crowd takes memory faster than
// collections tell of it. depart follows.
func (c *cache) arrive() {
	if n := c.newcomers.Add(1); n > 0 && n%128 == 0 {
		c.fit()
	}
}

func (c *cache) depart() { c.newcomers.Add(-1) }

func runtimeBytes(metric string) int64 {
	sample := []runtimemetrics.Sample{{Name: metric}}
	runtimemetrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}
