package uplink

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/testutil/testbug"
)

// A mirror with the default memory promises so many downloads, and gives their sockets so much.
const fullCrowd, fullCrowdsUnsent = 2000, 40 << 20

func inFullCrowd(t *testing.T) (f *Flow, client net.Conn) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	client = must(net.Dial("tcp", listener.Addr().String()))
	socket := must(listener.Accept())
	t.Cleanup(func() { _, _, _ = listener.Close(), client.Close(), socket.Close() })
	f = inCrowd(t, socket, Reading)
	f.link.Unsent = fullCrowdsUnsent
	f.link.flows.busy[Reading].Store(fullCrowd)
	return f, client
}

func TestACrowdsSocketsFitTheirMemory(t *testing.T) {
	content := make([]byte, 8<<20)
	must(rand.Read(content))
	for name, write := range map[string]func(*Flow) error{
		"Write":     func(f *Flow) error { _, err := f.Write(content); return err },
		"WriteAll":  func(f *Flow) error { return f.WriteAll([][]byte{content}) },
		"WriteFrom": func(f *Flow) error { _, err := f.WriteFrom(bytesSource(content), len(content)); return err },
	} {
		f, client := inFullCrowd(t)
		written := make(chan error)
		go func() { written <- write(f) }()
		var got bytes.Buffer
		most := 0
		for got.Len() < len(content) {
			must(io.CopyN(&got, client, 4<<10))
			withSocket(f.Conn, func(fd int) {
				most = max(most, int(must(unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)).Notsent_bytes))
			})
		}
		if err := <-written; err != nil || !bytes.Equal(got.Bytes(), content) {
			t.Errorf("%s: the bytes differ, or: %v", name, err)
		}
		if most*fullCrowd > fullCrowdsUnsent*3/2 {
			t.Errorf("%s: a socket held %d bytes, which makes %d MiB for all", name, most, most*fullCrowd>>20)
		}
	}
}

func TestKnownACrowdsSocketsFitTheirMemoryWhenAllAreFull(t *testing.T) {
	f, _ := inFullCrowd(t)
	var fault error
	if held := f.ration() * fullCrowd; held > fullCrowdsUnsent {
		fault = fmt.Errorf("they may hold %d MiB, and are allowed %d", held>>20, fullCrowdsUnsent>>20)
	}
	testbug.Known(t, "sockets-pass-a-small-mirrors-memory", fault)
}

func TestASignalMakesNoFullSocketWritable(t *testing.T) {
	full := must(unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
	defer unix.Close(full[0])
	defer unix.Close(full[1])
	for err := error(nil); err == nil; {
		_, err = unix.Write(full[0], make([]byte, 64<<10))
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	thread := unix.Gettid()
	var done atomic.Bool
	go func() {
		defer done.Store(true)
		for range 100_000 {
			_ = unix.Tgkill(unix.Getpid(), thread, unix.SIGURG) // as the runtime does to preempt it
		}
	}()
	wrong := 0
	for !done.Load() {
		if isWritable(uintptr(full[0])) {
			wrong++
		}
	}
	if wrong > 0 {
		t.Errorf("it passed for writable %d times", wrong)
	}
}
