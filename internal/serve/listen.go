package serve

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/wire"
)

// shutdownGrace is how long responses under way get once the server is told to stop.
const shutdownGrace = 2 * time.Second

// Run serves on ln until ctx ends, within the limits on connections, time and
// upload rate. When it returns, no request is using the store.
func Run(ctx context.Context, ln net.Listener, s *Server) error {
	var open sync.WaitGroup
	server := &http.Server{
		Handler:        s,
		MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout:    readPatience,
		IdleTimeout:    idlePatience,
		ErrorLog:       slog.NewLogLogger(s.Logger.Handler(), slog.LevelWarn),
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			open.Add(1)
			return context.WithValue(ctx, connKey{}, c)
		},
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				s.limits.connections.Add(-1)
				open.Done()
			}
		},
	}
	defer context.AfterFunc(ctx, func() { _ = ln.Close() })()
	err := server.Serve(&listener{Listener: ln, server: s, http: server})
	if ctx.Err() != nil {
		err = nil
	}
	s.stop()
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownGrace)
	defer cancel()
	if server.Shutdown(grace) != nil {
		_ = server.Close() // reports only on the listener, which is closed already
	}
	open.Wait()
	return err
}

// listener admits connections up to the limit, and turns the rest away at once
// so that they go to another mirror.
type listener struct {
	net.Listener
	server    *Server
	http      *http.Server
	lastSweep time.Time
}

const tooManyConnections = "HTTP/1.1 503 Service Unavailable\r\nCache-Control: no-store\r\nConnection: close\r\n" +
	"Content-Length: 0\r\nRetry-After: 1\r\n" + wire.HeaderReason + ": too many connections\r\n\r\n"

func (l *listener) Accept() (net.Conn, error) {
	limits := l.server.limits
	for {
		c, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if limits.crowded() && time.Since(l.lastSweep) > time.Second {
			// This closes the idle connections.
			l.http.SetKeepAlivesEnabled(false)
			l.http.SetKeepAlivesEnabled(true)
			l.lastSweep = time.Now()
		}
		if limits.connections.Load() < limits.maxConnections {
			limits.connections.Add(1)
			return &conn{Conn: c, limits: limits, uplink: l.server.uplink}, nil
		}
		l.server.metrics.turnedAway.Inc()
		_, _ = c.Write([]byte(tooManyConnections)) // fits a new socket's buffer
		_ = c.Close()
	}
}

// conn paces what is sent, and fails a write only when the client has stopped
// taking bytes.
type conn struct {
	net.Conn
	limits *limits
	uplink *uplink
	class  atomic.Int32 // the trafficClass of the current response
	closed atomic.Bool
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
		_ = c.Conn.SetWriteDeadline(now.Add(writeCheck)) // a dead connection fails the write
		n, err := c.Conn.Write(p[written:])
		written += n
		c.uplink.meter.add(now, n)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return written, err
		}
		if silence += writeCheck; n > 0 {
			silence = 0
		} else if silence >= writePatience || c.limits.strained() {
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
