package uplink

import (
	"os"
	"runtime"
	"time"
)

// A server that is short of CPU has a queue too: the sockets that are ready, which Go's poller attends to in
// order. A new version takes dozens of exchanges, and each would wait there behind every download. So
// downloads queue at a gate instead, which lets a batch through each time that the poller has caught up.

const (
	// backlogCrowd is the fewest readers that can make such a queue long.
	backlogCrowd = 256
	// gateBatch is how many writes go between two visits to the poller. They take a few milliseconds.
	gateBatch = 64
	// Other work, such as a flood of small requests, can make a visit long. The next batch then has a turn for each
	// turnEvery that a core spent, up to mostBatch. A write takes far less, so a batch can't keep itself large.
	turnEvery = time.Millisecond
	mostBatch = 8192
	// turnBytes of small writes, such as TLS records, count as one. Each turn begins with cold CPU caches.
	turnBytes = 64 << 10
	// A connection's first runRequests don't queue, and then one in as many does, until it has paused for runPause.
	runRequests = 8
	runPause    = time.Second
)

// cpuGate holds the turns that are left of a batch. The last is true.
type cpuGate chan bool

func newCPUGate() cpuGate {
	g := make(cpuGate, mostBatch)
	g.refill(gateBatch)
	return g
}

func (g cpuGate) refill(turns int) {
	for turn := range turns {
		g <- turn == turns-1
	}
}

// pass waits for a turn among so many readers, first come first served. The last of a batch makes the visit.
func (g cpuGate) pass(readers int, visit func()) {
	if last := <-g; !last {
		return
	}
	began := time.Now()
	visit()
	earned := int(time.Since(began)/turnEvery) * runtime.GOMAXPROCS(0)
	g.refill(max(min(earned, readers, mostBatch), gateBatch))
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
	readers := int(f.link.flows.busy[Reading].Load())
	if f.sending.class == Reading && f.sending.bytes > shortResponse && readers >= backlogCrowd {
		f.run.requests = 0
		f.link.cpu.pass(readers, awaitPoller)
	}
}

// A run is a connection's requests that have followed each other closely, since it last queued for the CPU.
type run struct {
	requests int
	last     time.Time
}

// yieldToCrowd has a reader's long run of small requests queue as a download does.
func (f *Flow) yieldToCrowd() {
	readers := int(f.link.flows.busy[Reading].Load())
	if f.sending.class != Reading || readers < backlogCrowd {
		return
	}
	if time.Since(f.run.last) > runPause {
		f.run.requests = 0
	}
	if f.run.requests++; f.run.requests > runRequests {
		f.run.requests = 1
		f.link.cpu.pass(readers, awaitPoller)
	}
	f.run.last = time.Now()
}
