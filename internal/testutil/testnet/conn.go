package testnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// window is how much may be unread before a write waits.
const window = 1 << 20

// A pipe is one direction of a connection.
type pipe struct {
	mu             sync.Mutex
	changed        sync.Cond
	unread         bytes.Buffer
	reader, writer end
}

type end struct {
	closed   bool
	deadline time.Time
	alarm    *time.Timer
}

func newPipe() *pipe {
	p := new(pipe)
	p.changed.L = &p.mu
	return p
}

func (p *pipe) change(edit func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	edit()
	p.changed.Broadcast()
}

// await waits until ready, unless the end is closed or its deadline passes.
func (p *pipe) await(e *end, ready func() bool) error {
	for ; ; p.changed.Wait() {
		switch {
		case e.closed:
			return net.ErrClosed
		case !e.deadline.IsZero() && !time.Now().Before(e.deadline):
			return os.ErrDeadlineExceeded
		case ready():
			return nil
		}
	}
}

func (p *pipe) setDeadline(e *end, deadline time.Time) error {
	p.change(func() {
		e.deadline = deadline
		if e.alarm != nil {
			e.alarm.Stop()
		}
		if wait := time.Until(deadline); wait > 0 {
			e.alarm = time.AfterFunc(wait, func() { p.change(func() {}) })
		}
	})
	return nil
}

type conn struct {
	in, out       *pipe
	local, remote net.Addr
}

func (c *conn) Read(b []byte) (n int, err error) {
	p := c.in
	p.change(func() {
		err = p.await(&p.reader, func() bool { return p.unread.Len() > 0 || p.writer.closed || len(b) == 0 })
		if err == nil {
			n, err = p.unread.Read(b)
		}
	})
	if err == io.EOF { //nolint:errorlint // a buffer returns it bare
		return n, err
	}
	return n, c.explain("read", err)
}

func (c *conn) Write(b []byte) (n int, err error) {
	p := c.out
	p.change(func() {
		err = p.await(&p.writer, func() bool { return p.unread.Len() < window || p.reader.closed })
		if err == nil && p.reader.closed {
			err = syscall.EPIPE
		} else if err == nil {
			n, err = p.unread.Write(b)
		}
	})
	return n, c.explain("write", err)
}

func (c *conn) explain(op string, err error) error {
	if err == nil {
		return nil
	}
	return &net.OpError{Op: op, Net: "tcp", Addr: c.remote, Err: err}
}

func (c *conn) Close() error {
	c.in.change(func() { c.in.reader.closed = true })
	c.out.change(func() { c.out.writer.closed = true })
	return c.SetDeadline(time.Time{})
}

func (c *conn) LocalAddr() net.Addr                { return c.local }
func (c *conn) RemoteAddr() net.Addr               { return c.remote }
func (c *conn) SetReadDeadline(t time.Time) error  { return c.in.setDeadline(&c.in.reader, t) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.out.setDeadline(&c.out.writer, t) }

func (c *conn) SetDeadline(t time.Time) error {
	_ = c.SetReadDeadline(t) // never fails
	return c.SetWriteDeadline(t)
}
