package disk

import "golang.org/x/sys/unix"

func evict(fd uintptr, from int64) { _ = unix.Fadvise(int(fd), from, 0, unix.FADV_DONTNEED) }

// startWriting does not wait, so any failure is left for the next sync to report.
func startWriting(fd uintptr, from, length int64) {
	_ = unix.SyncFileRange(int(fd), from, length, unix.SYNC_FILE_RANGE_WRITE)
}
