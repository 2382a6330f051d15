package serve

import (
	"bytes"
	"errors"
	"io"
	"math"
	"net"
	"sync/atomic"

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

	charged atomic.Int64 // to memory, and not yet released
}

func (h *headReader) Read(p []byte) (n int, err error) {
	buffered := len(h.unread) > 0
	if buffered {
		n = copy(p, h.unread)
	} else {
		n, err = h.socket.Read(p)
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
		}
	}
	return len(data), false
}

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
