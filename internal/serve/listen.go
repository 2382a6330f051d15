package serve

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/harborline/slipway/internal/base/units"
	"github.com/harborline/slipway/internal/serve/conns"
	"github.com/harborline/slipway/internal/serve/host"
	"github.com/harborline/slipway/internal/serve/uplink"
)

// defaultDrain is how long responses under way get once a server is told to stop.
const defaultDrain = 2 * time.Second

// Tuning is what may change while a server runs.
type Tuning struct {
	// UploadLimit caps everything that Run sends. Zero means no cap.
	UploadLimit units.Rate
	// Drain is how long responses under way get once the server is told to stop; by default 2 s.
	Drain time.Duration
}

// Tune replaces [Config.Tuning].
func (s *Server) Tune(t Tuning) {
	s.port.Link.SetLimit(t.UploadLimit)
	s.drain.Store(int64(cmp.Or(t.Drain, defaultDrain)))
}

// CurrentUploadLimit is that of the last [Server.Tune].
func (s *Server) CurrentUploadLimit() units.Rate { return s.port.Link.Limit() }

// TakePeak is [uplink.Link.TakePeak].
func (s *Server) TakePeak() units.Rate { return s.port.Link.TakePeak() }

// Run serves on ln until ctx ends, within the limits on connections, time and
// upload rate. When it returns, no request is using the store.
func Run(ctx context.Context, ln net.Listener, s *Server) error {
	closeLog, err := s.openAccessLog()
	if err != nil {
		return errors.Join(err, ln.Close())
	}
	defer closeLog()
	if listener, ok := ln.(*host.Listener); ok {
		s.status.host.Store(listener)
	}
	defer s.reader.copies.Clear()
	s.Board.OnTakedown(s.withholdTakenDown, s.forgetTakenDown)
	return s.port.Serve(ctx, ln, s, func() time.Duration {
		s.stop()
		return time.Duration(s.drain.Load())
	})
}

// HostProblems is [host.Listener.Problems].
func (s *Server) HostProblems() []string { return s.status.host.Load().Problems() }

// admit finds room for a request, or refuses it.
func (s *Server) admit(w *reply, r *http.Request, class uplink.Class) error {
	if w.conn != nil && !w.conn.Admit(r, w.client, class, s.IsProxy(conns.AddressOf(r.RemoteAddr))) {
		w.last = true
		return errBusy
	}
	return nil
}

// Sent counts the bytes sent since the server was made, headers included.
func (s *Server) Sent() uint64 { return s.port.Link.Sent() }

const linkIsFull = "the link is full, so readers are being slowed to let new versions through"

// LinkProblem says that the server's link is full, or is empty if it isn't.
func (s *Server) LinkProblem() string {
	if !s.port.Link.Full() {
		return ""
	}
	return linkIsFull
}

// withholdTakenDown cuts off the responses that a new order forbids, and empties the caches. It waits for no disk.
func (s *Server) withholdTakenDown() {
	s.port.CutForbidden()
	s.reader.cache.clear()
	go s.reader.copies.Clear()
}

// forgetTakenDown is withholdTakenDown, but waits until the plain copies have left the disk.
func (s *Server) forgetTakenDown() {
	s.port.CutForbidden()
	s.reader.cache.clear()
	s.reader.copies.Clear()
}
