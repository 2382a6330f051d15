package serve

import (
	"bufio"
	"io"
	"sync"
)

// wideResponses get wide buffers on the smallest server, and any beyond them narrow ones.
const wideResponses = 64

const wideBuffer, narrowBuffer = 64 << 10, 16 << 10

var (
	wideWriters   = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, wideBuffer) }}
	narrowWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, narrowBuffer) }}
)

// body puts a buffer in front of a response, which spares small writes a system call each.
// It takes the buffer only when asked, so a download that goes straight to its socket has none.
type body struct {
	limits *limits
	to     io.Writer
	buffer *bufio.Writer // or nil
	pool   *sync.Pool    // the buffer's
}

// withBody runs write with a body in front of w. If write fails, what is still buffered is dropped.
func (l *limits) withBody(w io.Writer, write func(*body) error) error {
	b := &body{limits: l, to: w}
	defer b.release()
	if err := write(b); err != nil {
		return err
	}
	return b.flush()
}

// buffered is withBody for a response that needs its buffer throughout.
func (l *limits) buffered(w io.Writer, write func(*bufio.Writer) error) error {
	return l.withBody(w, func(b *body) error { return write(b.writer()) })
}

// writer returns the buffer, which is valid until flush.
func (b *body) writer() *bufio.Writer {
	if b.buffer == nil {
		b.pool = &wideWriters
		if b.limits.writing.Add(1) > b.limits.scale*wideResponses {
			b.pool = &narrowWriters
		}
		b.buffer = b.pool.Get().(*bufio.Writer)
		b.buffer.Reset(b.to)
	}
	return b.buffer
}

// flush empties the buffer, and gives it up.
func (b *body) flush() error {
	if b.buffer == nil {
		return nil
	}
	defer b.release()
	return b.buffer.Flush()
}

func (b *body) release() {
	if b.buffer != nil {
		b.limits.writing.Add(-1)
		b.buffer.Reset(nil)
		b.pool.Put(b.buffer)
		b.buffer = nil
	}
}

// writeThrough is out.Write, but doesn't copy data that is larger than the buffer.
func writeThrough(out *bufio.Writer, data []byte) error {
	if len(data) > out.Size() {
		_ = out.Flush() // an error sticks
	}
	_, err := out.Write(data)
	return err
}
