package serve

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store"
)

// A client decides how long a write takes, so whatever a response holds during one is held
// for as long as the client likes. A response therefore checks a frame in a borrowed buffer, gives
// that back, and sends the bytes from the pack. Memory only makes it cheaper, and is never waited for.

const (
	// minSendFile is the fewest bytes for which a system call of their own is cheaper than a copy.
	minSendFile = 8 << 10
	// checkLasts is how long after its check a frame may be sent from the pack. Later
	// its pages may have been evicted and read anew, so it is checked again.
	checkLasts = 10 * time.Second
)

// sender writes stored bytes to one response.
type sender struct {
	server *Server
	ctx    context.Context
	reply  *reply
	body   *body
	cursor *store.Cursor
	// direct says that bytes may go from a pack to the socket with no copy.
	direct bool
}

// bufferedSender returns a sender for a response that has its buffer already.
func (s *Server) bufferedSender(ctx context.Context, w *reply, out *bufio.Writer) *sender {
	return &sender{server: s, ctx: ctx, reply: w, body: &body{buffer: out}, cursor: s.Store.NewCursor(0)}
}

// piece is bytes that have just been checked.
type piece struct {
	data []byte
	// at is where the same bytes lie in a pack or a plain copy. It is zero if they are only in memory.
	at store.Extent
}

func (p piece) slice(from, to int) piece {
	p.data = p.data[from:to]
	p.at.Offset += int64(from)
	return p
}

// loader reads and checks a piece, which may lie in buf. That has room for any object.
type loader func(buf []byte) (piece, error)

// send writes a piece. It may load that several times, and must get the same bytes.
func (s *sender) send(load loader) error {
	for sent := 0; ; {
		n, left, err := s.sendSome(load, sent)
		if err != nil || left == 0 {
			return err
		}
		sent += n
	}
}

// sendSome loads a piece of which some has been sent, and writes as much more as that one load allows.
func (s *sender) sendSome(load loader, sent int) (n, left int, err error) {
	left, write, err := s.prepare(load, sent)
	if err != nil {
		return 0, 0, err
	}
	n, err = write()
	if errors.Is(err, errCheckAgain) {
		err = nil
	}
	return n, left - n, err
}

// prepare loads a piece, of which some has been sent. It returns how much is left, and the
// cheapest way to write some or all of that which holds only memory that was free.
func (s *sender) prepare(load loader, sent int) (left int, write func() (int, error), err error) {
	l := s.server.limits
	loads := l.loads[s.reply.class()]
	if err := loads.Acquire(s.ctx, 1); err != nil {
		return 0, nil, err
	}
	defer loads.Release(1)
	buffer := object.BorrowBuffer()
	p, err := load(buffer[:])
	if err != nil {
		buffer.Return()
		return 0, nil, err
	}
	p = p.slice(sent, len(p.data))
	left = len(p.data)
	pack, offset := checkedPack{p.at.Pack, time.Now()}, p.at.Offset
	if s.direct && p.at.Pack != nil && left >= minSendFile {
		buffer.Return()
		return left, func() (int, error) { return s.sendFile(pack, offset, left) }, nil
	}
	out := s.body.writer()
	if data := p.data; left > out.Size() && l.spare(l.buffers, 1) {
		return left, func() (int, error) {
			defer l.buffers.Release(1)
			defer buffer.Return()
			return left, writeThrough(out, data)
		}, nil
	}
	defer buffer.Return()
	switch {
	case left <= out.Available():
		n, err := out.Write(p.data) // only copies
		return left, func() (int, error) { return n, err }, nil
	case p.at.Pack != nil:
		return left, func() (int, error) { return pack.copyTo(out, offset, left) }, nil
	}
	n, _ := out.Write(p.data[:out.Available()]) // only copies, and an error sticks
	if !l.memory.TryAcquire(int64(left - n)) {
		return left, func() (int, error) { return n, out.Flush() }, nil
	}
	kept := bytes.Clone(p.data[n:])
	return left, func() (int, error) {
		defer l.memory.Release(int64(len(kept)))
		return left, writeThrough(out, kept)
	}, nil
}

func (s *sender) sendFile(pack checkedPack, offset int64, length int) (int, error) {
	if err := errors.Join(s.body.flush(), s.reply.flush()); err != nil {
		return 0, err
	}
	n, err := s.reply.conn.SendFile(s.reply.ResponseWriter, pack, offset, length)
	s.reply.bodyBytes += int64(n)
	return n, err
}

// errCheckAgain means that a frame's check has lapsed, or that its pack has been deleted.
var errCheckAgain = errors.New("the frame must be read again")

// checkedPack is a pack in which a frame was checked at some time.
type checkedPack struct {
	pack    store.PackReader
	checked time.Time
}

// Control makes it an [uplink.File].
func (c checkedPack) Control(use func(fd uintptr)) error {
	return c.whileValid(func() error { return c.pack.Control(use) })
}

func (c checkedPack) whileValid(read func() error) error {
	if time.Since(c.checked) > checkLasts {
		return errCheckAgain
	}
	err := read()
	if errors.Is(err, fs.ErrClosed) {
		return errCheckAgain
	}
	return err
}

// copyTo reads a part of the pack into out's buffer, as fast as the client empties that.
func (c checkedPack) copyTo(out *bufio.Writer, offset int64, length int) (copied int, _ error) {
	for copied < length {
		if out.Available() == 0 {
			if err := out.Flush(); err != nil {
				return copied, err
			}
		}
		room := out.AvailableBuffer()[:min(out.Available(), length-copied)]
		err := c.whileValid(func() error {
			_, err := c.pack.ReadAt(room, offset+int64(copied))
			return err
		})
		if err != nil {
			return copied, err
		}
		if _, err := out.Write(room); err != nil {
			return copied, err
		}
		copied += len(room)
	}
	return copied, nil
}
