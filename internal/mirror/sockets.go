package mirror

import (
	"net"
	"slices"
	"sync"
	"syscall"
)

// sockets counts what a set of TCP connections has delivered, as their far ends
// have acknowledged it. What the kernel has merely taken comes in bursts, and
// would make a weak uplink look strong.
type sockets struct {
	mu      sync.Mutex
	open    []socket
	total   uint64
	sweepAt int // the number open at which to drop those that have closed
}

type socket struct {
	raw     syscall.RawConn
	counted uint64
}

func (s *sockets) add(conn net.Conn) {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return
	}
	raw, _ := tcp.SyscallConn() // fails only for a nil connection
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open = append(s.open, socket{raw: raw}); len(s.open) > s.sweepAt {
		s.open = slices.DeleteFunc(s.open, func(c socket) bool { return c.raw.Control(func(uintptr) {}) != nil })
		s.sweepAt = 2*len(s.open) + 16
	}
}

// delivered never goes back. It misses what a connection sent between the last
// call and its end.
func (s *sockets) delivered() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.open {
		c := &s.open[i]
		_ = c.raw.Control(func(fd uintptr) { // fails once it is closed
			count := max(c.counted, acknowledged(fd))
			s.total, c.counted = s.total+count-c.counted, count
		})
	}
	return s.total
}

// countingListener adds the connections that it accepts to a set.
type countingListener struct {
	net.Listener
	sockets *sockets
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	l.sockets.add(conn)
	return conn, err
}
