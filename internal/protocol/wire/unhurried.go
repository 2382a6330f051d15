package wire

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/harborline/slipway/internal/base/delay"
)

const (
	// readTick is how long an unhurried reply's bytes may wait in their socket. All of a process's
	// connections keep the same beat, so it wakes once for them all. See journal/unhurried-reads.md.
	readTick = 80 * time.Millisecond
	// mostUnread leaves half of a [wideWindow] open.
	mostUnread = wideWindow / 2
)

type unhurriedKey struct{}

// Unhurried returns a context in which [Client.Objects] wakes only at each tick, and when about that many bytes have come.
// A reply that is shorter ends up to a tick late.
func Unhurried(ctx context.Context, bytes int) context.Context {
	return context.WithValue(ctx, unhurriedKey{}, bytes)
}

// readUnhurried is Read for a reply of which that many more bytes are expected.
// It returns nothing if a tick finds the socket empty, so that a silent server costs no more ticks.
func (c *coalescedConn) readUnhurried(p []byte, expected int64) (n int, err error) {
	waited := false
	closed := c.raw.Read(func(fd uintptr) (done bool) {
		if n, err = readSocket(fd, p); !errors.Is(err, syscall.EAGAIN) {
			return true
		}
		if !waited {
			waited = true
			wakeAt(fd, uint64(min(expected, mostUnread, c.mostToWaitFor())))
			_ = c.SetReadDeadline(delay.NextBeat(readTick)) // fails only once it is closed
		}
		return false
	})
	if waited {
		_ = c.SetReadDeadline(time.Time{})
		_ = c.raw.Control(func(fd uintptr) { wakeAt(fd, 1) })
	}
	if errors.Is(closed, os.ErrDeadlineExceeded) {
		return 0, nil
	}
	c.received.Add(int64(n))
	return n, cmp.Or(closed, err)
}

// readSocket reads without waiting.
func readSocket(fd uintptr, p []byte) (int, error) {
	n, err := syscall.Read(int(fd), p)
	switch {
	case errors.Is(err, syscall.EAGAIN):
		return 0, err
	case err != nil:
		return 0, os.NewSyscallError("read", err)
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}
