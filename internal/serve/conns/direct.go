package conns

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"runtime/debug"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// AnswerDirectly has the port give plain GETs to its handler itself, and leave only the others to net/http. That saves a goroutine,
// three deadlines and half of the garbage for each. It is off by default since it gains only where responses have no body:
// a redirector turns it on, before [Port.Serve]. See journal/redirector-speed.md.
//
// The handler must keep no part of such a request but strings.
func (p *Port) AnswerDirectly() { p.direct = true }

// hangUpCheck is how soon a direct request hears that its client has gone.
const hangUpCheck = 250 * time.Millisecond

// noteHangUps does for direct requests what net/http does by reading beside each of its own.
func (p *Port) noteHangUps() {
	for _, c := range p.table.all() {
		if c.direct.Load() != notAnswering && c.flow.HungUp() {
			c.flow.NoteEOF()
		}
	}
}

// A directState says whether a connection has a direct response under way, which net/http takes for idleness.
type directState = int32

const (
	notAnswering directState = iota
	answering
	closeAfterAnswer
)

// readDirectly answers plain requests until another comes, whose first bytes it returns. net/http must be waiting for a request.
func (c *Conn) readDirectly(p []byte) (int, error) {
	for answered := false; ; answered = true {
		n, err := c.read(p)
		e := exchanges.Get().(*exchange)
		if err != nil || c.head.anyText || !e.parse(c, p[:n]) {
			e.release()
			if answered {
				_ = c.SetReadDeadline(time.Now().Add(ReadPatience)) // a dead connection fails the next read
			}
			return n, err
		}
		c.direct.Store(answering)
		reusable := e.answer(c.port)
		e.release()
		if stays := c.direct.Swap(notAnswering) == answering; !stays || !reusable {
			return 0, io.EOF // at which net/http closes the connection, and says nothing
		}
		c.endResponse()
		_ = c.SetReadDeadline(time.Now().Add(idlePatience)) // as above
	}
}

// An exchange is a direct request, and the writer of its response.
type exchange struct {
	request http.Request
	asked   http.Header
	values  []string

	header  http.Header
	out     *bufio.Writer
	status  int   // 0 until it is set
	begun   bool  // the head has been written
	left    int64 // of the body, unless it is chunked
	chunked bool
}

var exchanges = sync.Pool{New: func() any {
	return &exchange{asked: http.Header{}, values: make([]string, len(plainFields)), header: http.Header{}, out: bufio.NewWriter(nil)}
}}

func (e *exchange) parse(c *Conn, head []byte) bool {
	if c.blank == nil {
		c.blank = (&http.Request{RemoteAddr: c.RemoteAddr().String()}).WithContext(context.WithValue(c.flow.Context(), connKey{}, c))
	}
	e.request = *c.blank
	e.request.Header = e.asked
	e.out.Reset(c)
	return parsePlainHead(string(head), &e.request, e.values)
}

func (e *exchange) release() {
	clear(e.asked)
	clear(e.header)
	e.out.Reset(nil)
	*e = exchange{asked: e.asked, values: e.values, header: e.header, out: e.out}
	exchanges.Put(e)
}

// answer reports whether the response was whole, and another may follow.
func (e *exchange) answer(p *Port) (reusable bool) {
	defer func() {
		if cause := recover(); cause != nil && cause != any(http.ErrAbortHandler) {
			p.log.Warn("panic while serving", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	p.handler.ServeHTTP(e, &e.request)
	e.begin(true)
	if e.chunked {
		_, _ = e.out.WriteString("0\r\n\r\n") // Flush reports any error
	}
	return e.out.Flush() == nil && e.left == 0 && e.header.Get("Connection") != "close"
}

func (e *exchange) Header() http.Header { return e.header }

func (e *exchange) WriteHeader(status int) {
	if e.status == 0 {
		e.status = status
	}
}

// begin writes the head, if that is still to do. ended says that there is no body.
func (e *exchange) begin(ended bool) {
	if e.begun {
		return
	}
	e.begun = true
	e.WriteHeader(http.StatusOK)
	head := strconv.AppendInt(append(e.out.AvailableBuffer(), "HTTP/1.1 "...), int64(e.status), 10)
	head = append(append(append(head, ' '), http.StatusText(e.status)...), "\r\n"...)
	switch length := e.header["Content-Length"]; {
	case e.status == http.StatusNotModified, e.status == http.StatusNoContent:
		delete(e.header, "Content-Length")
	case len(length) > 0:
		e.left, _ = strconv.ParseInt(length[0], 10, 64) // the handler wrote a number
	case ended:
		head = appendField(head, "Content-Length", "0")
	default:
		head, e.chunked = appendField(head, "Transfer-Encoding", "chunked"), true
	}
	for name, values := range e.header {
		for _, value := range values {
			head = appendField(head, name, value)
		}
	}
	if e.header["Date"] == nil {
		head = appendField(head, "Date", dateNow())
	}
	_, _ = e.out.Write(append(head, "\r\n"...)) // the next write or flush reports any error
}

var lineEnds = strings.NewReplacer("\r", " ", "\n", " ")

func appendField(head []byte, name, value string) []byte {
	if strings.IndexByte(value, '\r') >= 0 || strings.IndexByte(value, '\n') >= 0 {
		value = lineEnds.Replace(value)
	}
	return append(append(append(append(head, name...), ": "...), value...), "\r\n"...)
}

func (e *exchange) Write(p []byte) (int, error) {
	e.begin(false)
	switch {
	case len(p) == 0:
		return 0, nil
	case e.chunked:
		_, _ = e.out.WriteString(strconv.FormatInt(int64(len(p)), 16) + "\r\n") // the last write reports any error
		n, _ := e.out.Write(p)
		_, err := e.out.WriteString("\r\n")
		return n, err
	case int64(len(p)) > e.left:
		return 0, http.ErrContentLength
	}
	n, err := e.out.Write(p)
	e.left -= int64(n)
	return n, err
}

// FlushError is for [http.ResponseController].
func (e *exchange) FlushError() error {
	e.begin(false)
	return e.out.Flush()
}

// ReadFrom is as [Conn.ReadFrom].
func (e *exchange) ReadFrom(r io.Reader) (int64, error) {
	if n, ok := r.(alreadySent); ok {
		e.left -= int64(n)
		return int64(n), nil
	}
	return io.Copy(struct{ io.Writer }{e}, r)
}

type date struct {
	unix int64
	text string
}

var lastDate atomic.Pointer[date]

func dateNow() string {
	now, last := time.Now(), lastDate.Load()
	if last == nil || last.unix != now.Unix() {
		last = &date{now.Unix(), now.UTC().Format(http.TimeFormat)}
		lastDate.Store(last)
	}
	return last.text
}
