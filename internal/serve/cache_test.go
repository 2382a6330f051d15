package serve

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/object"
)

func TestTheCacheKeepsWhatWasUsedLastWithinItsRoom(t *testing.T) {
	room := 10 * (entryBytes + 1024)
	c := newCache(func() int { return room })
	key := func(n int) cacheKey { return keyOf(object.ID{byte(n)}, keptFile) }
	kept := func() (numbers []int) {
		for n := range 100 {
			if value, ok := c.entries.Peek(key(n)); ok && value[0] == byte(n) {
				numbers = append(numbers, n)
			}
		}
		return numbers
	}
	value := make([]byte, 1024)
	for n := range 100 {
		value[0] = byte(n)
		c.put(key(n), value)
		c.put(key(n), value)
		c.get(key(0))
	}
	if got := kept(); !slices.Equal(got, []int{0, 91, 92, 93, 94, 95, 96, 97, 98, 99}) {
		t.Errorf("it kept %v", got)
	}
	room /= 5
	c.put(key(99), value)
	if got := kept(); !slices.Equal(got, []int{0, 99}) {
		t.Errorf("with less room it kept %v", got)
	}
}

func TestTheCacheGivesBackWhatWasPutOrNothing(t *testing.T) {
	var room atomic.Int64
	c := newCache(func() int { return int(room.Load()) })
	var users sync.WaitGroup
	for user := range uint64(4) {
		users.Go(func() {
			random := rand.New(rand.NewPCG(user, 0))
			for range 20_000 {
				// The keys differ only at their ends.
				n := byte(random.IntN(200))
				key := cacheKey{id: object.ID{31: n / 4}, kind: keptKind(n % 2), part: n / 2 % 2}
				value := bytes.Repeat([]byte{n}, 10*int(n))
				got, ok := c.get(key)
				if !ok {
					got = c.put(key, value)
				}
				if !bytes.Equal(got, value) {
					t.Errorf("value %d came back as %d other bytes", n, len(got))
					return
				}
				if random.IntN(400) == 0 {
					room.Store(random.Int64N(200_000))
				}
			}
		})
	}
	users.Wait()
}

func TestTheCacheYieldsToACrowd(t *testing.T) {
	downloads := 0
	c := newCache(func() int { return sizeFor(Config{}).cacheRoom(downloads) })
	value := make([]byte, 1<<20)
	for n := range byte(64) {
		c.put(keyOf(object.ID{n}, keptFile), value)
	}
	if c.size < 50<<20 || c.size > 56<<20 {
		t.Fatalf("with no crowd it kept %d bytes", c.size)
	}
	downloads = 800
	c.get(keyOf(object.ID{}, keptFile))
	if c.size < 8<<20 || c.size > 25<<20 {
		t.Errorf("beside 800 downloads it kept %d bytes", c.size)
	}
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

// A search that fails half way must not leave its last entry as the way to the folder.
func TestAMalformedWayIsNotRemembered(t *testing.T) {
	s := newSite(t)
	root := s.publish(files{"d/f": "content"})
	// The top node now links to that leaf from two levels up.
	link := append(append([]byte{1, 'd', 2}, root.Tree[:]...), 7, 2, 1, 'd')
	top := object.New(link)
	check(s.put(top))
	root.Tree = top.ID
	if entry, err := s.server.reader.resolve(t.Context(), root, "d/absent/f"); !errors.Is(err, fail.ErrCorrupt) {
		t.Errorf("got %+v, %v", entry, err)
	}
}
