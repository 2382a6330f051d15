package uplink

import "os"

// A server that is short of CPU has a queue too: the sockets that are ready, which Go's poller attends to in
// order. A new version takes dozens of exchanges, and each would wait there behind every download. So
// downloads queue at a gate instead, which lets a batch through each time that the poller has caught up.

const (
	// backlogCrowd is the fewest readers that can make such a queue long.
	backlogCrowd = 256
	// gateBatch is how many writes go between two visits to the poller. They take a few milliseconds.
	gateBatch = 64
	// turnBytes of small writes, such as TLS records, count as one. Each turn begins with cold CPU caches.
	turnBytes = 64 << 10
)

// cpuGate holds the turns that are left of a batch. The last is true.
type cpuGate chan bool

func newCPUGate() cpuGate {
	g := make(cpuGate, gateBatch)
	g.refill()
	return g
}

func (g cpuGate) refill() {
	for turn := range gateBatch {
		g <- turn == gateBatch-1
	}
}

// pass waits for a turn, first come first served.
func (g cpuGate) pass() {
	if last := <-g; last {
		awaitPoller()
		g.refill()
	}
}

// awaitPoller joins the poller's queue, by making a pipe ready, and returns when its turn has come.
func awaitPoller() {
	in, out, err := os.Pipe()
	if err != nil {
		return // downloads must go on
	}
	defer in.Close()
	defer out.Close()
	pipe, _ := in.SyscallConn() // fails only for a nil file
	queued := false
	_ = pipe.Read(func(uintptr) (done bool) {
		if queued {
			return true
		}
		queued = true
		_, err := out.Write([]byte{0})
		return err != nil
	})
}

// yieldCPU has a download in a crowd wait for all else that is ready to run.
func (f *Flow) yieldCPU() {
	f.sending.yielded = f.sending.bytes
	if f.sending.class == Reading && f.sending.bytes > shortResponse && f.link.flows.busy[Reading].Load() >= backlogCrowd {
		f.link.cpu.pass()
	}
}
