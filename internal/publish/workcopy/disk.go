package workcopy

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
)

// A fingerprint is a file's change time, modification time, inode and size.
// No user can set the change time, so a file whose fingerprint is the same
// holds the same bytes, provided that the fingerprint had [fingerprint.settle]d
// and the file's pages were then clean. [fileState.provesUnchanged] has the exceptions.
// The zero fingerprint vouches for nothing.
type fingerprint [4]uint64

func fingerprintOf(st *unix.Stat_t) fingerprint {
	return fingerprint{uint64(st.Ctim.Nano()), uint64(st.Mtim.Nano()), st.Ino, uint64(st.Size)}
}

func (f fingerprint) changed() int64  { return int64(f[0]) }
func (f fingerprint) modified() int64 { return int64(f[1]) }
func (f fingerprint) inode() uint64   { return f[2] }

// sameButForLinks ignores the change time, which also moves when a file gains or loses a name.
func (f fingerprint) sameButForLinks(other fingerprint) bool {
	return [3]uint64(f[1:]) == [3]uint64(other[1:])
}

// A file system's clock moves in ticks, and two writes in one tick leave one
// change time. These are upper bounds on a tick.
const (
	fineTick   = 15 * time.Millisecond    // the kernel's timer, at its slowest
	coarseTick = 2*time.Second + fineTick // where times are whole seconds
)

// settlesIn is how long it will be until any write must change the fingerprint.
// It reports false for a time in the future, of which nothing can be said.
func (f fingerprint) settlesIn(now time.Time) (time.Duration, bool) {
	changed := time.Unix(0, f.changed())
	tick := fineTick
	if changed.Nanosecond() == 0 {
		tick = coarseTick
	}
	return changed.Add(tick).Sub(now), !changed.After(now.Add(tick))
}

// settle waits out the tick in which the file last changed, and returns the
// fingerprint that may be relied on from then on.
func (f fingerprint) settle() fingerprint {
	wait, ok := f.settlesIn(time.Now())
	if !ok {
		return fingerprint{}
	}
	time.Sleep(wait)
	return f
}

// Watch returns an open file's size, and a function that reports whether its fingerprint has moved since, as any write makes it.
func Watch(file *os.File) (size int64, moved func() bool, _ error) {
	var st unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &st); err != nil {
		return 0, nil, err
	}
	seen := fingerprintOf(&st)
	seen.settle()
	return st.Size, func() bool { return unix.Fstat(int(file.Fd()), &st) != nil || fingerprintOf(&st) != seen }, nil
}

// A folder is an open directory of the tree. Everything on disk is reached one
// name at a time from such a handle, so no symlink is ever followed.
type folder struct {
	root       string // the tree, for messages
	path       string
	fd         int // negative for a folder that is not on disk, which holds nothing
	fileSystem fileSystem
	users      atomic.Int32
	exclusions exclusions
	spellings  spellings
	closed     string // see [worker.closedAt]
	// In a scan, isNew says that the record lacks the folder, and original names
	// the recorded one that it seems to be a copy of.
	isNew    bool
	original string
}

func openRoot(root string) (*folder, error) {
	fd, err := unix.Open(root, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open %q: %w", root, err)
	}
	return (&folder{root: root, fd: fd, fileSystem: fileSystemOf(fd)}).retain(), nil
}

func (f *folder) retain() *folder { f.users.Add(1); return f }

func (f *folder) release() {
	if f.users.Add(-1) == 0 && f.fd >= 0 {
		_ = unix.Close(f.fd) // it was only read
	}
}

func (f *folder) errorf(name, format string, args ...any) error {
	return fmt.Errorf("%q "+format, append([]any{filepath.Join(f.root, f.path, name)}, args...)...)
}

// missing returns a folder that stands for one no longer on disk.
func (f *folder) missing(name string) *folder {
	return &folder{root: f.root, path: manifest.Join(f.path, name), fd: -1}
}

