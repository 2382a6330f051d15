package serve

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/object"
)

// numbered returns a key and the only value that is ever put under it.
func numbered(n int) (cacheKey, []byte) {
	id := object.Sum(fmt.Append(nil, n/2))
	repeats := n % 64
	if n%100 == 1 {
		repeats = (smallFile + 1) / len(id)
	}
	return keyOf(id, byte(n%2)), bytes.Repeat(id[:], repeats)
}

func (c *cache) size() (bytes int) {
	for i := range c.shards {
		sh := &c.shards[i]
		sh.mu.Lock()
		bytes += len(sh.segments) * segmentSize
		sh.mu.Unlock()
	}
	return bytes
}

func TestTheCacheGivesBackWhatWasPutOrNothing(t *testing.T) {
	c := newCache()
	c.resize(3 * cacheShards * segmentSize)
	var users sync.WaitGroup
	for user := range uint64(4) {
		users.Go(func() {
			random := rand.New(rand.NewPCG(user, 0))
			for range 20_000 {
				n := int(math.Pow(1e6, random.Float64()))
				key, value := numbered(n)
				if !c.view(key, func(got []byte) {
					if !bytes.Equal(got, value) {
						t.Errorf("value %d came back as %d other bytes", n, len(got))
					}
				}) {
					c.put(key, value)
				}
				if random.IntN(4000) == 0 {
					c.resize(random.Int64N(4 * cacheShards * segmentSize))
				}
			}
		})
	}
	users.Wait()
	if c.size() > 3*cacheShards*segmentSize {
		t.Errorf("it grew to %d bytes", c.size())
	}
}

