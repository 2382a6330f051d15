package testnet

import (
	"runtime"
	"sync"
	"testing"
	"time"
)

// In a plain bubble this crashes the race detector.
func TestBubbleMayFireTimersFromManyGoroutines(t *testing.T) {
	procs := runtime.GOMAXPROCS(0)
	Bubble(t, func(*testing.T) {
		var firing sync.WaitGroup
		for range 8 {
			firing.Go(func() {
				for range 10_000 {
					<-time.After(0)
				}
			})
		}
		firing.Wait()
	})
	if now := runtime.GOMAXPROCS(0); now != procs {
		t.Errorf("GOMAXPROCS went from %d to %d", procs, now)
	}
}
