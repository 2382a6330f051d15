package slowdisk

import (
	"context"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	seekTime       = time.Second / 150
	bytesPerSecond = 150_000_000
)

// Activity is what a disk has done.
type Activity struct{ Reads, Seeks, BytesRead, BytesWritten int64 }

// image is the file that FUSE shows.
type image struct {
	fs.Inode
	file *os.File
	size int64

	mu       sync.Mutex
	slow     bool
	head     int64
	idleFrom time.Time
	activity Activity
}

// setSlow returns the activity since it was last called.
func (m *image) setSlow(slow bool) (activity Activity) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.slow = slow
	activity, m.activity = m.activity, Activity{}
	return activity
}

// schedule queues a request, and returns how long it will take.
func (m *image) schedule(offset, length int64, write bool) time.Duration {
	const slack = 2 * time.Millisecond // so that a late timer costs no throughput
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.slow {
		return 0
	}
	if write {
		m.activity.BytesWritten += length
	} else {
		m.activity.Reads++
		m.activity.BytesRead += length
	}
	cost := time.Duration(length) * time.Second / bytesPerSecond
	if offset != m.head {
		cost += seekTime
		m.activity.Seeks++
	}
	m.head = offset + length
	if time.Since(m.idleFrom) > slack {
		m.idleFrom = time.Now()
	}
	m.idleFrom = m.idleFrom.Add(cost)
	return time.Until(m.idleFrom)
}

func (m *image) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode = 0o600
	out.Size = uint64(m.size)
	return 0
}

func (m *image) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (m *image) Read(_ context.Context, _ fs.FileHandle, p []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	done := time.After(m.schedule(offset, int64(len(p)), false))
	n, err := m.file.ReadAt(p, offset)
	<-done
	return fuse.ReadResultData(p[:n]), fs.ToErrno(err)
}

func (m *image) Write(_ context.Context, _ fs.FileHandle, p []byte, offset int64) (uint32, syscall.Errno) {
	done := time.After(m.schedule(offset, int64(len(p)), true))
	n, err := m.file.WriteAt(p, offset)
	<-done
	return uint32(n), fs.ToErrno(err)
}

func (m *image) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return 0 }
