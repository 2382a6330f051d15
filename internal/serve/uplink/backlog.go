package uplink

import (
	"cmp"
	"os"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/units"
)

// A server that is short of CPU has a queue too: the sockets that are ready, which it attends to in
// order. A new version takes dozens of exchanges, and each would wait behind every reader.

const (
	// backlogCrowd is the fewest readers that can make such a queue long.
	backlogCrowd = 256
	// longBacklog is the wait in it at which readers make way.
	longBacklog = 10 * time.Millisecond
)

// backlogProbe times that queue, by how long it takes to notice that it has closed a pipe.
type backlogProbe struct {
	sent atomic.Pointer[time.Time] // nil unless a pipe is being waited for
	last atomic.Int64              // how long the last one took
}

// measure returns the latest wait, and starts to time another.
func (p *backlogProbe) measure() time.Duration {
	if sent := p.sent.Load(); sent != nil {
		return time.Since(*sent)
	}
	in, out, err := os.Pipe()
	if err != nil {
		return 0
	}
	sent := time.Now().Add(time.Millisecond) // by when the read is waiting
	p.sent.Store(&sent)
	go func() {
		defer in.Close()
		time.AfterFunc(time.Millisecond, func() { _ = out.Close() })
		_, _ = in.Read(make([]byte, 1)) // it ends with the close
		p.last.Store(int64(time.Since(sent)))
		p.sent.Store(nil)
	}()
	return time.Duration(p.last.Load())
}

// cpuGovernor slows readers while they keep more urgent work from the CPU. It has no I/O and no clock.
type cpuGovernor struct {
	usual units.Rate // what readers take when they aren't slowed
	rate  units.Rate // or 0 for no limit
}

// observe returns the rate for readers, or 0 for no limit.
func (g *cpuGovernor) observe(urgent bool, backlog time.Duration, read units.Rate) units.Rate {
	g.usual = cmp.Or(g.usual, read)
	switch {
	case urgent && backlog >= longBacklog:
		g.rate = max(min(cmp.Or(g.rate, g.usual), g.usual)/2, g.usual/leastShare)
	case urgent && g.rate > 0 && g.rate < 2*g.usual:
		g.rate += g.rate / 8
	default:
		g.rate = 0
		g.usual = (3*g.usual + read) / 4
	}
	return g.rate
}
