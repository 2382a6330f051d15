package uplink

import "net"

// WriteAll is Write for bytes that lie in several places. They go in one system call if the socket has room.
func (f *Flow) WriteAll(pieces [][]byte) error {
	length := 0
	for _, p := range pieces {
		length += len(p)
	}
	_, err := f.send(length, nil, func(done, n int) (int, error) {
		next := cut(pieces, done, min(n, max(f.unsent.wanted, minWrite)))
		written, err := next.WriteTo(f.Conn)
		return int(written), err
	})
	return err
}

// cut returns up to length bytes of some pieces, from an offset.
func cut(pieces [][]byte, from, length int) net.Buffers {
	span := make(net.Buffers, 0, len(pieces))
	for _, p := range pieces {
		skipped := min(from, len(p))
		taken := min(length, len(p)-skipped)
		if taken > 0 {
			span = append(span, p[skipped:skipped+taken])
		}
		from -= skipped
		length -= taken
	}
	return span
}
