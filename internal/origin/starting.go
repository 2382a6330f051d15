package origin

import (
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/conns"
)

// slowStart is how long readers wait in the port's queue for a node that is opening its disk, before they are sent elsewhere.
const slowStart = 5 * time.Second

// answerWhileStarting gives 503 on a port, from slowStart on. started ends that, and returns the port for the real server.
func answerWhileStarting(port net.Listener) (started func() net.Listener) {
	lent := &lentListener{Listener: port, recalled: make(chan struct{})}
	server := &http.Server{ReadTimeout: conns.ReadPatience, Handler: http.HandlerFunc(sayStarting)}
	server.SetKeepAlivesEnabled(false)
	var serving sync.WaitGroup
	serving.Go(func() {
		select {
		case <-lent.recalled:
		case <-time.After(slowStart):
			_ = server.Serve(lent) // the real server meets any error again
		}
	})
	return sync.OnceValue(func() net.Listener {
		close(lent.recalled)
		serving.Wait()
		_ = server.Close()
		return &returnedListener{port, lent.pending}
	})
}

func sayStarting(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set(wire.HeaderProtocol, wire.Protocol)
	w.Header().Set(wire.HeaderReason, "this origin node is starting, and is still opening its disk")
	w.Header().Set("Retry-After", "1")
	w.Header().Set("Cache-Control", "no-store")
	w.WriteHeader(http.StatusServiceUnavailable)
}

type acceptance struct {
	conn net.Conn
	err  error
}

// A lentListener can be taken back from its server without being closed.
type lentListener struct {
	net.Listener
	recalled chan struct{}
	pending  chan acceptance // of an Accept that was under way then, or nil
}

func (l *lentListener) Accept() (net.Conn, error) {
	next := make(chan acceptance, 1)
	go func() {
		conn, err := l.Listener.Accept()
		next <- acceptance{conn, err}
	}()
	select {
	case accepted := <-next:
		return accepted.conn, accepted.err
	case <-l.recalled:
		l.pending = next
		return nil, net.ErrClosed
	}
}

func (l *lentListener) Close() error { return nil }

// A returnedListener first finishes the lentListener's last Accept.
type returnedListener struct {
	net.Listener
	pending chan acceptance
}

func (l *returnedListener) Accept() (net.Conn, error) {
	if l.pending == nil {
		return l.Listener.Accept()
	}
	accepted := <-l.pending
	l.pending = nil
	return accepted.conn, accepted.err
}
