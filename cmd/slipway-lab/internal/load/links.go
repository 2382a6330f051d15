package load

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// links holds one session's connections, so that it can lose a server.
type links struct {
	dialer net.Dialer

	mu     sync.Mutex
	open   []*link
	lost   string // the address that now refuses
	closed bool
}

type link struct {
	net.Conn
	addr     string
	received atomic.Int64
}

func (l *link) Read(b []byte) (int, error) {
	n, err := l.Conn.Read(b)
	l.received.Add(int64(n))
	return n, err
}

func (l *links) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	conn, err := l.dialer.DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if addr == l.lost || l.closed {
		conn.Close()
		return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ECONNREFUSED}
	}
	added := &link{Conn: conn, addr: addr}
	l.open = append(l.open, added)
	return added, nil
}

// loseBusiest cuts off, for good, the server that has sent the most.
func (l *links) loseBusiest() {
	l.mu.Lock()
	defer l.mu.Unlock()
	received := map[string]int64{}
	for _, c := range l.open {
		received[c.addr] += c.received.Load()
		if received[c.addr] > received[l.lost] {
			l.lost = c.addr
		}
	}
	for _, c := range l.open {
		if c.addr == l.lost {
			c.Close()
		}
	}
}

// close ends every connection and returns the bytes that they received.
func (l *links) close() (received int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	for _, c := range l.open {
		c.Close()
		received += c.received.Load()
	}
	return received
}
