package testnet

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

// bubbles counts those that are running, and remembers GOMAXPROCS from before them.
var bubbles struct {
	sync.Mutex
	count, procs int
}

// Bubble is [synctest.Test], made safe for the race detector.
//
// A bubble's timers share one context in the race detector, which crashes if two
// threads fire them at once (go.dev/issue/78156). So under the detector the
// process has one thread for as long as any bubble runs. Races are still found,
// since it judges by synchronization and not by timing. A cluster on the real clock
// starves beside a busy bubble, so its test must not run in parallel with one.
func Bubble(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if raceDetector {
		countBubble(+1)
		defer countBubble(-1)
	}
	synctest.Test(t, test)
}

func countBubble(change int) {
	bubbles.Lock()
	defer bubbles.Unlock()
	if bubbles.count == 0 {
		bubbles.procs = runtime.GOMAXPROCS(1)
	}
	bubbles.count += change
	if bubbles.count == 0 {
		runtime.GOMAXPROCS(bubbles.procs)
	}
}
