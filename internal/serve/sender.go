package serve

import (
	"bufio"
	"bytes"
	"context"
	"errors"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store"
)

// A client decides how long a write takes, so whatever a response holds during one is held
// for as long as the client likes. A response therefore checks a frame in a borrowed buffer, and
// gives that back before it waits: see [remainder]. Memory only makes it cheaper, and is never waited for.

// minDirect is the fewest bytes for which a system call of their own is cheaper than a copy.
const minDirect = 8 << 10

// sender writes stored bytes to one response.
type sender struct {
	reader *storeReader
	ctx    context.Context
	reply  *reply
	body   *body
	cursor store.Cursor
	// fetchFailed spares a cache's response a long wait for each further object that it lacks.
	fetchFailed bool
	// direct says that bytes may go to the socket with no buffer of the response's own.
	direct bool
}

// bufferedSender returns a sender for a response that has its buffer already.
func (rd *storeReader) bufferedSender(ctx context.Context, w *reply, out *bufio.Writer) *sender {
	return &sender{reader: rd, ctx: ctx, reply: w, body: &body{buffer: out}, cursor: rd.store.NewCursor(0)}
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
		if err != nil {
			return err
		}
		if left == 0 {
			return nil
		}
		sent += n
	}
}

// awaitRoom puts off a load until the socket can take much of it.
func (s *sender) awaitRoom(length int) {
	if s.direct && length >= minDirect {
		s.reply.conn.AwaitRoom(length)
	}
}

// sendSome loads a piece of which some has been sent, and writes as much more as that one load allows.
func (s *sender) sendSome(load loader, sent int) (n, left int, err error) {
	var write func() (int, error)
	err = Fetching(s.ctx, s.await, func() (err error) {
		left, write, err = s.prepare(load, sent)
		return err
	})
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
	l := s.reader.limits
	loads := s.loads()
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
	if s.direct && p.at.Pack != nil && left >= minDirect {
		rest := &remainder{sender: s, piece: p, length: left, free: buffer.Return}
		if l.buffers.TryAcquire(1) {
			rest.free = func() { buffer.Return(); l.buffers.Release(1) }
		} else {
			rest.Release(0)
		}
		return left, func() (int, error) { return s.sendDirect(rest) }, nil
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
		rest := &remainder{sender: s, piece: p, length: left, free: func() {}}
		rest.Release(0)
		return left, func() (int, error) { return rest.copyTo(out) }, nil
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

func (s *sender) loads() *semaphore.Weighted { return s.reader.limits.loads[s.reply.class()] }

func (s *sender) sendDirect(rest *remainder) (int, error) {
	defer rest.Release(rest.length)
	if err := errors.Join(s.body.flush(), s.reply.flush()); err != nil {
		return 0, err
	}
	n, err := s.reply.conn.WriteFrom(s.reply.ResponseWriter, rest, rest.length)
	s.reply.bodyBytes += int64(n)
	return n, err
}
