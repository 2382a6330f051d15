package disk

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

func evict(fd uintptr, from int64) { _ = unix.Fadvise(int(fd), from, 0, unix.FADV_DONTNEED) }

// prefetch goes in steps, since the kernel cuts each call to the device's largest request.
func prefetch(fd uintptr, from, length int64) {
	if isCached(fd, from, length) {
		return
	}
	const step = 512 << 10
	for end := from + length; from < end; from += step {
		_ = unix.Fadvise(int(fd), from, min(step, end-from), unix.FADV_WILLNEED)
	}
}

// isCached is much cheaper than advice, which looks each page up by itself. It needs Linux 6.5.
func isCached(fd uintptr, from, length int64) bool {
	var stat unix.Cachestat_t
	if err := unix.Cachestat(uint(fd), &unix.CachestatRange{Off: uint64(from), Len: uint64(length)}, &stat, 0); err != nil {
		return false
	}
	page := int64(os.Getpagesize())
	return int64(stat.Cache) > (from+length-1)/page-from/page
}

func noReadAhead(fd uintptr) { _ = unix.Fadvise(int(fd), 0, 0, unix.FADV_RANDOM) }

// touch sends the pages nowhere, which counts as a read and copies nothing.
func touch(fd uintptr, from, length int64) {
	null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		return
	}
	defer null.Close()
	_, _ = unix.Sendfile(int(null.Fd()), int(fd), &from, int(length))
}

// startWriteback does not wait, so any failure is left for the next sync to report.
func startWriteback(fd uintptr, from, length int64) {
	_ = unix.SyncFileRange(int(fd), from, length, unix.SYNC_FILE_RANGE_WRITE)
}

func (h osHandle) SyncData() error {
	return os.NewSyscallError("fdatasync "+h.Name(), unix.Fdatasync(int(h.Fd())))
}

// lock takes a lock that belongs to the open file, and that also conflicts with
// the process-wide lock which releases up to 0.3.0 take.
func lock(file *os.File) error {
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
}

// lockReadOnly is lock for a file that can't be opened for writing. A read lock keeps out
// those who take the write lock, and flock keeps out the others who can't.
func lockReadOnly(file *os.File) error {
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}); err != nil {
		return err
	}
	return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
}

func unlock(file *os.File) error {
	return errors.Join(unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}), unix.Flock(int(file.Fd()), unix.LOCK_UN))
}

func blockSize(stat *syscall.Statfs_t) uint64 { return uint64(stat.Frsize) }
