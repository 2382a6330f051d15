package consensus

import (
	"os"

	"golang.org/x/sys/unix"
)

// allocate gives a file blocks without changing its length. It goes in steps,
// because some file systems give nothing if they can't give all.
func allocate(f *os.File, size int64) {
	const step = 256 << 10
	for at := int64(0); at < size; at += step {
		if unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, at, step) != nil {
			return
		}
	}
}
