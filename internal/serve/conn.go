package serve

import (
	"bytes"
	"context"
	"errors"
	"math/bits"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// conn is a connection to the public port. It paces what is sent, and fails a
// write only when the client has stopped taking bytes.
type conn struct {
	net.Conn
	limits *limits
	uplink *uplink
	peer   netip.Addr // the host at the other end, which may be a proxy
	head   headReader
	number uint64 // no other connection has had it

	// sending is set before a handler runs, and cleared after its response has gone.
	sending sending
	// These belong to the goroutine that serves the connection.
	armed       time.Time // when the write deadline was last set
	unsentLimit int       // as last set on the socket

	written atomic.Uint64
	// noted says that the connection is among uplink.recent.
	noted   atomic.Bool
	closed  chan struct{}
	closing sync.Once
}

// sending describes the response under way. It is zero for one that was not admitted.
type sending struct {
	host    *host
	class   trafficClass
	proxied bool // a trusted proxy passes it on
	bytes   int  // so far
}

var connections atomic.Uint64

func newConn(socket net.Conn, l *limits, u *uplink) *conn {
	return &conn{
		Conn: socket, limits: l, uplink: u, closed: make(chan struct{}),
		number: connections.Add(1),
		peer:   hostOf(addressOf(socket.RemoteAddr().String())),
		head:   headReader{socket: socket, memory: l.heads},
	}
}

type connKey struct{}

// connOf returns a request's connection, or nil if it didn't come through [Run].
func connOf(ctx context.Context) *conn {
	c, _ := ctx.Value(connKey{}).(*conn)
	return c
}

// classOf returns the class of a request's response.
func classOf(ctx context.Context) trafficClass {
	if c := connOf(ctx); c != nil {
		return c.sending.class
	}
	return replicating
}

// endResponse is called once net/http has sent a response's last byte.
func (c *conn) endResponse() {
	c.sending = sending{}
	c.head.release()
	c.limits.conns.end(c, time.Now())
}

func (c *conn) Read(p []byte) (int, error) { return c.head.Read(p) }

func (c *conn) Write(p []byte) (written int, err error) {
	if c.sending.host == nil && bytes.HasPrefix(p, headTooLarge) && c.head.inRequestLine() {
		_, err := c.writePatiently(lineTooLong)
		return len(p), err
	}
	for written < len(p) {
		// A write that waits in the kernel can't be paced either, so it is kept short.
		want := min(len(p)-written, max(c.fitUnsent(len(p)), minWrite))
		allowed, err := c.uplink.admit(c, want)
		if err != nil {
			return written, err
		}
		n, err := c.writePatiently(p[written : written+allowed])
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// writePatiently tries again after each writeCheck, because the kernel wakes a
// writer only when much of its buffer is free, which takes a slow reader minutes.
func (c *conn) writePatiently(p []byte) (written int, err error) {
	var silence time.Duration
	for {
		now := time.Now()
		if now.Sub(c.armed) > writeCheck/50 { // moving a timer is dear beside a small write
			c.armed = now
			_ = c.Conn.SetWriteDeadline(now.Add(writeCheck)) // a dead connection fails the write
		}
		n, err := c.Conn.Write(p[written:])
		written += n
		c.sending.bytes += n
		c.written.Add(uint64(n))
		c.uplink.noteWrite(c, n)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return written, err
		}
		silence += writeCheck
		if n > 0 {
			silence = 0
		} else if silence >= writePatience || c.limits.conns.crowded() {
			return written, err
		}
	}
}

// The kernel would take megabytes for each socket. They count against a cap on
// the server's memory, and can no longer be held back for more urgent traffic.
// So busy connections share a limit on what is written and not yet sent.
const (
	allUnsent = 8 << 20
	minUnsent = 4 << 10
	minWrite  = 8 << 10
)

// fitUnsent gives the socket its share of allUnsent before a write, and returns it.
func (c *conn) fitUnsent(write int) int {
	limit := max(allUnsent>>bits.Len(uint(c.limits.conns.allBusy())), minUnsent)
	// Most connections never send that much, and are spared the system call.
	reachable := c.written.Load()+uint64(write) > uint64(limit)
	if reachable && (limit < c.unsentLimit || limit > 2*c.unsentLimit) {
		c.unsentLimit = limit
		limitUnsent(c.Conn, limit)
	}
	return limit
}

// SetWriteDeadline ignores net/http, which clears the deadline after each response.
func (c *conn) SetWriteDeadline(time.Time) error { return nil }

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (c *conn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

func (c *conn) Close() error {
	c.closing.Do(func() { close(c.closed) })
	c.limits.conns.remove(c)
	return c.Conn.Close()
}

// reset closes the connection and has the kernel drop what it has yet to send.
func (c *conn) reset() {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // fails only if it is closed already
	}
	_ = c.Close()
}
