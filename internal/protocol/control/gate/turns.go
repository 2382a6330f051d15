package gate

import (
	"runtime"

	lru "github.com/hashicorp/golang-lru/v2"
)

// turns lets a few handshakes be worked on at a time, and goes round the hosts that wait. So a follower
// that opens hundreds of connections to catch up delays each other host's handshake by one of its own.
type turns struct {
	taken chan struct{}                     // has a token for each handshake that is being worked on
	lines *lru.Cache[string, chan struct{}] // by address; full while that host has one waiting for taken
}

func newTurns() *turns {
	lines, _ := lru.New[string, chan struct{}](knownAddresses) // the size is valid
	return &turns{taken: make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2)), lines: lines}
}

func (t *turns) take(address string) {
	line := make(chan struct{}, 1)
	if earlier, found, _ := t.lines.PeekOrAdd(address, line); found {
		line = earlier
	}
	line <- struct{}{}
	t.taken <- struct{}{}
	<-line
}

func (t *turns) end() { <-t.taken }
