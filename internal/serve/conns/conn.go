package conns

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
	"github.com/harborline/slipway/internal/serve/uplink"
)

// Conn is a connection to a [Port].
type Conn struct {
	net.Conn // flow, or TLS over it
	// Number is one that no other connection has had.
	Number uint64
	// Value is for the handler to keep something in, from one request to the next.
	Value any

	port *Port
	flow *uplink.Flow
	peer netip.Addr // the host at the other end, which may be a proxy
	head headReader
	slot slot
	// host is set before a handler runs, and cleared after its response has gone.
	host *host
	// gatherer takes the writes during [Conn.WriteAtOnce].
	gatherer *gatherer

	permits permits
	closing atomic.Bool

	// active is set from the first bytes of a request that net/http gets, until its response has ended.
	active atomic.Bool
	direct atomic.Int32 // a directState
	// blank is what each direct request starts as.
	blank *http.Request
}

var connections atomic.Uint64

func (p *Port) newConn(socket net.Conn) *Conn {
	secure, isSecure := socket.(secureSocket)
	if isSecure {
		socket = secure.Conn
	}
	c := &Conn{Number: connections.Add(1), port: p, flow: p.Link.Open(socket), peer: hostOf(AddressOf(socket.RemoteAddr().String()))}
	c.Conn = c.flow
	if isSecure {
		c.Conn = tls.Server(underTLS{c.flow, &c.closing}, secure.config)
	}
	c.head = headReader{socket: c.Conn, memory: p.heads}
	return c
}

type connKey struct{}

// Of returns the connection of a request's context, or nil if it didn't come through a [Port].
func Of(ctx context.Context) *Conn {
	c, _ := ctx.Value(connKey{}).(*Conn)
	return c
}

// Admit finds a place for the connection's request, and reports whether there was one. The
// handler must call it first. proxied says that a trusted proxy passed the request on.
func (c *Conn) Admit(r *http.Request, client netip.Addr, class uplink.Class, proxied bool) bool {
	now := time.Now()
	c.head.expectBody(r.ContentLength)
	c.permits.endResponse(c.flow)
	h, evicted := c.port.table.begin(c, hostOf(client), class, now)
	if evicted != nil {
		c.port.noteTurnedAway(now)
		evicted.Reset()
	}
	if h == nil {
		if c.port.table.has(c) {
			c.port.noteTurnedAway(now)
		} else {
			_ = c.flow.Close() // it is being closed for another reason, such as a takedown, so no refusal may get out
		}
		return false
	}
	c.host = h
	c.flow.Begin(h.address, class, proxied)
	return true
}

// UntilGone gives a request a context that lasts while its client may read. That of
// net/http ends as soon as the client has closed its sending half.
func (c *Conn) UntilGone(r *http.Request) *http.Request {
	if c.direct.Load() != notAnswering {
		return r
	}
	return r.WithContext(context.WithValue(c.flow.Context(), connKey{}, c))
}

// Class returns that of the response under way.
func (c *Conn) Class() uplink.Class { return c.flow.Class() }

// Arrived returns when the request under way was read. Pipelined requests that were read together have the same time.
func (c *Conn) Arrived() time.Time { return c.head.arrived }

// HungUp is [uplink.Flow.HungUp].
func (c *Conn) HungUp() bool { return c.flow.HungUp() }

// SendWhile has [Port.CutForbidden] reset the connection if permitted says no. That holds
// until the next call for this response, or until the client has all of it.
func (c *Conn) SendWhile(permitted func() bool) { c.permits.set(permitted) }

// endResponse is called once net/http has sent a response's last byte, or given up.
func (c *Conn) endResponse() {
	c.host = nil
	c.active.Store(false)
	c.flow.End()
	c.head.release()
	c.port.table.end(c, time.Now())
}

func (c *Conn) Read(p []byte) (int, error) {
	if !c.port.direct || c.active.Load() {
		return c.read(p)
	}
	defer c.active.Store(true)
	if c.head.anyText { // net/http took a byte of this request while it answered the last
		return c.read(p)
	}
	return c.readDirectly(p)
}

