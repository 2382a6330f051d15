package gate

import (
	"bytes"
	"container/list"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
)

// BackgroundProtocol is the application protocol that a caller in no hurry offers in its
// handshake. It then queues apart, so that a farm's builders don't hold up a fix from the same hosts.
const BackgroundProtocol = "slipway-background"

// A gatedConn is a connection with its place in a pool.
type gatedConn struct {
	net.Conn
	gate      *Gate
	address   string
	allowance atomic.Int64 // the bytes that may still be read
	arrivedIn *pool
	turns     *turns // of that pool
	hasTurn   atomic.Bool
	answered  atomic.Bool

	// Guarded by the gate's lock.
	closed   bool
	pool     *pool
	holder   string
	activity activity
	usedAt   uint64
	place    *list.Element
}

var errStrangerSentTooMuch = errors.New("too much data from a caller with no granted key")

func (c *gatedConn) Read(p []byte) (int, error) {
	allowance := c.allowance.Load()
	if allowance <= 0 {
		return 0, errStrangerSentTooMuch
	}
	c.endTurn()
	n, err := c.Conn.Read(p)
	c.allowance.Add(-int64(n))
	if err != nil {
		return n, err
	}
	if c.answered.Load() {
		return n, nil
	}
	// Parsing the message would need a turn, and a wrong guess costs only time.
	if first := allowance == strangerBytes; first && bytes.Contains(p[:n], []byte(BackgroundProtocol)) {
		c.turns = c.arrivedIn.backgroundTurns
	}
	if !c.awaitTurn() {
		return 0, net.ErrClosed
	}
	return n, nil
}

// awaitTurn comes between a handshake's first message and its cryptography, and reports whether the connection is
// still open. A crowd then queues here, and not for the cores, where it would delay calls until they timed out.
func (c *gatedConn) awaitTurn() bool {
	c.turns.take(c.address)
	c.hasTurn.Store(true)
	c.gate.mu.Lock()
	closed := c.closed
	c.gate.mu.Unlock()
	if closed {
		c.endTurn()
		return false
	}
	runtime.Gosched() // calls go first; and on one core nobody would otherwise find the turn taken
	return true
}

// endTurn precedes anything that could wait for the caller.
func (c *gatedConn) endTurn() {
	if c.hasTurn.CompareAndSwap(true, false) {
		c.turns.end()
	}
}

// Write counts a handshake as under way once the node has paid for its part.
func (c *gatedConn) Write(p []byte) (int, error) {
	if c.answered.CompareAndSwap(false, true) {
		c.set(busy)
	}
	c.endTurn()
	return c.Conn.Write(p)
}

func (c *gatedConn) Close() error {
	c.gate.mu.Lock()
	c.leavePool()
	c.closed = true
	c.gate.mu.Unlock()
	c.endTurn()
	return c.Conn.Close()
}

// set records a change in what an open connection is doing.
func (c *gatedConn) set(now activity) {
	c.gate.mu.Lock()
	defer c.gate.mu.Unlock()
	if p := c.pool; p != nil {
		c.leavePool()
		p.add(c, c.holder, now)
	}
}
