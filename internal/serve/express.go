package serve

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"net/http"
	"net/url"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/harborline/slipway/internal/trust"
)

// The express lane serves runs of plain requests for small files, for which
// net/http's own work is most of the cost. It takes a connection over between
// two requests, and answers only what it fully understands and can send in one
// write. Anything else, every error included, goes back to net/http unread, so
// the lane changes no answer.

const (
	// expressAfter is the run of small files after which a connection changes lane.
	expressAfter = 4
	// expressIdle is the pause after which it goes back.
	expressIdle = 2 * time.Second
)

// considerExpress is called after each response.
func (s *Server) considerExpress(w *reply, r *http.Request) {
	c, ok := r.Context().Value(connKey{}).(*conn)
	if !ok {
		return
	}
	if _, socket := c.Conn.(syscall.Conn); !socket {
		return
	}
	if c.smallRun++; !w.small || w.last || r.Close || r.ContentLength != 0 {
		c.smallRun = 0
	}
	if c.smallRun < expressAfter || w.flush() != nil {
		return
	}
	_, rw, err := http.NewResponseController(w.ResponseWriter).Hijack()
	if err != nil {
		c.finish() // net/http may have let go of it all the same
		return
	}
	c.smallRun = 0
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

// answerExpress sends a small file, and reports whether that is what req named.
func (s *Server) answerExpress(out io.Writer, req expressRequest, asked time.Time) (sent bool, err error) {
	number, path, _ := strings.Cut(req.rest, "/")
	root, release, err := s.acquireNamed(number)
	if err != nil {
		return false, nil
	}
	defer release()
	const headRoom = 1 << 10 // twice the longest head
	var scratch *scratchpad
	c, _ := s.open(context.Background(), root, path, func() []byte { // a short, local read
		scratch = scratches.Get().(*scratchpad)
		return scratch[headRoom:headRoom]
	})
	if scratch != nil {
		defer scratches.Put(scratch)
	}
	defer s.close(&c)
	if !c.small {
		return false, nil
	}
	s.metrics.observeRead(time.Since(asked))
	response := appendHead(scratch[:0], root, &c, asked)
	if !req.headOnly {
		response = append(response, c.plain...)
	}
	_, err = out.Write(response)
	return true, err
}

// appendHead appends the head that net/http would send with a small file.
func appendHead(head []byte, root trust.SignedRoot, c *content, now time.Time) []byte {
	head = responseDate(now, c.file.Stamp).AppendFormat(append(head, "HTTP/1.1 200 OK\r\nDate: "...), http.TimeFormat)
	head = time.Unix(c.file.Stamp, 0).UTC().AppendFormat(append(head, "\r\nLast-Modified: "...), http.TimeFormat)
	head = strconv.AppendUint(append(head, "\r\nSlipway-Version: "...), root.Version, 10)
	head = appendCacheControl(append(head, "\r\nCache-Control: "...), root)
	head = hex.AppendEncode(append(head, "\r\nEtag: \""...), c.file.Sum[:])
	head = strconv.AppendUint(append(head, "\"\r\nContent-Length: "...), c.file.Size, 10)
	if c.text {
		head = append(head, "\r\nContent-Type: text/plain; charset=utf-8\r\nVary: Accept-Encoding"...)
	} else {
		head = append(head, "\r\nContent-Type: application/octet-stream"...)
	}
	return append(head, "\r\nAccept-Ranges: bytes\r\nContent-Security-Policy: sandbox\r\nX-Content-Type-Options: nosniff\r\n\r\n"...)
}

type expressRequest struct {
	rest     string // the path after /v/, decoded
	headOnly bool
}

// parseExpress reads a whole request for /v/... that has no body and no header
// that could change the answer. It returns its length, or 0 for anything else.
func parseExpress(data []byte) (req expressRequest, length int) {
	head, _, whole := bytes.Cut(data, []byte("\r\n\r\n"))
	line, headers, _ := bytes.Cut(head, []byte("\r\n"))
	target, get := bytes.CutPrefix(line, []byte("GET /v/"))
	if !get {
		target, req.headOnly = bytes.CutPrefix(line, []byte("HEAD /v/"))
	}
	target, modern := bytes.CutSuffix(target, []byte(" HTTP/1.1"))
	if !whole || !get && !req.headOnly || !modern || !printable(target) || bytes.ContainsAny(target, " ?#") {
		return req, 0
	}
	hosts := 0
	for header := range bytes.SplitSeq(headers, []byte("\r\n")) {
		name, value, ok := bytes.Cut(header, []byte(": "))
		if !ok || !printable(value) {
			return req, 0
		}
		switch string(name) {
		case "Host":
			hosts++
			ok = httpguts.ValidHostHeader(string(value))
		case "Accept-Encoding":
			ok = !bytes.ContainsAny(value, "sS") // no zstd, however it is spelled
		case "Connection":
			ok = bytes.EqualFold(value, []byte("keep-alive"))
		case "Accept", "User-Agent", "Referer", "X-Forwarded-For", "X-Forwarded-Proto", "X-Real-IP":
		default:
			ok = false
		}
		if !ok {
			return req, 0
		}
	}
	var err error
	if req.rest, err = url.PathUnescape(string(target)); err != nil || hosts != 1 {
		return req, 0
	}
	return req, len(head) + len("\r\n\r\n")
}

func printable(text []byte) bool {
	for _, b := range text {
		if b < ' ' || b > '~' {
			return false
		}
	}
	return true
}
