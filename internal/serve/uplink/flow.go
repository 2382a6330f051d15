package uplink

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// WritePatience is how long a client may take nothing of a response.
	WritePatience = time.Minute
	// writeCheck is how long it may while connections are running out.
	writeCheck = 5 * time.Second
	// minWrite is the least to which a write is shortened in a crowd.
	minWrite = 8 << 10
)

// A Flow is a connection on a [Link]. It paces what is sent, and fails a write only when the
// client has stopped taking bytes.
type Flow struct {
	net.Conn
	link *Link

	// mu is held for a whole write. TLS also writes when it reads, from another goroutine.
	mu           sync.Mutex
	sending      sending
	armed        time.Time     // when the write deadline was last set
	silence      time.Duration // for which the client has taken nothing
	acknowledged uint64        // bytes, when a write last timed out
	unsent       unsentLimit
	topUp        topUp
	run          run

	written atomic.Uint64
	// noted says that the flow is among Link.recent.
	noted   atomic.Bool
	closed  chan struct{}
	closing sync.Once
	hangUp  hangUp
}

// sending describes the response under way. It is zero for one that was not admitted.
type sending struct {
	host    *host
	class   Class
	proxied bool  // a trusted proxy passes it on
	bytes   int64 // so far
	yielded int64 // bytes, when it last gave up the CPU
	credit  int   // bytes that have waited for a paced link, and are yet to be sent
}

// Open puts a connection on the link.
func (l *Link) Open(socket net.Conn) *Flow {
	f := &Flow{Conn: socket, link: l, closed: make(chan struct{}), hangUp: newHangUp()}
	l.flows.add(f)
	return f
}

// Begin says whom the next bytes are for, and may wait for a turn at the CPU. End must follow.
func (f *Flow) Begin(host netip.Addr, class Class, proxied bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.sending = sending{host: f.link.flows.beginResponse(host, class), class: class, proxied: proxied}
	f.yieldToCrowd()
}

// End says that a response's last byte has been written.
func (f *Flow) End() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.sending.host != nil {
		f.link.flows.endResponse(f.sending.host)
	}
	f.sending = sending{}
}

// Class returns that of the response under way.
func (f *Flow) Class() Class { return f.sending.class }

// HungUp reports whether the client is known to have closed the connection, or its sending half.
func (f *Flow) HungUp() bool {
	state, _ := readTCPState(f.Conn)
	return state.hungUp
}

func (f *Flow) Write(p []byte) (int, error) {
	return f.send(len(p), nil, func(done, n int) (int, error) {
		if f.sending.bytes-f.sending.yielded >= turnBytes {
			f.yieldCPU()
			f.prepare(n) // again, since that wait is not the client's silence
		}
		// A write that waits in the kernel can't be paced, so it is kept short.
		return f.Conn.Write(p[done : done+min(n, max(f.unsent.wanted, minWrite))])
	})
}

// TryWrite writes what the socket takes at once, unpaced.
func (f *Flow) TryWrite(p []byte) (n int, err error) {
	withSocket(f.Conn, func(fd int) { n, _ = syscall.Write(fd, p) })
	if n < len(p) {
		return max(n, 0), io.ErrShortWrite
	}
	return n, nil
}

// send has write pass on up to n more bytes at a time, until all have gone. Any source is released before a wait for the socket.
func (f *Flow) send(length int, source Source, write func(done, n int) (int, error)) (done int, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for done < length {
		if f.sending.credit == 0 {
			if f.sending.credit, err = f.link.admit(f, length-done); err != nil {
				return done, err
			}
		}
		want := length - done
		if f.sending.credit > 0 {
			want = min(want, f.sending.credit)
		}
		f.prepare(want)
		if source != nil && f.unsent.ration > 0 && f.isRationSpent(want) {
			source.Release(done)
		}
		n, err := f.awaitRation(want)
		if err == nil {
			n, err = write(done, n)
		}
		done += n
		f.count(n)
		if err != nil && !f.staysPatient(n, err) {
			return done, err
		}
	}
	return done, nil
}

// prepare sets the socket up for a write.
func (f *Flow) prepare(length int) {
	now := time.Now()
	if now.Sub(f.armed) > writeCheck/50 { // moving a timer is dear beside a small write
		f.armed = now
		_ = f.Conn.SetWriteDeadline(now.Add(writeCheck)) // a dead connection fails the write
	}
	f.fitUnsent(length, now)
}

func (f *Flow) count(n int) {
	f.sending.credit = max(f.sending.credit-n, 0)
	f.sending.bytes += int64(n)
	f.unsent.recent += int64(n)
	f.unsent.spent = min(f.unsent.spent+n, sharedUnsent)
	f.written.Add(uint64(n))
	f.link.noteWrite(f, n)
	if n > 0 {
		f.silence = 0
	}
}

// staysPatient reports whether to try again after a write has failed. A write times out after each
// writeCheck, because the kernel wakes a writer only when much of its buffer is free, which takes a slow reader minutes.
func (f *Flow) staysPatient(written int, err error) bool {
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return false
	}
	if f.isDraining() || written > 0 {
		f.silence = 0
		return true
	}
	f.silence += writeCheck
	return f.silence < WritePatience && !f.link.Crowded()
}

// isDraining reports whether the client has lately taken bytes that the socket already had.
// A socket whose [unsentLimit] has been lowered takes no more until megabytes of those have gone.
func (f *Flow) isDraining() bool {
	state, _ := readTCPState(f.Conn)
	before := f.acknowledged
	f.acknowledged = state.acknowledged
	return state.acknowledged > before && state.sinceSent < writeCheck
}

// Undelivered reports whether some of what was written is known not to have reached the client.
func (f *Flow) Undelivered() bool { return f.UndeliveredBefore(f.Written()) }

// UndeliveredBefore is Undelivered for the first so many bytes.
func (f *Flow) UndeliveredBefore(end uint64) bool {
	state, ok := readTCPState(f.Conn)
	return ok && state.acknowledged < end
}

// Written counts the bytes so far.
func (f *Flow) Written() uint64 { return f.written.Load() }

// SetWriteDeadline ignores net/http, which clears the deadline after each response.
func (f *Flow) SetWriteDeadline(time.Time) error { return nil }

// Close takes the flow off its link.
func (f *Flow) Close() error {
	f.closing.Do(func() {
		close(f.closed)
		f.Abandon()
		f.link.flows.remove(f)
	})
	return f.Conn.Close()
}

// withSocket calls use with a connection's descriptor, if it has one and is open.
func withSocket(c net.Conn, use func(fd int)) {
	if socket := socketOf(c); socket != nil {
		_ = socket.Control(func(fd uintptr) { use(int(fd)) })
	}
}

// socketOf returns nil for a connection that has no descriptor.
func socketOf(c net.Conn) syscall.RawConn {
	socket, ok := c.(syscall.Conn)
	if !ok {
		return nil
	}
	raw, _ := socket.SyscallConn() // nil if it fails
	return raw
}
