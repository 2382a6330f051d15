package serve

import (
	"bufio"
	"errors"
	"net"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

// conn paces what is sent, and fails a write only when the client has stopped
// taking bytes.
type conn struct {
	net.Conn
	limits *limits
	uplink *uplink
	class  atomic.Int32 // the trafficClass of the current response
	closed atomic.Bool
	armed  time.Time // when the write deadline was last set

	listener *listener
	// finish is called by the lane that has the connection at its end.
	finish func()
	// pending was read by one lane, and is for the other.
	pending []byte
	// run counts the reads in a row that net/http has answered, and setbacks the
	// visits in a row to the express lane that were too short to pay.
	run, setbacks int
}

func (c *conn) Read(p []byte) (int, error) {
	if len(c.pending) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.pending)
	c.pending = c.pending[n:]
	return n, nil
}

// unread puts back what in has read from c and not used.
func (c *conn) unread(in *bufio.Reader) {
	ahead, _ := in.Peek(in.Buffered())
	c.pending = slices.Concat(ahead, c.pending)
}

type connKey struct{}

// sendAs sets the class of a request's response, until reset is called.
func sendAs(r *http.Request, class trafficClass) (reset func()) {
	c, ok := r.Context().Value(connKey{}).(*conn)
	if !ok {
		return func() {}
	}
	c.class.Store(int32(class))
	return func() { c.class.Store(int32(clients)) }
}

func (c *conn) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		if c.closed.Load() {
			return written, net.ErrClosed
		}
		allowed := c.uplink.admit(trafficClass(c.class.Load()), len(p)-written)
		var n int
		n, err = c.writePatiently(p[written : written+allowed])
		written += n
	}
	return written, err
}

// writePatiently tries again after each writeCheck, because the kernel wakes a
// writer only when much of its buffer is free, which takes a slow reader minutes.
func (c *conn) writePatiently(p []byte) (written int, err error) {
	for silence := time.Duration(0); ; {
		now := time.Now()
		if now.Sub(c.armed) > writeCheck/50 { // moving a timer is dear beside a small write
			c.armed = now
			_ = c.Conn.SetWriteDeadline(now.Add(writeCheck)) // a dead connection fails the write
		}
		n, err := c.Conn.Write(p[written:])
		written += n
		c.uplink.meter.add(now, n)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return written, err
		}
		if silence += writeCheck; n > 0 {
			silence = 0
		} else if silence >= writePatience || c.limits.crowded() {
			return written, err
		}
	}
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
	c.closed.Store(true)
	return c.Conn.Close()
}