func TestKeysThatStartAlikeShareNoValue(t *testing.T) {
	c := newCache()
	first, second := keyOf(object.ID{31: 1}, keptFile), keyOf(object.ID{31: 2}, keptFile)
	c.put(first, []byte("first"))
	c.put(second, []byte("second"))
	for key, want := range map[cacheKey]string{first: "first", second: "second", keyOf(object.ID{31: 3}, keptFile): ""} {
		var got string
		if c.view(key, func(value []byte) { got = string(value) }); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAFullBucketLosesValuesButMixesNone(t *testing.T) {
	c := newCache()
	c.resize(cacheShards * segmentSize)
	key := func(n int) cacheKey { return keyOf(object.ID{30: byte(n >> 8), 31: byte(n)}, keptFile) }
	value := func(n int) []byte { return fmt.Appendf(nil, "%1000d", n) }
	for n := range 1000 { // which sends the hand round several times
		c.put(key(n), value(n))
		for earlier := max(0, n-40); earlier <= n; earlier++ {
			var got []byte
			if c.view(key(earlier), func(kept []byte) { got = bytes.Clone(kept) }); (got != nil || earlier == n) && !bytes.Equal(got, value(earlier)) {
				t.Fatalf("after %d, value %d is %q", n, earlier, bytes.TrimSpace(got))
			}
		}
	}
}

func TestAPopularValueOutlastsAScan(t *testing.T) {
	c := newCache()
	c.resize(2 * cacheShards * segmentSize)
	popular, value := numbered(0)
	c.put(popular, value)
	for n := 2; n < 20_000; n++ {
		if c.put(numbered(n)); n%200 == 0 && !c.view(popular, func([]byte) {}) {
			t.Fatalf("it was gone after %d others", n)
		}
	}
}

func TestASmallValueOutlastsALargeOne(t *testing.T) {
	c := newCache()
	c.resize(cacheShards * segmentSize)
	key := func(n int) cacheKey { return keyOf(object.ID{1: byte(n)}, keptFile) }
	c.put(key(0), make([]byte, 100))
	for n := 1; n <= 4; n++ { // the last finds the segment full
		c.put(key(n), make([]byte, segmentSize/4))
	}
	if small, large := c.view(key(0), func([]byte) {}), c.view(key(1), func([]byte) {}); !small || large {
		t.Errorf("the small value stayed: %v; the large one: %v", small, large)
	}
}

func TestTheCacheYieldsToTheRestOfTheHeap(t *testing.T) {
	c := newCache()
	for n := range 10_000 {
		c.put(numbered(n))
	}
	stopped := new(atomic.Bool)
	defer stopped.Store(true)
	c.yield(stopped)
	if c.size() < 4*cacheShards*segmentSize {
		t.Fatalf("with no limit it kept only %d bytes", c.size())
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(64 << 20))
	other := make([]byte, 40<<20)
	eventually(t, func() bool { runtime.GC(); return c.size() == cacheShards*segmentSize })
	runtime.KeepAlive(other)
}

// The way to a folder is remembered, which must not hide a link or cross versions.
func TestRememberedFoldersChangeNoAnswer(t *testing.T) {
	s := newSite(t)
	s.publish(files{"d/e/f": "1", "d/e/link": "-> ../g", "d/g": "g", "d/empty": folder})
	s.publish(files{"alias": "-> d/e"})
	s.publish(files{"d/e/f": "3"})
	for range 2 {
		s.wantBody(s.do("/v/1/d/e/f"), 200, "1")
		s.wantBody(s.do("/v/3/d/e/f"), 200, "3")
		s.wantBody(s.do("/v/2/alias/f"), 200, "1", "Last-Modified: "+date(2))
		s.wantBody(s.do("/v/2/d/e/link"), 200, "g")
		s.wantBody(s.do("/v/2/d//e/./f"), 200, "1")
		s.wantBody(s.do("/v/2/alias/../g"), 200, "g")
		s.want(s.do("/v/2/d/e/.."), 301)
		s.want(s.do("/v/2/d/e/"), 200)
		s.want(s.do("/v/2/d/e"), 301)
		for _, path := range []string{"/v/1/alias/f", "/v/2/d/e/g", "/v/2/d/g/f", "/v/2/d/empty/f", "/v/2/d/e/f/", "/v/2/alias/g", "/v/2/d/x/y/z/f"} {
			s.want(s.do(path), 404)
		}
	}
}

func TestAChunkIsCachedOnlyIfReadAgainSoon(t *testing.T) {
	s := newSite(t)
	content := indexText(1000) + noise(600_000)
	s.publish(files{"f": content})
	fromStore := func() int {
		before := s.server.chunkBytesRead.Load()
		s.wantBody(s.do("/v/1/f"), 200, content)
		return int(s.server.chunkBytesRead.Load() - before)
	}
	fromStore()
	s.server.chunkBytesRead.Add(cacheBytes)
	if got := []int{fromStore(), fromStore(), fromStore()}; !slices.Equal(got, []int{len(content), len(content), 0}) {
		t.Errorf("three reads took %v bytes from the store", got)
	}
}

func TestAnyPiecesMayBeMissing(t *testing.T) {
	s := newSite(t)
	content := noise(1 << 20)
	s.publish(files{"f": content})
	random := rand.New(rand.NewPCG(1, 2))
	for _, chunk := range s.chunks("f") {
		for plain, offset := content[chunk.Offset:][:chunk.Size], 0; offset < len(plain); offset += pieceSize {
			if random.IntN(4) > 0 {
				s.server.cache.put(pieceKey(chunk.ID, uint64(offset)), []byte(plain[offset:min(offset+pieceSize, len(plain))]))
			}
		}
	}
	for range 100 {
		s.server.chunkBytesRead.Add(cacheBytes) // so that no gap is filled
		from := random.IntN(len(content))
		to := from + 1 + random.IntN(len(content)-from)
		s.wantBody(s.do("/v/1/f", fmt.Sprintf("Range: bytes=%d-%d", from, to-1)), 206, content[from:to])
	}
}

// A search that fails half way must not leave its last entry as the way to the folder.
func TestAMalformedWayIsNotRemembered(t *testing.T) {
	s := newSite(t)
	root := s.publish(files{"d/f": "content"})
	// The top node now links to that leaf from two levels up.
	link := append(append([]byte{1, 'd', 2}, root.Tree[:]...), 7, 2, 1, 'd')
	top := object.New(link)
	check(s.put(top))
	root.Tree = top.ID
	if entry, err := s.server.resolve(t.Context(), root, "d/absent/f"); !errors.Is(err, fail.ErrCorrupt) {
		t.Errorf("got %+v, %v", entry, err)
	}
}