func (f *folder) open(name string) (_ *folder, err error) {
	sub := f.missing(name)
	if sub.fd, err = unix.Openat(f.fd, name, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0); err != nil {
		return nil, f.errorf(name, "cannot be read: %w", err)
	}
	sub.fileSystem = fileSystemOf(sub.fd)
	return sub.retain(), nil
}

// parentOf opens the folder that holds p. It is a missing one if a file, a
// symlink or nothing stands in its way.
func (f *folder) parentOf(p string) (*folder, error) {
	dir, _ := path.Split(p)
	here := f.retain()
	for step := range strings.FieldsFuncSeq(dir, func(r rune) bool { return r == '/' }) {
		next, err := here.open(step)
		here.release()
		if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) {
			return f.missing(path.Clean(dir)), nil
		} else if err != nil {
			return nil, err
		}
		here = next
	}
	return here, nil
}

// names returns the next few names in the folder, and none at its end.
func (f *folder) names(buffer []byte) (names []string, _ error) {
	for len(names) == 0 && f.fd >= 0 {
		n, err := unix.ReadDirent(f.fd, buffer)
		if err != nil {
			return nil, f.errorf("", "cannot be read: %w", err)
		} else if n == 0 {
			break
		}
		_, _, names = unix.ParseDirent(buffer[:n], -1, names)
	}
	return names, nil
}

// stat says what name holds, short of a file's content, and refuses what a
// tree cannot hold.
func (f *folder) stat(name string) (fileState, error) {
	k := fileState{Entry: manifest.Entry{Name: name}}
	if f.fd < 0 {
		return k, nil
	}
	var st unix.Stat_t
	err := unix.Fstatat(f.fd, name, &st, unix.AT_SYMLINK_NOFOLLOW)
	kind := st.Mode & unix.S_IFMT
	switch {
	case errors.Is(err, unix.ENOENT):
		return k, nil
	case err != nil:
	case kind == unix.S_IFDIR:
		k.Kind = manifest.Dir
	case kind == unix.S_IFLNK:
		var target [manifest.MaxPath]byte
		var n int
		n, err = unix.Readlinkat(f.fd, name, target[:])
		k.Kind = manifest.Symlink
		k.Target = string(target[:max(n, 0)])
	case kind == unix.S_IFIFO:
		return k, f.errorf(name, "is a pipe; %s", OnlyKinds)
	case kind == unix.S_IFSOCK:
		return k, f.errorf(name, "is a socket; %s", OnlyKinds)
	case kind != unix.S_IFREG:
		return k, f.errorf(name, "is a device; %s", OnlyKinds)
	case st.Size > manifest.MaxFileSize:
		return k, f.errorf(name, "holds %d bytes; the limit is 1 TiB", st.Size)
	default:
		k.Kind = manifest.File
		k.Exec = st.Mode&0o100 != 0
		k.Size = uint64(st.Size)
		k.seen = fingerprintOf(&st)
		k.untracked = !f.fileSystem.tracksWrites()
	}
	if err != nil {
		return k, f.errorf(name, "cannot be read: %w", err)
	}
	k.permissions = Permissions(st.Mode & 0o777)
	k.modified = st.Mtim.Nano() / 1e9
	return k, nil
}

// OnlyKinds explains the refusal of a special file.
const OnlyKinds = "a tree holds only files, symlinks and directories"

// provesUnchanged reports whether k's fingerprint proves that a file, as stat has just
// described it, still holds k's content.
//
// A change time in whole seconds proves nothing. Images and object stores make theirs up,
// and two reproducible images agree in every part of a fingerprint.
func (k fileState) provesUnchanged(file fileState) bool {
	wholeSeconds := k.seen[0]%uint64(time.Second) == 0
	return k.Kind == manifest.File && k.seen == file.seen && k.Exec == file.Exec && !wholeSeconds && !file.untracked
}

// empty reports whether a folder that has not been read yet holds nothing but tokens.
func (f *folder) empty() (bool, error) {
	buffer := make([]byte, 4<<10)
	names, err := f.names(buffer)
	if slices.Equal(names, []string{pathlist.TokenDir}) {
		names, err = f.names(buffer)
	}
	return len(names) == 0, err
}
