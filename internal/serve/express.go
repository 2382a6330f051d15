package serve

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"net/http"
	"runtime/debug"
	"syscall"
	"time"
)

// The express lane serves runs of reads with short answers, for which net/http's
// own work is most of the cost. It takes a connection over between two requests,
// and answers only what it fully understands and can send in one write. Anything
// else goes back to net/http unread, so the lane changes no answer.

const (
	// expressAfter is the run of reads after which a connection changes lane.
	expressAfter = 4
	// expressPays is how many answers make up for changing lane twice. Each visit
	// with fewer doubles the run that the next needs, up to maxSetbacks times.
	expressPays = 8
	maxSetbacks = 6
	// expressIdle is the pause after which a connection goes back.
	expressIdle = 2 * time.Second
)

// considerExpress is called after each response.
func (s *Server) considerExpress(rt *route, w *reply, r *http.Request) {
	c, ok := r.Context().Value(connKey{}).(*conn)
	if !ok {
		return
	}
	if _, socket := c.Conn.(syscall.Conn); !socket {
		return
	}
	// Any other response is not complete until its handler has returned.
	complete := w.Header()["Content-Length"] != nil || w.status == http.StatusNotModified
	if c.run++; rt.name != "read" || !complete || w.last || r.Close || r.ContentLength != 0 {
		c.run = 0
	}
	if c.run < expressAfter<<c.setbacks || w.flush() != nil {
		return
	}
	_, rw, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err != nil {
		c.finish() // net/http may have let go of it all the same
		return
	}
	c.run, c.setbacks = 0, min(c.setbacks+1, maxSetbacks)
	c.unread(rw.Reader)
	go s.express(c) // returning frees what net/http keeps for the connection
}

// express serves c for as long as it can, and then hands it back or closes it.
func (s *Server) express(c *conn) {
	defer func() { // as net/http does, lose only this connection
		if fault := recover(); fault != nil {
			s.Logger.Error("panic serving a request", "panic", fault, "stack", string(debug.Stack()))
			c.finish()
		}
	}()
	socket := &edgeReader{conn: c}
	in := bufio.NewReader(socket)
	var failed error
	var answered int
	_ = c.SetReadDeadline(time.Now().Add(expressIdle)) // a dead connection fails the read
	renewed := time.Now()
	// This returns false to wait for the socket, and is then called again.
	answerAll := func(fd uintptr) (done bool) {
		for socket.fd, socket.drained = int(fd), false; s.stopping.Err() == nil; {
			if _, err := in.Peek(1); err != nil {
				return !errors.Is(err, syscall.EAGAIN) // net/http will find the same
			}
			head, _ := in.Peek(in.Buffered())
			req, length := parseExpress(head)
			if length == 0 {
				break
			}
			now := time.Now()
			if now.Sub(renewed) >= time.Second/2 {
				renewed, _ = now, c.SetReadDeadline(now.Add(expressIdle))
			}
			var sent bool
			if sent, failed = s.answerExpress(c, req, now); !sent || failed != nil {
				break
			}
			_, _ = in.Discard(length) // it is buffered
			if answered++; answered == expressPays {
				c.setbacks = 0
			}
		}
		return true
	}
	if raw, err := c.Conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Read(answerAll) // fails once the connection is idle or closed
	}
	if failed != nil {
		s.metrics.cutOff.Inc()
		c.finish()
		return
	}
	c.unread(in)
	c.listener.takeBack(c)
}

// edgeReader reads a socket without waiting. A short read has emptied it, so the
// next is not even tried until the poller has news, which saves one system call
// in three.
type edgeReader struct {
	conn    *conn
	fd      int
	drained bool
}

func (r *edgeReader) Read(p []byte) (int, error) {
	switch {
	case len(r.conn.pending) > 0:
		return r.conn.Read(p)
	case r.drained:
		return 0, syscall.EAGAIN
	}
	n, err := syscall.Read(r.fd, p)
	if n <= 0 {
		return 0, cmp.Or(err, io.EOF)
	}
	r.drained = n < len(p)
	return n, nil
}
