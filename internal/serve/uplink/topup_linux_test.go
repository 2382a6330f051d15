package uplink

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyASocketThatKeepsUpGoesOverItsLimitForAFrame(t *testing.T) {
	const limit, frame = 50_000, 150_000
	for name, c := range map[string]struct {
		change func(*Flow)
		whole  bool
	}{
		"keeping up":      {func(*Flow) {}, true},
		"slow":            {func(f *Flow) { f.unsent.recent = frame }, false},
		"short of memory": {func(f *Flow) { f.unsent.wanted = frame / 4 }, false},
		"paced":           {func(f *Flow) { f.sending.credit = frame }, false},
		"topped up":       {func(f *Flow) { f.topUp.note(1, false) }, false},
		"stalled":         {func(f *Flow) { f.topUp = topUp{} }, false},
	} {
		f := inCrowd(t, unreadSocket(t), Reading)
		f.unsent = unsentLimit{wanted: limit, set: limit, recent: 10 * frame}
		f.topUp = topUp{size: 4 * frame}
		LimitUnsent(f.Conn, limit)
		c.change(f)
		if sent := f.offer(make([]byte, frame)); (sent == frame) != c.whole {
			t.Errorf("%s: the socket took %d of %d bytes", name, sent, frame)
		}
		if !f.topUp.done(1) {
			t.Errorf("%s: the next write would not wait", name)
		}
		withSocket(f.Conn, func(fd int) {
			if left := must(unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)); left != limit {
				t.Errorf("%s: the limit was left at %d", name, left)
			}
		})
	}
}

// unreadSocket has a large buffer, and a peer with a tiny window that reads nothing.
func unreadSocket(t *testing.T) net.Conn {
	socket, _ := narrowSockets(t)
	return socket
}

func narrowSockets(t *testing.T) (near, far net.Conn) {
	listener := must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	dialer := net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { must(0, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, 4096)) })
	}}
	client := must(dialer.Dial("tcp", listener.Addr().String()))
	socket := must(listener.AcceptTCP())
	t.Cleanup(func() { _, _ = client.Close(), socket.Close() })
	return must(socket, socket.SetWriteBuffer(1<<20)), client
}
