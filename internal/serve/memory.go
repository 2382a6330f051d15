package serve

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"hash/crc32"

	"github.com/harborline/slipway/internal/object"
)

// A client decides how long a write takes, so whatever a response holds during
// one is held for as long as the client likes. Memory is therefore never waited
// for. A response that finds none free sends its content a buffer at a time,
// reading it afresh for each: slow clients then cost CPU in proportion to their
// own speed, and hold nobody up.

var errContentChanged = errors.New("the stored form changed while it was being sent")

// send writes the bytes that load returns, and may call it several times. They
// may lie in buf, which has room for any object.
func (l *limits) send(ctx context.Context, out *bufio.Writer, load func(buf []byte) ([]byte, error)) error {
	var sent int
	var firstSum uint32
	// take copies all that is unsent to memory of its own if there is any free,
	// and otherwise as much as fits to out's buffer.
	take := func() (kept []byte, finished bool, err error) {
		if err := l.loads.Acquire(ctx, 1); err != nil {
			return nil, false, err
		}
		defer l.loads.Release(1)
		buffer := object.BorrowBuffer()
		defer buffer.Return()
		data, err := load(buffer[:])
		switch {
		case err != nil:
			return nil, false, err
		case sent > 0 && crc32.ChecksumIEEE(data) != firstSum:
			return nil, false, errContentChanged // a repair can store an object under another codec
		case len(data)-sent > out.Available() && l.memory.TryAcquire(int64(len(data)-sent)):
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
