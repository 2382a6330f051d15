package download

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

const (
	noFD          = -1
	partialPrefix = ".slipway-partial-"
	resumableSize = 8 << 20
)

// IsPartial reports whether a file's name is that of a download's temporary
// file. Only a process that is killed, or [Hooks.Resume], leaves one behind.
func IsPartial(name string) bool { return strings.HasPrefix(name, partialPrefix) }

// RemovePartial removes such a file, or such an empty directory, from an open directory.
func RemovePartial(dirfd int, name string) error {
	err := unix.Unlinkat(dirfd, name, 0)
	if err != nil && unix.Unlinkat(dirfd, name, unix.AT_REMOVEDIR) == nil {
		return nil
	}
	return err
}

// ResumableName returns the temporary name that [Hooks.Resume] gives a file, or "" if it is too small for that.
func ResumableName(file manifest.Item) string {
	if file.Kind != manifest.File || file.Size < resumableSize {
		return ""
	}
	return partialPrefix + object.Sum(fmt.Append(nil, file.Path, file.Sum, file.Exec)).String()
}

// output is an item on its way to the disk. The batches that share a large file
// take turns by mu.
type output struct {
	manifest.Item
	begun  sync.Once // see [Source.Begin]
	length uint64    // of its content: 0 for all but files
	filled bool      // the next item lies beneath it

	mu      sync.Mutex
	temp    string
	fd      int
	written uint64
	resumed bool // an earlier download left something under temp
	status  *unix.Stat_t
}

// cursor holds one directory of a download open, and the nearest above it. It
// reaches each from the top, a name at a time and refusing symlinks, so no path
// can lead it outside.
type cursor struct {
	top   *os.File
	path  string
	fd    int
	above []int // at most KeptOpen, the parent last; never the top

	waiting []*output // see [Hooks.Ready]
}

// KeptOpen is how many directories above its own a cursor keeps open.
const KeptOpen = 16

func (d *writer) cursor() *cursor { return &cursor{top: d.top, fd: int(d.top.Fd())} }

// close returns to the top.
func (c *cursor) close() {
	for c.path != "" {
		c.leave()
	}
}

// leave moves to the parent if that is still open, and otherwise to the top.
func (c *cursor) leave() {
	_ = unix.Close(c.fd)
	if last := len(c.above) - 1; last >= 0 {
		c.path, _ = manifest.Split(c.path)
		c.fd = c.above[last]
		c.above = c.above[:last]
	} else {
		c.path = ""
		c.fd = int(c.top.Fd())
	}
}

// enter moves to a directory, making whatever is missing.
func (c *cursor) enter(dir string) error {
	for !manifest.Within(dir, c.path) {
		c.leave()
	}
	for c.path != dir {
		name, _, _ := strings.Cut(strings.TrimPrefix(dir[len(c.path):], "/"), "/")
		path := manifest.Join(c.path, name)
		const flags = unix.O_RDONLY | unix.O_DIRECTORY | unix.O_NOFOLLOW | unix.O_CLOEXEC
		fd, err := unix.Openat(c.fd, name, flags, 0)
		if errors.Is(err, unix.ENOENT) {
			err = unix.Mkdirat(c.fd, name, 0o777)
			if err == nil || errors.Is(err, unix.EEXIST) {
				fd, err = unix.Openat(c.fd, name, flags, 0)
			}
		}
		if errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) {
			err = errors.New("a file or symlink is in the way of this folder")
		}
		if err != nil {
			return c.failure(path, err)
		}
		if c.path != "" {
			c.above = append(c.above, c.fd)
		}
		if len(c.above) > KeptOpen {
			_ = unix.Close(c.above[0])
			c.above = c.above[1:]
		}
		c.path = path
		c.fd = fd
	}
	return nil
}

// beside moves to path's directory, and returns its name there.
func (c *cursor) beside(path string) (name string, err error) {
	dir, name := manifest.Split(path)
	return name, c.enter(dir)
}

func (c *cursor) lacks(path string) bool {
	name, err := c.beside(path)
	return err == nil && errors.Is(unix.Fstatat(c.fd, name, new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW), unix.ENOENT)
}

func (c *cursor) failure(path string, err error) error {
	if _, named := errors.AsType[*writeError](err); err == nil || named {
		return err
	}
	return &writeError{filepath.Join(c.top.Name(), path), err}
}

// writeError is a failure of the local disk. It never matches fs.ErrNotExist,
// which would say that the version lacks the path.
type writeError struct {
	path string
	err  error
}

func (e *writeError) Error() string { return fmt.Sprintf("write %q: %v", e.path, e.err) }
func (e *writeError) Is(target error) bool {
	return !errors.Is(target, fs.ErrNotExist) && errors.Is(e.err, target)
}

func (c *cursor) date(dir manifest.Item) error {
	name, err := c.beside(dir.Path)
	if err == nil {
		err = c.stamp(name, dir.Stamp)
	}
	return c.failure(dir.Path, err)
}

func (c *cursor) stamp(name string, stamp int64) error {
	at := unix.NsecToTimespec(stamp * 1e9)
	return unix.UtimesNanoAt(c.fd, name, []unix.Timespec{at, at}, unix.AT_SYMLINK_NOFOLLOW)
}

