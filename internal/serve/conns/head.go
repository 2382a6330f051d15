package conns

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// A head costs net/http its bytes twice, as text and as garbage, and a map entry
// for each line. 30 kB of short lines take half a megabyte.
const (
	headByteCost = 2
	headLineCost = 128
	// freeHeadCost covers any ordinary client's head, which is thus never refused.
	freeHeadCost = 8 << 10
)

// errHeadMemory has the form of error at which net/http hangs up without an answer.
var errHeadMemory = &net.OpError{Op: "read", Net: "tcp", Err: errors.New("no memory is free for a large request head")}

// headReader charges for a request's head before net/http sees it, finished or
// not. To know which bytes are a head, it stops at the end of each, and is then
// told the length of the body.
type headReader struct {
	socket io.Reader
	memory *semaphore.Weighted

	// net/http reads from two goroutines, but never from both at once.
	unread   []byte // taken from the socket, and not yet passed on
	bodyLeft int64
	cost     int64 // of this head so far
	lineText bool  // this line has more than its ending
	anyText  bool  // so has this head; empty lines may come before it
	fields   bool  // this head's request line has ended
	// lastRead is when the socket last gave bytes, and arrived when it gave the end of the last whole head.
	lastRead, arrived time.Time

	charged atomic.Int64 // to memory, and not yet released
}

// Read leaves out a few empty lines before a request, which net/http would refuse (RFC 9112 §2.2).
func (h *headReader) Read(p []byte) (int, error) {
	for {
		between := h.bodyLeft == 0 && !h.anyText && h.cost < freeHeadCost
		n, err := h.read(p)
		if !between || n == 0 {
			return n, err
		}
		if n = copy(p, bytes.TrimLeft(p[:n], "\r\n")); n > 0 || err != nil {
			return n, err
		}
	}
}

func (h *headReader) read(p []byte) (n int, err error) {
	buffered := len(h.unread) > 0
	if buffered {
		n = copy(p, h.unread)
	} else {
		n, err = h.socket.Read(p)
		h.lastRead = time.Now()
	}
	passed, refused := h.pass(p[:n])
	if refused != nil {
		return 0, refused
	}
	if buffered {
		h.unread = h.unread[passed:]
	} else {
		h.unread = bytes.Clone(p[passed:n])
	}
	return passed, err
}

// pass returns how much of data belongs to the current head or body.
func (h *headReader) pass(data []byte) (int, error) {
	if h.bodyLeft > 0 {
		n := min(int64(len(data)), h.bodyLeft)
		h.bodyLeft -= n
		return int(n), nil
	}
	paid := max(h.cost, freeHeadCost)
	n, ended := h.scan(data)
	if due := h.cost - paid; due > 0 {
		if !h.memory.TryAcquire(due) {
			return 0, errHeadMemory
		}
		h.charged.Add(due)
	}
	if ended {
		h.cost = 0
		h.anyText = false
		h.fields = false
		h.arrived = h.lastRead
	}
	return n, nil
}

// scan adds to the head's cost, up to the empty line that ends it.
func (h *headReader) scan(data []byte) (n int, ended bool) {
	for i, b := range data {
		h.cost += headByteCost
		switch {
		case b == '\r':
		case b != '\n':
			h.lineText = true
			h.anyText = true
		case h.anyText && !h.lineText:
			return i + 1, true
		default:
			h.cost += headLineCost
			h.lineText = false
			h.fields = h.anyText
		}
	}
	return len(data), false
}

// What net/http writes for any head that is too large, and what is due if the request line alone is.
var (
	headTooLarge = []byte("HTTP/1.1 431 ")
	lineTooLong  = []byte("HTTP/1.1 414 URI Too Long\r\nConnection: close\r\nContent-Length: 0\r\n\r\n")
)

// inRequestLine reports whether the head so far is part of a request line.
func (h *headReader) inRequestLine() bool { return h.anyText && !h.fields }

// expectBody says how long the body is that follows the last head. A body of
// unknown length is its connection's last.
func (h *headReader) expectBody(length int64) {
	switch {
	case length > 0:
		h.bodyLeft = length
	case length < 0:
		h.bodyLeft = math.MaxInt64
	}
}

// release gives back the memory of a head that net/http has finished with.
func (h *headReader) release() {
	if charged := h.charged.Swap(0); charged > 0 {
		h.memory.Release(charged)
	}
}
