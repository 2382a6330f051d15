package uplink

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/harborline/slipway/internal/testutil/testnet"
)

func TestLittleIsReadThatASocketRefuses(t *testing.T) {
	const frame = 160_000
	var guess topUp
	for _, takes := range []int{64_000, 10_000, 1_000_000, 30_000} {
		const toLearn, wakeUps = 50, 200
		read, sent := 0, 0
		for wakeUp := range toLearn + wakeUps {
			if wakeUp == toLearn {
				read, sent = 0, 0
			}
			for !guess.done(frame) {
				offered := min(frame, guess.room(frame))
				taken := min(offered, takes-guess.taken)
				guess.note(taken, taken < offered)
				read, sent = read+offered, sent+taken
			}
			guess = guess.next()
		}
		if read > sent+sent/10 || sent < wakeUps*takes/4*3 {
			t.Errorf("for a socket that takes %d bytes at a time, %d were read and %d sent", takes, read/wakeUps, sent/wakeUps)
		}
	}
}

func TestADownloadInACrowdIsExactAndEndsWithItsClient(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := must(net.Dial("tcp", listener.Addr().String()))
	f := inCrowd(t, must(listener.Accept()), Reading)
	defer f.Close()
	content := make([]byte, 300_001)
	must(rand.Read(content))
	ended := make(chan error)
	go func() {
		var err error
		for err == nil {
			f.AwaitRoom(len(content))
			_, err = f.WriteFrom(bytesSource(content), len(content))
		}
		ended <- err
	}()
	got := make([]byte, len(content))
	for frame := range 2 * gateBatch {
		if must(io.ReadFull(client, got)); !bytes.Equal(got, content) {
			t.Errorf("frame %d is wrong", frame)
		}
	}
	_ = client.Close()
	if err := <-ended; errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the reset went unnoticed: %v", err)
	}
}

// stalledSocket is a real socket that nobody reads, with the deadlines of a bubble.
type stalledSocket struct {
	net.Conn // a pipe, for writes that wait
	fd       int
	deadline time.Time
}

func (s *stalledSocket) SetWriteDeadline(t time.Time) error {
	s.deadline = t
	return s.Conn.SetWriteDeadline(t)
}

func (s *stalledSocket) SyscallConn() (syscall.RawConn, error) { return stalledRawConn{socket: s}, nil }

type stalledRawConn struct {
	syscall.RawConn
	socket *stalledSocket
}

func (c stalledRawConn) Control(use func(uintptr)) error {
	use(uintptr(c.socket.fd))
	return nil
}

func (c stalledRawConn) Write(done func(uintptr) bool) error {
	if done(uintptr(c.socket.fd)) {
		return nil
	}
	time.Sleep(time.Until(c.socket.deadline))
	return os.ErrDeadlineExceeded
}

func TestADownloadThatWaitsForRoomInVainIsCut(t *testing.T) {
	testnet.Bubble(t, func(t *testing.T) {
		pair := must(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0))
		defer func() { _, _ = syscall.Close(pair[0]), syscall.Close(pair[1]) }()
		near, _ := net.Pipe()
		f := inCrowd(t, &stalledSocket{Conn: near, fd: pair[0]}, Reading)
		frame := make(bytesSource, 10_000)
		start := time.Now()
		err := syscall.SetNonblock(pair[0], true)
		for err == nil {
			f.AwaitRoom(len(frame))
			_, err = f.WriteFrom(frame, len(frame))
		}
		if took := time.Since(start); !errors.Is(err, os.ErrDeadlineExceeded) || took < WritePatience || took > WritePatience+writeCheck {
			t.Errorf("cut after %v: %v", took, err)
		}
	})
}
