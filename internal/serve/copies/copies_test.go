package copies

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
	"github.com/harborline/slipway/internal/store/disk"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

const chunkSize = 1000

func run(numbers ...byte) (chunks []manifest.Chunk, plain []byte) {
	for _, n := range numbers {
		chunks = append(chunks, manifest.Chunk{ID: object.ID{n}, Size: chunkSize})
		plain = append(plain, bytes.Repeat([]byte{n}, chunkSize)...)
	}
	return chunks, plain
}

func add(c *Cache, numbers ...byte) store.Extent {
	chunks, plain := run(numbers...)
	ticket, _ := c.Admit(len(plain))
	return c.Add(ticket, checkAll(chunks, plain), plain)
}

// checkAll takes the chunks as they are, since their IDs are made up.
func checkAll(chunks []manifest.Chunk, plain []byte) (all []Checked) {
	for i, chunk := range chunks {
		checked, _ := Check(chunk, plain[i*chunkSize:][:chunkSize])
		all = append(all, checked)
	}
	return all
}

// withCache gives a test a cache for 32 chunks, on a simulated clock.
func withCache(t *testing.T, test func(t *testing.T, c *Cache, room *atomic.Int64)) {
	testnet.Bubble(t, func(t *testing.T) {
		var room atomic.Int64
		room.Store(1 << 30)
		c := New(t.TempDir(), 32*chunkSize, room.Load)
		defer c.Clear()
		test(t, c, &room)
	})
}

func TestAReadGivesOnlyWhatLiesTogether(t *testing.T) {
	withCache(t, func(t *testing.T, c *Cache, _ *atomic.Int64) {
		add(c, 1, 2, 3, 4)
		add(c, 5)
		for asked, want := range map[string]int{"\x02\x03\x04\x05": 3, "\x01\x03": 1, "\x01\x01": 1, "\x09\x01": 0, "\x01\x02\x03\x04": 3} {
			chunks, plain := run([]byte(asked)...)
			if got, _ := c.Read(chunks, make([]byte, 3*chunkSize)); !bytes.Equal(got, plain[:want*chunkSize]) {
				t.Errorf("%q gave %d bytes", asked, len(got))
			}
		}
	})
}

func TestADamagedCopyIsForgotten(t *testing.T) {
	withCache(t, func(t *testing.T, c *Cache, _ *atomic.Int64) {
		if _, err := add(c, 1, 2).Pack.(*disk.File).WriteAt([]byte{0}, chunkSize+5); err != nil {
			t.Fatal(err)
		}
		chunks, buf := run(1, 2)
		if got, _ := c.Read(chunks, buf); got != nil || c.Has(chunks[1].ID) {
			t.Errorf("got %d bytes", len(got))
		}
	})
}

func TestWritesAreRationedAndTheOldestMakeWay(t *testing.T) {
	withCache(t, func(t *testing.T, c *Cache, _ *atomic.Int64) {
		for n := range byte(40) {
			add(c, n)
		}
		if !c.Has(object.ID{0}) || c.Has(object.ID{32}) {
			t.Error("a burst displaced itself")
		}
		time.Sleep(time.Second)
		add(c, 32)
		if c.Has(object.ID{0}) || !c.Has(object.ID{32}) || len(c.segments) != segments {
			t.Error("a later chunk didn't displace the oldest")
		}
	})
}

func TestCopiesGiveWayToTheStore(t *testing.T) {
	withCache(t, func(t *testing.T, c *Cache, room *atomic.Int64) {
		at := add(c, 1)
		room.Store(chunkSize)
		time.Sleep(2 * roomCheck)
		if _, err := at.Pack.ReadAt(make([]byte, 1), at.Offset); !errors.Is(err, fs.ErrClosed) || add(c, 2).Pack != nil {
			t.Errorf("the cache still takes room: %v", err)
		}
	})
}

func TestWhatWasReadBeforeAClearIsNotAddedAfterIt(t *testing.T) {
	withCache(t, func(t *testing.T, c *Cache, _ *atomic.Int64) {
		add(c, 1)
		ticket, _ := c.Admit(chunkSize)
		c.Clear()
		chunks, plain := run(1)
		c.Add(ticket, checkAll(chunks, plain), plain)
		if left, _ := os.ReadDir(c.dir); c.Has(object.ID{1}) || len(c.segments)+len(left) > 0 {
			t.Error("a copy is left")
		}
	})
}

func TestACopyThatWasSpoiltAfterItsHashIsNotGiven(t *testing.T) {
	withCache(t, func(t *testing.T, c *Cache, _ *atomic.Int64) {
		chunks, plain := run(1)
		checked := checkAll(chunks, plain)
		plain[5] ^= 1
		ticket, _ := c.Admit(len(plain))
		if c.Add(ticket, checked, plain).Pack == nil {
			t.Fatal("no copy was made")
		}
		if got, _ := c.Read(chunks, plain); got != nil {
			t.Error("it was given")
		}
	})
}
