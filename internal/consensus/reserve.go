package consensus

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// Versions expire through the log, so the log must stay writable on a disk that
// objects have filled, or nothing would ever make room. It holds space back in
// two places: past its own end for appends, and in a file for its next copy.
const (
	appendRoom  = 2 << 20
	reserveStep = 256 << 10
)

func (l *logFile) reservePath() string { return filepath.Join(filepath.Dir(l.path), "reserve") }

// spending runs a write. If the disk is full it gives up the reserve and runs it again.
func (l *logFile) spending(write func() error) error {
	err := write()
	if (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) && os.Remove(l.reservePath()) == nil {
		return write()
	}
	return err
}

// reserve takes as much as it can get of the room that a log of this size needs.
func (l *logFile) reserve(size int64) {
	allocate(l.file, size+appendRoom)
	if f, err := os.OpenFile(l.reservePath(), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		allocate(f, 2*(size+appendRoom))
		_ = f.Close() // nothing was written
	}
}

// allocate gives a file blocks without changing its length. It goes in steps,
// because some file systems give nothing if they can't give all.
func allocate(f *os.File, size int64) {
	for at := int64(0); at < size; at += reserveStep {
		if unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, at, reserveStep) != nil {
			return
		}
	}
}
