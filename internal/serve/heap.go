package serve

import (
	"math"
	"runtime"
	runtimemetrics "runtime/metrics"
	"weak"
)

// Live objects and stacks should leave an eighth of the runtime's memory limit to the runtime itself, and garbageRoom.
// With no room for garbage the collector never rests. See journal/mirror-cpu.md.
const garbageRoom = 45 << 20

// spareHeap returns how far the process was from filling the rest at the last collection, unless it has no limit.
func spareHeap() (bytes int64, limited bool) {
	samples := []runtimemetrics.Sample{{Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	runtimemetrics.Read(samples)
	limit, used := samples[0].Value.Uint64(), samples[1].Value.Uint64()+samples[2].Value.Uint64()
	return int64(limit-limit/8) - garbageRoom - int64(used), limit < math.MaxInt64
}

// yieldToHeap fits a cache into what the rest of the process leaves, now and after each collection.
// Shreds, patches and connections come and go whether or not anyone reads.
func yieldToHeap(c weak.Pointer[cache]) {
	spare, limited := spareHeap()
	if cache := c.Value(); cache != nil && limited {
		cache.fit(spare)
		runtime.AddCleanup(new(*byte), yieldToHeap, c)
	}
}
