package network

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// Tolerance is how much later than it is due a packet may be delivered, and not count as late.
const Tolerance = 10 * time.Millisecond

// timing counts a sample of the delivered packets, and those of it that were late.
type timing struct{ sampled, late atomic.Uint64 }

func (t *timing) note(due time.Time) {
	if rand.IntN(64) > 0 {
		return
	}
	t.sampled.Add(1)
	if time.Since(due) > Tolerance {
		t.late.Add(1)
	}
}

// delayLine delivers each packet a fixed time after it was added, in order.
type delayLine struct {
	delay    time.Duration
	inFlight chan heldPacket
}

type heldPacket struct {
	due  time.Time
	data []byte
}

func newDelayLine(delay time.Duration, timing *timing, deliver func([]byte)) *delayLine {
	const packetsPerSecond = 1 << 17 // 1 Gbit/s with no offload, and acknowledgements
	l := &delayLine{delay: delay, inFlight: make(chan heldPacket, int(delay.Seconds()*packetsPerSecond)+1)}
	go func() {
		for p := range l.inFlight {
			time.Sleep(time.Until(p.due))
			timing.note(p.due)
			deliver(p.data)
		}
	}()
	return l
}

// add keeps data.
func (l *delayLine) add(data []byte) { l.inFlight <- heldPacket{time.Now().Add(l.delay), data} }

func (l *delayLine) close() { close(l.inFlight) }
