package wire

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"runtime"
	"sync/atomic"
	"syscall"
)

// bulkRead is more than net/http buffers. It asks a connection for this much of
// a body only when the body, or its current chunk, has that much left.
const bulkRead = 8 << 10

// Bytes left unread narrow TCP's window, which is scarce until the kernel has
// seen the connection at work. So a read waits for no more than coldWait, which
// any window has room for, and this share of what has come so far.
const (
	coldWait  = 14 << 10
	warmShare = 16
)

// coalescedConn wakes the process once for such a read, and not for each packet,
// which on a slow link costs several times the work done with the bytes.
type coalescedConn struct {
	net.Conn
	raw syscall.RawConn
	// framed says that a body is being read whose pieces are on their way, with no TLS in between.
	// Any other reader may ask for bytes that will never come.
	framed   atomic.Bool
	received atomic.Int64
	// due is what received is certain to reach, and piece the most of that to wait for. See [promisedBody].
	due, piece atomic.Int64
	// expected is what received is likely to reach, during a reply that is [Unhurried].
	expected atomic.Int64
}

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// coalescing makes a dialler return coalescedConns. Linux alone is known to wake
// a reader whose buffer fills before the low-water mark is reached.
func coalescing(dial dialFunc, window uint64) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if tcp, ok := conn.(*net.TCPConn); ok && runtime.GOOS == "linux" {
			if raw, err := tcp.SyscallConn(); err == nil {
				widen(conn, window)
				return &coalescedConn{Conn: conn, raw: raw}, nil
			}
		}
		return conn, err
	}
}

// doCoalesced sends a request, and tells its connection how the reply is framed.
func doCoalesced(client *http.Client, r *http.Request, req request) (*http.Response, error) {
	var got atomic.Pointer[promisedBody]
	resp, err := client.Do(r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) { got.Store(beginReply(info.Conn)) },
	})))
	if err != nil {
		return resp, err
	}
	body := got.Load()
	if body == nil {
		return resp, nil
	}
	if !body.encrypted && (len(resp.TransferEncoding) > 0 || (req.atOnce && resp.ContentLength > 0)) {
		body.conn.framed.Store(true)
	}
	if bytes, _ := r.Context().Value(unhurriedKey{}).(int); req.records {
		body.conn.expected.Store(body.reached + int64(bytes))
	}
	if piece, _ := r.Context().Value(pieceKey{}).(int); piece > 0 && req.records && !resp.Uncompressed {
		body.conn.piece.Store(int64(piece))
		body.ReadCloser, resp.Body = resp.Body, body
	}
	return resp, nil
}

type pieceKey struct{}

// InPieces returns a context in which [Client.Objects] may let that many bytes of a record arrive before it wakes.
func InPieces(ctx context.Context, bytes int) context.Context {
	return context.WithValue(ctx, pieceKey{}, bytes)
}

// promisedBody is a reply of records. TLS, or a proxy's small chunks, hide from the connection
// how much of a record is to come. But they only add bytes, so at least the rest of it is.
type promisedBody struct {
	io.ReadCloser
	conn      *coalescedConn
	encrypted bool
	reached   int64 // what conn had received before the reply, and the body's bytes since
}

// beginReply prepares a connection for a reply. It returns nil unless that is a coalescedConn.
func beginReply(conn net.Conn) *promisedBody {
	secure, encrypted := conn.(*tls.Conn)
	if encrypted {
		conn = secure.NetConn()
	}
	c, ok := conn.(*coalescedConn)
	if !ok {
		return nil
	}
	c.framed.Store(false)
	c.expected.Store(0)
	c.due.Store(0) // the last reply may have broken its promise
	return &promisedBody{conn: c, encrypted: encrypted, reached: c.received.Load()}
}

func (b *promisedBody) Read(p []byte) (int, error) {
	if len(p) > recordBuffer { // only a record's data is read past that buffer
		b.conn.due.Store(b.reached + int64(len(p)))
	}
	n, err := b.ReadCloser.Read(p)
	b.reached += int64(n)
	return n, err
}

func (c *coalescedConn) Read(p []byte) (n int, err error) {
	if expected := c.expected.Load() - c.received.Load(); expected > 0 && len(p) > 0 {
		if n, err = c.readUnhurried(p, expected); n > 0 || err != nil {
			return n, err
		}
		n, err = c.Conn.Read(p)
		c.received.Add(int64(n))
		return n, err
	}
	fills := len(p) >= bulkRead && c.framed.Load()
	coming := func() int64 {
		promised := min(c.due.Load()-c.received.Load(), c.piece.Load())
		if fills {
			return max(promised, int64(len(p)-n))
		}
		return promised
	}
	if coming() < bulkRead {
		n, err = c.Conn.Read(p)
		c.received.Add(int64(n))
		return n, err
	}
	waited := false
	closed := c.raw.Read(func(fd uintptr) (done bool) {
		for n < len(p) && err == nil && (fills || n == 0) {
			got, readErr := readSocket(fd, p[n:])
			if errors.Is(readErr, syscall.EAGAIN) {
				waited = true
				wakeAt(fd, uint64(min(coming(), c.mostToWaitFor())))
				return false
			}
			n, err = n+got, readErr
			c.received.Add(int64(got))
		}
		if waited {
			wakeAt(fd, 1)
		}
		return true
	})
	return n, cmp.Or(closed, err)
}

func (c *coalescedConn) mostToWaitFor() int64 { return coldWait + c.received.Load()/warmShare }

// Arrivals returns a function that counts the bytes which reach a connection from now on, whether or not
// a reader has been woken for them. It is safe to call beside a read, and gives 0 if reads aren't coalesced.
func Arrivals(conn net.Conn) func() int {
	if secure, encrypted := conn.(*tls.Conn); encrypted {
		conn = secure.NetConn()
	}
	c, ok := conn.(*coalescedConn)
	if !ok {
		return func() int { return 0 }
	}
	before := c.received.Load()
	return func() int {
		arrived := int(c.received.Load() - before)
		_ = c.raw.Control(func(fd uintptr) { arrived += unread(fd) }) // fails only once it is closed
		return arrived
	}
}

const wideWindow = 1 << 20

// widen lets a TCP connection's receive window grow as fast as the sender's
// slow start. Linux's own tuning lags behind that, and with large packets may stay
// at 64 kB for good. Raising the low-water mark enlarges the buffer and, unlike
// setting its size, leaves that tuning on.
func widen(conn net.Conn, window uint64) {
	if tcp, ok := conn.(*net.TCPConn); ok && runtime.GOOS == "linux" {
		raw, _ := tcp.SyscallConn() // fails only for a nil connection
		_ = raw.Control(func(fd uintptr) {
			wakeAt(fd, window)
			wakeAt(fd, 1)
		})
	}
}

// wakeAt has the kernel hold back its wake-up until that many bytes are queued,
// or the connection ends.
func wakeAt(fd uintptr, bytes uint64) {
	_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, int(bytes)) // fails only on a closed socket
}