func (c *Conn) read(p []byte) (int, error) {
	n, err := c.head.Read(p)
	if c.closing.Load() {
		return 0, net.ErrClosed
	}
	if errors.Is(err, io.EOF) {
		c.flow.NoteEOF()
	} else if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		c.flow.Abandon()
	}
	if isPlainHTTP(err) {
		_, _ = io.WriteString(c.flow, useHTTPS) // the connection ends either way
		return 0, io.EOF
	}
	return n, err
}

func (c *Conn) Write(p []byte) (int, error) {
	if c.gatherer != nil {
		c.gatherer.add(p)
		return len(p), nil
	}
	if c.host == nil && bytes.HasPrefix(p, headTooLarge) && c.head.inRequestLine() {
		_, err := c.Conn.Write(lineTooLong)
		return len(p), err
	}
	return c.Conn.Write(p)
}

// CanWriteFrom reports whether [Conn.WriteFrom] works on this connection.
func (c *Conn) CanWriteFrom() bool { return !c.IsSecure() && c.flow.CanWriteFrom() }

// AwaitRoom is [uplink.Flow.AwaitRoom].
func (c *Conn) AwaitRoom(length int) { c.flow.AwaitRoom(length) }

// AwaitSent is [uplink.Flow.AwaitSent].
func (c *Conn) AwaitSent() { c.flow.AwaitSent() }

// WriteFrom adds a source's bytes to a body of stated length.
// All that was written to w before must have been flushed.
func (c *Conn) WriteFrom(w http.ResponseWriter, source uplink.Source, length int) (int, error) {
	n, err := c.flow.WriteFrom(source, length)
	// net/http is told afterwards, since it would hold a 32 KiB buffer for as long as the client takes.
	_, _ = w.(io.ReaderFrom).ReadFrom(alreadySent(n)) // it has nothing to write
	return n, err
}

// alreadySent is a count of a body's bytes that net/http hasn't seen.
type alreadySent int64

func (alreadySent) Read([]byte) (int, error) { return 0, io.EOF }

// ReadFrom is how net/http learns of what [Conn.WriteFrom] has sent.
func (c *Conn) ReadFrom(r io.Reader) (int64, error) {
	if n, ok := r.(alreadySent); ok {
		return int64(n), nil
	}
	return io.Copy(struct{ io.Writer }{c}, r)
}

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (c *Conn) CloseWrite() error {
	if tcp, ok := c.flow.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

// Close ends the connection in good order. It stays open until its last bytes have arrived,
// so that a stop waits for those, and a takedown can cut them.
func (c *Conn) Close() error {
	if c.direct.CompareAndSwap(answering, closeAfterAnswer) || c.direct.Load() == closeAfterAnswer || c.closing.Swap(true) {
		return nil
	}
	if c.flow.Undelivered() {
		go c.linger()
		return nil
	}
	return c.closeNow()
}

func (c *Conn) closeNow() error {
	c.port.table.remove(c)
	return c.Conn.Close()
}

// linger discards any further requests until all has been delivered. A closed socket
// would answer one with a reset, and drop what it had yet to send.
func (c *Conn) linger() {
	if secure, ok := c.Conn.(*tls.Conn); ok {
		_ = secure.CloseWrite() // as in Close, the alert gets one try
	}
	_ = c.CloseWrite() // a dead connection fails the read too
	for began := time.Now(); c.flow.Undelivered() && time.Since(began) < idlePatience; {
		if !c.discardAwhile() {
			break
		}
	}
	_ = c.closeNow() // nobody is left to tell
}

// discardAwhile takes lingerCheck, and reports whether the client may still be reading.
func (c *Conn) discardAwhile() bool {
	_ = c.flow.SetReadDeadline(time.Now().Add(lingerCheck)) // a dead connection fails the read
	if _, err := io.Copy(io.Discard, c.flow); err != nil {
		return errors.Is(err, os.ErrDeadlineExceeded)
	}
	c.flow.NoteEOF()
	return delay.For(c.flow.Context(), lingerCheck)
}

// Reset closes the connection and has the kernel drop what it has yet to send.
func (c *Conn) Reset() {
	if tcp, ok := c.flow.Conn.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // fails only if it is closed already
	}
	c.port.table.remove(c)
	_ = c.flow.Close()
}
