package serve

import (
	"math"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/format/object"
)

// It sets the process's memory limit, so it must not run in parallel.
func TestTheCacheYieldsToTheRestOfTheHeapThoughNobodyReads(t *testing.T) {
	const mib = 1 << 20
	used := uint64(math.MaxUint64)
	for range 10 { // what earlier tests have left to pools and cleanups outlasts a collection
		runtime.GC()
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		used = min(used, stats.HeapAlloc+stats.StackInuse)
		time.Sleep(10 * time.Millisecond)
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(used+garbageRoom+96*mib) * 8 / 7))
	c := newCache(func() int { return math.MaxInt })
	value := make([]byte, mib)
	fill := func() {
		for n := range byte(56) {
			c.put(keyOf(object.ID{n}, keptFile), value)
		}
	}
	await := func(what string, done func(size int) bool) {
		t.Helper()
		for range 1000 {
			runtime.GC()
			time.Sleep(10 * time.Millisecond)
			c.mu.Lock()
			size := c.size
			c.mu.Unlock()
			if done(size) {
				return
			}
		}
		t.Fatalf("the cache didn't %s", what)
	}
	filled := func(size int) bool {
		fill()
		return size > 56*mib
	}

	await("fill", filled)
	shreds := make([]byte, 80*mib)
	await("shrink", func(size int) bool { return size < 40*mib })
	runtime.KeepAlive(shreds)
	await("fill again", filled)
}
