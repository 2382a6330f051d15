package serve

import (
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"strconv"
	"time"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/serve/conns"
	"github.com/harborline/slipway/internal/serve/uplink"
)

// reply holds the status back until the first byte of the body, so that a
// failure before then can still be an error response.
type reply struct {
	http.ResponseWriter
	limits *limits
	// conditions are the headers of a request whose preconditions have yet to be weighed.
	conditions http.Header
	settled    bool        // they were, and have taken the body's place
	conn       *conns.Conn // nil unless the request came through [Run]
	client     netip.Addr  // behind any trusted proxies
	status     int
	bodyBytes  int64
	begun      bool
	last       bool // the connection is to end with it
	asPartial  bool // see [Exchange.CallPartial]
	asked      time.Time
	delay      time.Duration // until the reply began
	// releaseVersion ends the hold on the version whose file is being sent. It may be called twice.
	releaseVersion func()
	// replication is the uplink to tell of the bytes of a reply to another origin node.
	replication *uplink.Link
}

// Header values that many responses share. net/http doesn't change them.
var (
	noStore     = []string{"no-store"}
	noSniff     = []string{"nosniff"}
	plainText   = []string{"text/plain; charset=utf-8"}
	octetStream = []string{"application/octet-stream"}
	forever     = []string{"public, max-age=31536000, immutable"}
)

func (w *reply) WriteHeader(status int) { w.status = status }

func (w *reply) Write(p []byte) (n int, err error) {
	w.begin()
	if w.settled {
		return len(p), nil
	}
	if class := w.class(); len(p) >= minDirect && (class == uplink.Relaying || class == uplink.Unproven || class == uplink.Staging) {
		n, err = w.conn.WriteAtOnce(w.ResponseWriter, p)
	} else {
		n, err = w.ResponseWriter.Write(p)
	}
	w.bodyBytes += int64(n)
	if w.replication != nil {
		w.replication.Count(uplink.Replicating, n)
	}
	return n, err
}

// settle answers with 304 or 412 if the preconditions call for it, and reports
// whether it did. Every response gets this as it begins; a handler whose body
// is costly asks sooner, once it has set its validators.
func (w *reply) settle() bool {
	conditions := w.conditions
	h := w.Header()
	w.conditions = nil
	if conditions == nil || w.status != http.StatusOK {
		return false
	}
	modified, _ := oneDate(h["Last-Modified"])
	w.status = weighConditions(conditions, h.Get("Etag"), modified)
	if w.status == http.StatusOK {
		return false
	}
	for _, name := range [...]string{"Content-Encoding", "Content-Length", "Content-Type", "Last-Modified"} {
		delete(h, name)
	}
	if w.status == http.StatusPreconditionFailed {
		_ = w.send(plainText, []byte("the request's precondition is false\n")) // the client has left
	}
	w.settled = true
	return true
}

func (w *reply) begin() {
	w.settle()
	if w.begun {
		return
	}
	h := w.Header()
	// A response is cacheable only if it says so, and an error never is.
	if w.status >= http.StatusBadRequest || h["Cache-Control"] == nil {
		h["Cache-Control"] = noStore
	}
	h["X-Content-Type-Options"] = noSniff
	if w.last {
		h.Set("Connection", "close")
	}
	w.begun = true
	w.delay = time.Since(w.asked)
	w.ResponseWriter.WriteHeader(w.status)
}

// flush sends everything written so far.
func (w *reply) flush() error {
	w.begin()
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// sendWhile has a takedown cut the response off if permitted then says no. The caller
// checks the orders itself afterwards, so that none is missed in between.
func (w *reply) sendWhile(permitted func() bool) {
	if w.conn != nil {
		w.conn.SendWhile(permitted)
	}
}

// class says how urgent the response is.
func (w *reply) class() uplink.Class {
	if w.conn == nil {
		return uplink.Replicating
	}
	return w.conn.Class()
}

// send writes a whole body.
func (w *reply) send(contentType []string, body []byte) error {
	w.Header()["Content-Type"] = contentType
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, err := w.Write(body)
	return err
}

// speakProtocol marks a reply as one of package wire's, which proxies must pass
// on as it comes.
func (w *reply) speakProtocol() {
	h := w.Header()
	h.Set(wire.HeaderProtocol, wire.Protocol)
	h.Set("X-Accel-Buffering", "no")
	h["Content-Type"] = octetStream
}

// refusal is an error that a client should get with this status and text.
type refusal struct {
	status int
	text   string
}

func (e refusal) Error() string { return e.text }

func badRequest(err error) error { return refusal{http.StatusBadRequest, err.Error()} }

type wrongMethod struct{ allow string }

func (e wrongMethod) Error() string { return "this URL takes " + e.allow }

// unavailable is a 503 that is no fault: the server is starting, behind or busy.
type unavailable struct{ error }

// refuse answers with err in place of whatever the handler had prepared.
func (s *Server) refuse(w *reply, r *http.Request, err error) {
	h := w.Header()
	clear(h)
	s.gate.mentionTakedowns(h)
	w.status = http.StatusServiceUnavailable
	if e, ok := errors.AsType[refusal](err); ok {
		w.status = e.status
	} else if e, ok := errors.AsType[wrongMethod](err); ok {
		w.status = http.StatusMethodNotAllowed
		h.Set("Allow", e.allow)
	} else if errors.Is(err, fail.ErrTakenDown) {
		w.status = http.StatusUnavailableForLegalReasons
	} else if _, ok := errors.AsType[*manifest.NoPathError](err); ok {
		w.status = http.StatusNotFound
	}
	if w.status != http.StatusServiceUnavailable {
		if !s.sendErrorPage(w, r, err) {
			_ = w.send(plainText, []byte(err.Error()+"\n")) // the client has left
		}
		return
	}
	reason := "the server could not read its store"
	if _, ok := errors.AsType[unavailable](err); ok {
		reason = err.Error()
	} else if _, ok := errors.AsType[FetchError](err); ok {
		reason = err.Error()
	} else if r.Context().Err() == nil {
		s.metrics.logFault.Do(func() { s.Logger.Warn("read failed", "path", r.URL.Path, "err", err) })
	}
	quoted := fmt.Sprintf("%+.200q", reason)
	h.Set(wire.HeaderReason, quoted[1:len(quoted)-1])
	h.Set("Retry-After", "1")
	if !s.sendErrorPage(w, r, errors.New(reason)) {
		h.Set("Content-Length", "0")
	}
}
