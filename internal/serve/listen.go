package serve

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"
)

// shutdownGrace is how long responses under way get once the server is told to stop.
const shutdownGrace = 2 * time.Second

// Run serves on ln until ctx ends, within the limits on connections, time and
// upload rate. When it returns, no request is using the store.
func Run(ctx context.Context, ln net.Listener, s *Server) error {
	closeLog, err := s.openAccessLog()
	if err != nil {
		return errors.Join(err, ln.Close())
	}
	defer closeLog()
	forgetting, stopForgetting := context.WithCancel(ctx)
	defer stopForgetting()
	go s.forgetTakenDown(forgetting)
	var open sync.WaitGroup
	server := &http.Server{
		Handler:        s,
		MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout:    readPatience,
		IdleTimeout:    idlePatience,
		ErrorLog:       slog.NewLogLogger(s.Logger.Handler(), slog.LevelWarn),
		// Every request must reach the handler, which tells the connection where its body ends.
		DisableGeneralOptionsHandler: true,
		ConnContext:                  func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
		ConnState: func(c net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				open.Add(1)
			case http.StateIdle:
				c.(*conn).endResponse()
			case http.StateClosed:
				c.(*conn).head.release()
				open.Done()
			}
		},
	}
	defer context.AfterFunc(ctx, func() { _ = ln.Close() })()
	err = server.Serve(listener{ln, s})
	if ctx.Err() != nil {
		err = nil
	}
	s.stop()
	grace, cancel := context.WithTimeout(context.Background(), shutdownGrace)
	defer cancel()
	if server.Shutdown(grace) != nil {
		_ = server.Close() // can fail only to close ln again
	}
	open.Wait()
	s.uplink.stop()
	return err
}

// listener enters each connection in the server's table.
type listener struct {
	net.Listener
	server *Server
}

func (l listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := newConn(socket, l.server.limits, l.server.uplink)
	if evicted := c.limits.conns.add(c, time.Now()); evicted != nil {
		_ = evicted.Close() // the client will connect again
	}
	return c, nil
}

// admit finds room for a request, or refuses it.
func (s *Server) admit(w *reply, r *http.Request, class trafficClass) error {
	c := connOf(r.Context())
	if c == nil {
		return nil
	}
	c.head.expectBody(r.ContentLength)
	h, evicted := s.limits.conns.begin(c, hostOf(w.client), class, w.asked)
	if evicted != nil {
		s.noteTurnedAway(w.asked)
		evicted.reset()
	}
	if h == nil {
		s.noteTurnedAway(w.asked)
		w.last = true
		return errBusy
	}
	c.sending = sending{host: h, class: class, proxied: s.isProxy(addressOf(r.RemoteAddr))}
	return nil
}
