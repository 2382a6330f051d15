package disk

import "golang.org/x/sys/unix"

func evict(fd uintptr, from int64) { _ = unix.Fadvise(int(fd), from, 0, unix.FADV_DONTNEED) }
