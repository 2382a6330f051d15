package serve

import (
	"bufio"
	"context"
	"errors"
	"hash/crc32"
)

// A client decides how long a write takes, so whatever a response holds during
// one is held for as long as the client likes. Memory is therefore never waited
// for. A response that finds none free sends its content a buffer at a time,
// reading it afresh for each: slow clients then cost CPU in proportion to their
// own speed, and hold nobody up.

var errContentChanged = errors.New("the stored form changed while it was being sent")

// send writes the bytes that load returns, and may call it several times. Their
// capacity must be all the memory that they keep alive.
func (l *limits) send(ctx context.Context, out *bufio.Writer, load func() ([]byte, error)) error {
	var firstSum uint32
	for sent := 0; ; {
		if err := l.loads.Acquire(ctx, 1); err != nil {
			return err
		}
		data, err := load()
		if err == nil && sent > 0 && crc32.ChecksumIEEE(data) != firstSum {
			err = errContentChanged // a repair can store an object under another codec
		}
		if err != nil {
			l.loads.Release(1)
			return err
		}
		if size := int64(cap(data)); l.memory.TryAcquire(size) {
			l.loads.Release(1)
			defer l.memory.Release(size)
			_, err = out.Write(data[sent:])
			return err
		}
		if sent == 0 {
			firstSum = crc32.ChecksumIEEE(data)
		}
		n, err := out.Write(data[sent:min(len(data), sent+out.Available())]) // only copies
		sent += n
		finished := sent == len(data)
		if l.loads.Release(1); err != nil || finished {
			return err
		}
		if err := out.Flush(); err != nil {
			return err
		}
	}
}
