package uplink

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// A download holds no memory while it waits, so whatever it reads and the socket refuses must be read
// again. It therefore waits for the socket first, and then reads what that is likely to take.

// topUp learns how much a socket takes each time that it wakes its writer. It is only a guess:
// the kernel holds the socket to its [unsentLimit].
type topUp struct {
	size    int  // expected, or 0 to write until the socket refuses
	taken   int  // so far
	refused bool // the socket is full
}

// room returns how much more the socket is likely to take.
func (t *topUp) room(ifUnknown int) int {
	if t.size == 0 {
		return ifUnknown
	}
	return t.size - t.taken
}

// done reports whether to wait before writing that many bytes.
func (t *topUp) done(next int) bool {
	return t.refused || t.room(next) < min(next, t.size/2)
}

// justBegun reports whether the socket has woken its writer, and taken nothing since.
func (t *topUp) justBegun() bool { return t.size > 0 && t.taken == 0 }

func (t *topUp) note(taken int, refused bool) {
	t.taken = min(t.taken+taken, sharedUnsent)
	t.refused = refused
}

// next returns the top-up that follows. Each is a little larger, until the socket refuses one.
func (t *topUp) next() topUp {
	if t.refused {
		return topUp{size: max(t.taken, t.size/2, minWrite)}
	}
	return topUp{size: min(t.size+t.size/8, sharedUnsent)}
}

// A Source has bytes that take no memory while the client is waited for.
type Source interface {
	// Lend calls use with some of the bytes from an offset on, of which about likely will be taken. use must not wait.
	Lend(from, likely int, use func([]byte) (taken int)) error
	// Release gives back any memory before a wait, once so many bytes have been sent.
	Release(sent int)
}

// CanWriteFrom reports whether [Flow.WriteFrom] and [Flow.AwaitRoom] suit this connection.
func (f *Flow) CanWriteFrom() bool {
	_, tcp := f.Conn.(*net.TCPConn)
	return tcp
}

// AwaitRoom returns once it is worth reading that many bytes for [Flow.WriteFrom], which meets any error.
func (f *Flow) AwaitRoom(length int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.unsent.ration > 0 {
		f.prepare(length)
		_, _ = f.awaitRation(length)
	} else if f.topUp.done(length) {
		f.prepare(length)
		f.awaitTopUp()
	}
	f.yieldCPU()
}

// WriteFrom sends a source's bytes. It waits with at most one of them in hand.
func (f *Flow) WriteFrom(source Source, length int) (int, error) {
	return f.send(length, source, func(done, n int) (sent int, _ error) {
		if f.unsent.ration > 0 { // which has been waited for
			f.topUp = topUp{size: n}
			if f.sending.bytes-f.sending.yielded >= turnBytes {
				source.Release(done)
				f.yieldCPU()
			}
		} else if f.topUp.done(n) {
			source.Release(done)
			f.awaitTopUp()
			f.yieldCPU()
		}
		var first byte
		err := source.Lend(done, min(n, f.topUp.room(max(f.unsent.wanted, minWrite))), func(data []byte) int {
			first = data[0]
			sent = f.offer(data[:min(n, len(data))]) // the write below meets any error
			return sent
		})
		if err != nil {
			return 0, err
		}
		if sent > 0 {
			return sent, nil
		}
		// This also waits for a socket that looks writable while the kernel is short of memory.
		return f.Conn.Write([]byte{first})
	})
}

// offer writes what the socket takes at once. One that has just woken its writer may
// go over its limit to take a frame whole, which saves a wake-up and a second read.
func (f *Flow) offer(data []byte) int {
	paced := f.sending.credit > 0
	over := !paced && f.topUp.justBegun() && f.unsent.stretchesFor(len(data))
	if over {
		LimitUnsent(f.Conn, f.unsent.set+len(data))
		defer LimitUnsent(f.Conn, f.unsent.set)
	}
	sent, _ := f.TryWrite(data)
	f.topUp.note(sent, over || sent < len(data))
	return sent
}

// awaitTopUp waits for the socket or the write deadline.
func (f *Flow) awaitTopUp() {
	if socket := socketOf(f.Conn); socket != nil && socket.Write(isWritable) == nil {
		f.topUp = f.topUp.next()
	} else {
		f.topUp = topUp{} // only a full socket shows whether the client takes anything
	}
}

// isWritable also has the kernel give notice when a socket that isn't becomes so.
func isWritable(fd uintptr) bool {
	for {
		// The runtime's own signals interrupt even a poll that doesn't wait.
		if ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0); !errors.Is(err, unix.EINTR) {
			return ready > 0 || err != nil
		}
	}
}
