package uplink

import (
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testbug"
	"github.com/harborline/slipway/internal/testutil/testnet"
)

// bottomless is a connection that never makes a writer wait.
type bottomless struct{ net.Conn }

func (bottomless) Write(p []byte) (int, error) { return len(p), nil }

// inCrowd begins a response on a link that has a crowd of readers.
func inCrowd(t *testing.T, socket net.Conn, class Class) *Flow {
	l := New(Options{Crowded: func() bool { return false }})
	t.Cleanup(l.Stop)
	l.flows.busy[Reading].Add(backlogCrowd)
	f := l.Open(socket)
	f.Begin(hostNumber(1), class, false)
	return f
}

func TestABusyDownloadLetsReadySocketsGoFirst(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // so that no idle core attends to them
	turn := make([]byte, turnBytes)
	for name, step := range map[string]func(*Flow){
		"Write":     func(f *Flow) { must(f.Write(turn)) },
		"AwaitRoom": func(f *Flow) { f.AwaitRoom(1) },
	} {
		near, _ := net.Pipe()
		f := inCrowd(t, bottomless{near}, Reading)
		must(f.Write(make([]byte, shortResponse+1)))
		attended := readyPipe(t)
		for range 10 * gateBatch {
			step(f)
		}
		if !attended.Load() {
			t.Errorf("%s kept the CPU for ten batches", name)
		}
	}
}

// readyPipe makes a pipe ready for which a goroutine waits. That sets the result when it runs.
func readyPipe(t *testing.T) *atomic.Bool {
	in, out, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = in.Close(), out.Close() })
	var begun, attended atomic.Bool
	waiting := make(chan struct{})
	go func() {
		_ = must(in.SyscallConn()).Read(func(uintptr) bool {
			if !begun.Swap(true) {
				close(waiting)
				return false
			}
			attended.Store(true)
			return true
		})
	}()
	<-waiting
	must(out.Write([]byte{0}))
	return &attended
}

func TestOnlyDownloadsQueueForTheCPU(t *testing.T) {
	for class := range Classes {
		near, _ := net.Pipe()
		f := inCrowd(t, bottomless{near}, class)
		must(f.Write(make([]byte, shortResponse+1)))
		if len(f.link.cpu) < gateBatch {
			t.Errorf("class %d queued for its first bytes", class)
		}
		must(f.Write(make([]byte, 2*turnBytes)))
		if queued := len(f.link.cpu) < gateBatch; queued != (class == Reading) {
			t.Errorf("class %d queued: %v", class, queued)
		}
	}
}

func TestDownloadsEarnTurnsWhileOtherWorkHasTheCPU(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		for _, c := range []struct {
			visit         time.Duration
			readers, want int
		}{
			{0, 600, gateBatch},
			{time.Second, 600, 600},
			{time.Minute, 19_000, mostBatch},
		} {
			g := newCPUGate()
			for range gateBatch {
				g.pass(c.readers, func() { time.Sleep(c.visit) })
			}
			if len(g) != c.want {
				t.Errorf("after %v, %d readers got %d turns, want %d", c.visit, c.readers, len(g), c.want)
			}
		}
	})
}

func TestAWaitAtTheGateIsNotTakenForAStalledClient(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		go func() { _, _ = io.Copy(io.Discard, far) }()
		f := inCrowd(t, near, Reading)
		f.link.Crowded = func() bool { return true }
		turn := make([]byte, turnBytes)
		must(f.Write(turn))

		f.link.cpu = make(cpuGate, gateBatch)
		time.AfterFunc(2*writeCheck, func() { f.link.cpu.refill(gateBatch) })
		if _, err := f.Write(turn); err != nil {
			t.Errorf("a client that takes all that it is sent was cut off: %v", err)
		}
	})
}

func TestOnlyARunOfSmallRequestsQueuesForTheCPU(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		const requests = 10 * runRequests
		for pause, want := range map[time.Duration]int{0: requests / runRequests, 2 * runPause: 0} {
			near, _ := net.Pipe()
			f := inCrowd(t, bottomless{near}, Reading)
			for range requests {
				f.End()
				time.Sleep(pause)
				f.Begin(hostNumber(1), Reading, false)
			}
			if turns := gateBatch - len(f.link.cpu); turns != want {
				t.Errorf("requests that were %v apart took %d turns, want %d", pause, turns, want)
			}
		}
	})
}

func TestKnownARunOfSmallRequestsOnNewConnectionsQueuesForTheCPU(t *testing.T) {
	const requests = gateBatch / 2
	near, _ := net.Pipe()
	l := inCrowd(t, bottomless{near}, Reading).link
	for range requests {
		f := l.Open(bottomless{near})
		f.Begin(hostNumber(1), Reading, false)
		must(f.Write(make([]byte, shortResponse)))
		f.End()
	}
	var fault error
	if len(l.cpu) == gateBatch {
		fault = fmt.Errorf("one host's %d small responses took no turn", requests)
	}
	testbug.Known(t, "small-requests-starve-downloads", fault)
}
