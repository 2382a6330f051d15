// Package conns runs a server's public port. It decides who gets a connection, and bounds
// what each may cost before a handler sees its request.
package conns

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/serve/uplink"
)

const (
	maxHeaderBytes = 32 << 10
	// ReadPatience is the time allowed for a request's head.
	ReadPatience = 20 * time.Second
	// idlePatience is how long a connection is kept between requests while there
	// is room. Mirrors keep theirs ready from one publish to the next.
	idlePatience = 15 * time.Minute
	// drainCheck is how often a port that is stopping looks for the end of its responses.
	drainCheck = 10 * time.Millisecond
	// lingerCheck is how often a closed connection looks whether its last bytes have arrived.
	lingerCheck = 250 * time.Millisecond
)

// Options describe a Port.
type Options struct {
	// Connections is the most that may be open.
	Connections int
	// HeadMemory is shared by request heads that are larger than any ordinary client's.
	HeadMemory int64
	// Link describes the uplink. The port sets its Crowded.
	Link   uplink.Options
	Logger *slog.Logger
}

// Port is a public port, with its connections.
type Port struct {
	Link *uplink.Link

	log      *slog.Logger
	table    *table
	heads    *semaphore.Weighted
	overload overload
	// With direct, connections give some requests to handler themselves.
	direct  bool
	handler http.Handler
}

// NewPort returns a port that doesn't serve yet.
func NewPort(o Options) *Port {
	p := &Port{log: o.Logger, table: newTable(o.Connections), heads: semaphore.NewWeighted(o.HeadMemory)}
	o.Link.Crowded = p.table.crowded
	p.Link = uplink.New(o.Link)
	return p
}

// Busy counts the requests under way.
func (p *Port) Busy() int { return p.table.busy() }

// Open counts the connections.
func (p *Port) Open() int { return p.table.busy() + p.table.count(waiting) }

// CutForbidden resets each connection that is sending what it no longer may. See [Conn.SendWhile].
func (p *Port) CutForbidden() {
	for _, c := range p.table.all() {
		if c.permits.withdrawn(c.flow) {
			c.Reset()
		}
	}
}

// Serve answers on ln until ctx ends. It then calls stopping, and gives the responses under way
// as long as that says. When it returns, no handler is running.
func (p *Port) Serve(ctx context.Context, ln net.Listener, handler http.Handler, stopping func() time.Duration) error {
	p.handler = handler
	checking, stopChecking := context.WithCancel(ctx)
	var open sync.WaitGroup
	server := &http.Server{
		Handler:        handler,
		MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout:    ReadPatience,
		IdleTimeout:    idlePatience,
		ErrorLog:       slog.NewLogLogger(p.log.Handler(), slog.LevelWarn),
		// Every request must reach the handler, which tells the connection where its body ends.
		DisableGeneralOptionsHandler: true,
		ConnContext:                  func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
		ConnState: func(c net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				open.Add(1)
			case http.StateIdle:
				c.(*Conn).endResponse()
			case http.StateClosed:
				c.(*Conn).endResponse()
				open.Done()
			}
		},
	}
	defer context.AfterFunc(ctx, func() { _ = ln.Close() })()
	if p.direct {
		open.Go(func() { delay.Every(checking, hangUpCheck, p.noteHangUps) })
	}
	err := server.Serve(listener{ln, p})
	if ctx.Err() != nil {
		err = nil
	}
	stopChecking()
	p.drain(server, stopping())
	open.Wait()
	p.Link.Stop()
	return err
}

// drain lets responses finish for a while, and closes every connection. [http.Server.Shutdown]
// would also wait for the connections that have yet to make a request.
func (p *Port) drain(server *http.Server, longest time.Duration) {
	go server.SetKeepAlivesEnabled(false) // it closes idle connections, which under TLS may wait for a client
	for deadline := time.Now().Add(longest); p.isSending() && time.Now().Before(deadline); {
		time.Sleep(drainCheck)
	}
	for _, c := range p.table.all() {
		_ = c.flow.Close() // fails only if it is closed already
	}
}

// isSending reports whether any response has yet to reach its client.
func (p *Port) isSending() bool {
	return p.Busy() > 0 || slices.ContainsFunc(p.table.all(), func(c *Conn) bool { return c.flow.Undelivered() })
}

// listener enters each connection in the port's table.
type listener struct {
	net.Listener
	port *Port
}

func (l listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := l.port.newConn(socket)
	if evicted := l.port.table.add(c, time.Now()); evicted != nil {
		// The client will connect again. Closing its TLS would wait for any handshake.
		_ = evicted.flow.Close()
	}
	return c, nil
}
