package consensus

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
)

// Versions expire through the log, so the log must stay writable on a disk that
// objects have filled, or nothing would ever make room. It holds space back in
// two places: past its own end for appends, and in a file for its next copy.
const appendRoom = 2 << 20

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
