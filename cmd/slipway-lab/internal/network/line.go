package network

import "time"

// delayLine delivers each packet a fixed time after it was added, in order.
type delayLine struct {
	delay    time.Duration
	inFlight chan heldPacket
}

type heldPacket struct {
	due  time.Time
	data []byte
}

func newDelayLine(delay time.Duration, deliver func([]byte)) *delayLine {
	const packetsPerSecond = 1 << 17 // 1 Gbit/s with no offload, and acknowledgements
	l := &delayLine{delay: delay, inFlight: make(chan heldPacket, int(delay.Seconds()*packetsPerSecond)+1)}
	go func() {
		for p := range l.inFlight {
			time.Sleep(time.Until(p.due))
			deliver(p.data)
		}
	}()
	return l
}

// add keeps data.
func (l *delayLine) add(data []byte) { l.inFlight <- heldPacket{time.Now().Add(l.delay), data} }

func (l *delayLine) close() { close(l.inFlight) }