// create makes an output that has no content to fetch.
func (d *writer) create(at *cursor, out *output) error {
	if out.Kind != manifest.Dir || (d.hooks.Ready != nil && !out.filled && at.lacks(out.Path)) {
		return d.fill(at, out, nil, 0)
	}
	if err := at.enter(out.Path); err != nil {
		return at.failure(out.Path, err)
	}
	if d.hooks.Done == nil {
		return nil
	}
	out.status = new(unix.Stat_t)
	return at.failure(out.Path, unix.Fstat(at.fd, out.status))
}

// fill writes part of an output under its temporary name, and with the last
// part gives it its own.
func (d *writer) fill(at *cursor, out *output, data []byte, offset uint64) error {
	out.mu.Lock()
	defer out.mu.Unlock()
	name, err := at.beside(out.Path)
	if err != nil {
		return at.failure(out.Path, err)
	}
	if out.temp == "" {
		if err := d.start(at, out); err != nil {
			return at.failure(out.Path, err)
		}
	}
	for len(data) > 0 {
		n, err := unix.Pwrite(out.fd, data, int64(offset))
		if err != nil {
			return at.failure(out.Path, err)
		}
		data = data[n:]
		offset += uint64(n)
		out.written += uint64(n)
	}
	if out.written < out.length {
		return nil
	}
	return d.finish(at, out, name)
}

func (d *writer) keeps(out *output) bool { return d.hooks.Resume && ResumableName(out.Item) != "" }

// resume opens an output that is kept when a download fails, and returns what an earlier one left of it, if anything.
func (d *writer) resume(at *cursor, out *output) (earlier io.ReaderAt, err error) {
	if !d.keeps(out) {
		return nil, nil
	}
	out.mu.Lock()
	defer out.mu.Unlock()
	if out.temp == "" {
		if _, err := at.beside(out.Path); err != nil {
			return nil, err
		}
		temp := ResumableName(out.Item)
		out.resumed = unix.Fstatat(at.fd, temp, new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW) == nil
		if out.fd, err = unix.Openat(at.fd, temp, unix.O_RDWR|unix.O_CREAT|unix.O_NOFOLLOW|unix.O_CLOEXEC, out.mode()); err != nil {
			return nil, at.failure(out.Path, err)
		}
		out.temp = temp
		d.partials.Store(out, nil)
	}
	if !out.resumed {
		return nil, nil
	}
	return out, nil
}

// ReadAt reads the unfinished file.
func (out *output) ReadAt(p []byte, offset int64) (int, error) {
	out.mu.Lock()
	defer out.mu.Unlock()
	n, err := unix.Pread(out.fd, p, offset)
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return max(n, 0), err
}

func (out *output) mode() uint32 {
	if out.Exec {
		return 0o777
	}
	return 0o666
}

func (d *writer) start(at *cursor, out *output) (err error) {
	temp := partialPrefix + strconv.FormatUint(rand.Uint64(), 36)
	switch out.Kind {
	case manifest.Symlink:
		err = unix.Symlinkat(out.Target, at.fd, temp)
	case manifest.Dir:
		err = unix.Mkdirat(at.fd, temp, 0o777)
	default:
		out.fd, err = unix.Openat(at.fd, temp, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, out.mode())
	}
	if err == nil {
		out.temp = temp
		d.partials.Store(out, nil)
	}
	return err
}

func (d *writer) finish(at *cursor, out *output, name string) error {
	if d.hooks.Sync && out.length > 0 {
		if err := unix.Fsync(out.fd); err != nil {
			return at.failure(out.Path, err)
		}
	}
	err := errors.Join(out.closeFile(), at.stamp(out.temp, out.Stamp))
	if err != nil {
		return at.failure(out.Path, err)
	}
	if d.hooks.Ready != nil {
		at.waiting = append(at.waiting, out)
		return nil
	}
	return d.place(at, out, name)
}

// place gives a whole output its name.
func (d *writer) place(at *cursor, out *output, name string) (err error) {
	if d.hooks.Before != nil {
		if err := d.hooks.Before(out.Item, at.fd, name); err != nil {
			return err
		}
	}
	rename := func() error { return at.failure(out.Path, unix.Renameat(at.fd, out.temp, at.fd, name)) }
	if d.hooks.Rename != nil {
		err = d.hooks.Rename(out.Item, out.temp, rename)
	} else {
		err = rename()
	}
	if err != nil {
		return err
	}
	d.partials.Delete(out)
	if d.hooks.Done == nil {
		return nil
	}
	out.status = new(unix.Stat_t)
	return at.failure(out.Path, unix.Fstatat(at.fd, name, out.status, unix.AT_SYMLINK_NOFOLLOW))
}

func (out *output) closeFile() error {
	fd := out.fd
	out.fd = noFD
	if fd == noFD {
		return nil
	}
	return unix.Close(fd)
}

// discardPartials removes what a failed download left unfinished.
func (d *writer) discardPartials() {
	at := d.cursor()
	defer at.close()
	for key := range d.partials.Range {
		out := key.(*output)
		_ = out.closeFile()
		if d.keeps(out) {
			continue
		}
		if _, err := at.beside(out.Path); err == nil {
			_ = RemovePartial(at.fd, out.temp)
		}
	}
}
