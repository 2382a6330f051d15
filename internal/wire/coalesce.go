package wire

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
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
	received uint64 // in large reads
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
// atOnce says that the server sends the reply without a pause.
func doCoalesced(client *http.Client, r *http.Request, atOnce bool) (*http.Response, error) {
	var conn atomic.Pointer[coalescedConn]
	resp, err := client.Do(r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{
		GotConn: func(info httptrace.GotConnInfo) {
			c, _ := info.Conn.(*coalescedConn)
			conn.Store(c)
			if c != nil {
				c.framed.Store(false)
			}
		},
	})))
	if c := conn.Load(); c != nil && err == nil && (len(resp.TransferEncoding) > 0 || (atOnce && resp.ContentLength > 0)) {
		c.framed.Store(true)
	}
	return resp, err
}

func (c *coalescedConn) Read(p []byte) (n int, err error) {
	if len(p) < bulkRead || !c.framed.Load() {
		return c.Conn.Read(p)
	}
	waited := false
	closed := c.raw.Read(func(fd uintptr) (done bool) {
		for n < len(p) && err == nil {
			got, readErr := syscall.Read(int(fd), p[n:])
			switch {
			case errors.Is(readErr, syscall.EAGAIN):
				waited = true
				wakeAt(fd, min(uint64(len(p)-n), coldWait+c.received/warmShare))
				return false
			case readErr != nil:
				err = os.NewSyscallError("read", readErr)
			case got == 0:
				err = io.EOF
			default:
				n += got
				c.received += uint64(got)
			}
		}
		if waited {
			wakeAt(fd, 1)
		}
		return true
	})
	return n, cmp.Or(closed, err)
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
