package serve

import (
	"context"
	"log/slog"
	"net"
	"net/http"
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
	server := &http.Server{
		Handler:        s,
		MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout:    readPatience,
		IdleTimeout:    idlePatience,
		ErrorLog:       slog.NewLogLogger(s.Logger.Handler(), slog.LevelWarn),
		ConnContext:    func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
		ConnState: func(c net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				c.(*conn).finish()
			}
		},
	}
	stopped := new(atomic.Bool)
	defer stopped.Store(true)
	s.cache.yield(stopped)
	l := &listener{Listener: ln, server: s, http: server}
	l.closed, l.close = context.WithCancel(context.Background())
	var serving sync.WaitGroup
	l.returns = returnQueue{addr: ln.Addr(), conns: make(chan net.Conn), closed: s.stopping.Done()}
	serving.Go(func() { _ = server.Serve(l.returns) }) // ends only when stopping

	defer context.AfterFunc(ctx, func() { _ = ln.Close() })()
	err := server.Serve(l)
	if ctx.Err() != nil {
		err = nil
	}
	s.stop()
	serving.Wait()
	defer time.AfterFunc(shutdownGrace, l.close).Stop()
	_ = server.Shutdown(l.closed) // fails only once the grace is over
	l.open.Wait()
	return err
}

// listener admits connections up to the limit, and turns the rest away at once
// so that they go to another mirror.
type listener struct {
	net.Listener
	server    *Server
	http      *http.Server
	returns   returnQueue
	lastSweep time.Time
	open      sync.WaitGroup
	// closed closes every connection, in whichever lane.
	closed context.Context
	close  context.CancelFunc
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
			return l.admit(c), nil
		}
		l.server.metrics.turnedAway.Inc()
		_, _ = c.Write([]byte(tooManyConnections)) // fits a new socket's buffer
		_ = c.Close()
	}
}

func (l *listener) admit(socket net.Conn) *conn {
	c := &conn{Conn: socket, listener: l, limits: l.server.limits, uplink: l.server.uplink}
	l.open.Add(1)
	c.limits.connections.Add(1)
	l.server.cache.arrive()
	forget := context.AfterFunc(l.closed, func() { _ = c.Close() })
	c.finish = sync.OnceFunc(func() {
		forget()
		_ = c.Close() // often closed already
		c.limits.connections.Add(-1)
		l.server.cache.depart()
		l.open.Done()
	})
	return c
}

// takeBack gives net/http a connection from the express lane.
func (l *listener) takeBack(c *conn) {
	select {
	case l.returns.conns <- c:
	case <-l.returns.closed:
		c.finish()
	}
}

// returnQueue is a net.Listener of connections that are open already.
type returnQueue struct {
	addr   net.Addr
	conns  chan net.Conn
	closed <-chan struct{}
}

func (q returnQueue) Accept() (net.Conn, error) {
	select {
	case c := <-q.conns:
		return c, nil
	case <-q.closed:
		return nil, net.ErrClosed
	}
}

func (q returnQueue) Addr() net.Addr { return q.addr }
func (q returnQueue) Close() error   { return nil }
