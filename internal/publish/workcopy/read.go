package workcopy

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// A Builder turns the content of the file at a path into its entry and objects.
type Builder func(path string, content io.Reader, sink manifest.Sink) (manifest.Entry, error)

// ErrSecret is the refusal of a file that must not be published.
var ErrSecret = fail.As(fail.ErrUsage, "secret")

// A fileHasher reads files on one goroutine.
type fileHasher struct {
	build    Builder
	sink     manifest.Sink
	progress *atomic.Uint64
}

func discardingHasher(progress *atomic.Uint64) fileHasher {
	build := func(_ string, content io.Reader, sink manifest.Sink) (manifest.Entry, error) {
		return manifest.StreamFile(content, sink)
	}
	return fileHasher{build, manifest.Discard, progress}
}

// summingHasher finds only a file's size and SHA-256.
func summingHasher(progress *atomic.Uint64) fileHasher {
	hash := sha256.New()
	buffer := make([]byte, 64<<10)
	build := func(_ string, content io.Reader, _ manifest.Sink) (manifest.Entry, error) {
		hash.Reset()
		size, err := io.CopyBuffer(hash, content, buffer)
		return manifest.Entry{Kind: manifest.File, Size: uint64(size), Sum: object.ID(hash.Sum(buffer[:0]))}, err
	}
	return fileHasher{build, manifest.Discard, progress}
}

// read completes what stat said of a file. It fails if the content changes
// meanwhile. A new hard link, owner or time moves the fingerprint too, so a
// file whose fingerprint has moved is read again to tell which it was.
func (h fileHasher) read(ctx context.Context, dir *folder, file fileState) (fileState, error) {
	first, steady, err := h.readOnce(ctx, dir, file)
	if err != nil {
		return first, err
	}
	if steady {
		return first, nil
	}
	file, err = dir.stat(file.Name)
	if err != nil {
		return fileState{}, err
	}
	if file.Kind == manifest.File && file.Size == first.Size {
		h.sink = manifest.Discard
		second, _, err := h.readOnce(ctx, dir, file)
		if err != nil {
			return second, err
		}
		if second.Same(first.Entry) {
			return second, nil
		}
	}
	return fileState{}, dir.errorf(file.Name, "changed while it was being read")
}

// readOnce reports whether the file's fingerprint stayed the same from the stat
// to the end of the read. If not, the result has no fingerprint.
func (h fileHasher) readOnce(ctx context.Context, dir *folder, file fileState) (_ fileState, steady bool, _ error) {
	settled := file.seen.settle()
	// O_NONBLOCK is for a pipe that has taken the file's place.
	fd, err := unix.Openat(dir.fd, file.Name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return fileState{}, false, dir.errorf(file.Name, "cannot be read: %w", err)
	}
	defer unix.Close(fd)
	if !file.untracked && dir.fileSystem.cleanPages(fd) != nil {
		settled = fingerprint{}
	}
	content := io.LimitReader(fileReader{ctx, dir, file.Name, fd, h.progress}, int64(file.Size))
	e, err := h.build(manifest.Join(dir.path, file.Name), content, h.sink)
	if err != nil {
		return fileState{}, false, err
	}
	var after unix.Stat_t
	if err := unix.Fstat(fd, &after); err != nil {
		return fileState{}, false, dir.errorf(file.Name, "cannot be read: %w", err)
	}
	if e.Size != file.Size || uint64(after.Size) != file.Size {
		return fileState{}, false, dir.errorf(file.Name, "changed while it was being read")
	}
	e.Name = file.Name
	e.Exec = file.Exec
	if fingerprintOf(&after) != file.seen {
		return fileState{Entry: e, modified: file.modified}, false, nil
	}
	return fileState{Entry: e, seen: settled, modified: file.modified}, true, nil
}

// fileReader spares each of millions of files the system calls of an os.File.
type fileReader struct {
	ctx  context.Context
	in   *folder
	name string
	fd   int
	read *atomic.Uint64
}

func (r fileReader) Read(p []byte) (int, error) {
	if err := context.Cause(r.ctx); err != nil {
		return 0, err
	}
	n, err := unix.Read(r.fd, p)
	switch {
	case errors.Is(err, unix.EINTR):
		return 0, nil
	case err != nil:
		return 0, r.in.errorf(r.name, "cannot be read: %w", err)
	case n == 0:
		return 0, io.EOF
	default:
		r.read.Add(uint64(n))
		return n, nil
	}
}
