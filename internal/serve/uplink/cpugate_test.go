package uplink

import (
	"net"
	"os"
	"runtime"
	"sync/atomic"
	"testing"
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
