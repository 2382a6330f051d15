package serve

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/slipway/internal/object"
)

// A client decides how long a write takes, so whatever a response holds during
// one is held for as long as the client likes. Memory is therefore never waited
// for. A response that finds none free sends its content a buffer at a time,
// reading it afresh for each: slow clients then cost CPU in proportion to their
// own speed, and hold nobody up.

// wideResponses get wide buffers, and any beyond them narrow ones.
const wideResponses = 64

var (
	wideWriters   = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 64<<10) }}
	narrowWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 16<<10) }}
)

// buffered runs write with a buffer in front of w, which spares small writes a
// system call each. If write fails, what is still buffered is dropped.
func (l *limits) buffered(w io.Writer, write func(*bufio.Writer) error) error {
	writers := &wideWriters
	if l.writing.Add(1) > wideResponses {
		writers = &narrowWriters
	}
	defer l.writing.Add(-1)
	b := writers.Get().(*bufio.Writer)
	b.Reset(w)
	defer func() { b.Reset(nil); writers.Put(b) }()
	if err := write(b); err != nil {
		return err
	}
	return b.Flush()
}

// writeThrough is out.Write, but doesn't copy data that is larger than the buffer.
func writeThrough(out *bufio.Writer, data []byte) error {
	if len(data) > out.Size() {
		_ = out.Flush() // an error sticks
	}
	_, err := out.Write(data)
	return err
}

// spare takes some of a resource that makes a response cheaper, if it is free.
// Among very many responses it would help only a few, and their buffers need the memory.
func (l *limits) spare(resource *semaphore.Weighted, n int64) bool {
	return l.writing.Load() <= int64(l.conns.size/2) && resource.TryAcquire(n)
}

var errContentChanged = errors.New("the stored form changed while it was being sent")

// send writes the bytes that load returns, and may call it several times. They
// may lie in buf, which has room for any object.
func (l *limits) send(ctx context.Context, out *bufio.Writer, load func(buf []byte) ([]byte, error)) error {
	var sent int
	var firstSum uint32
	loads := l.loads[classOf(ctx)]
	// take copies all that is unsent to memory of its own if there is any free,
	// and otherwise as much as fits to out's buffer.
	take := func() (kept []byte, finished bool, err error) {
		if err := loads.Acquire(ctx, 1); err != nil {
			return nil, false, err
		}
		defer loads.Release(1)
		buffer := object.BorrowBuffer()
		defer buffer.Return()
		data, err := load(buffer[:])
		switch {
		case err != nil:
			return nil, false, err
		case sent > 0 && crc32.ChecksumIEEE(data) != firstSum:
			return nil, false, errContentChanged // a repair can store an object under another codec
		case len(data)-sent > out.Available() && l.spare(l.memory, int64(len(data)-sent)):
			return bytes.Clone(data[sent:]), true, nil
		case sent == 0:
			firstSum = crc32.ChecksumIEEE(data)
		}
		n, err := out.Write(data[sent:min(len(data), sent+out.Available())]) // only copies
		sent += n
		return nil, sent == len(data), err
	}
	for {
		kept, finished, err := take()
		if kept != nil {
			_, err = out.Write(kept)
			l.memory.Release(int64(len(kept)))
		}
		if err != nil || finished {
			return err
		}
		if err := out.Flush(); err != nil {
			return err
		}
	}
}
