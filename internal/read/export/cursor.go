package export

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

const readFlags = unix.O_RDONLY | unix.O_NOFOLLOW | unix.O_NONBLOCK | unix.O_CLOEXEC

// A cursor reaches the paths of one tree a name at a time, and follows no symlink: a
// path in the log may lead through what was a folder then. It is quickest in tree order.
type cursor struct {
	root *os.Root
	top  *os.File
	dir  string
	open []int // the folders from the top down to dir
}

// A place is a name in an open folder, and what it held when it was reached.
// It is good until its cursor moves.
type place struct {
	cursor *cursor
	path   string
	dirfd  int // -1 if the folder doesn't exist
	name   string
	stat   unix.Stat_t // zero if nothing is there
}

type inode struct{ device, number uint64 }

func openCursor(dir string) (*cursor, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	top, err := root.Open(".")
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return &cursor{root: root, top: top, open: []int{int(top.Fd())}}, nil
}

func (c *cursor) close() {
	if c == nil {
		return
	}
	for c.dir != "" {
		c.leave()
	}
	_ = c.top.Close()
	_ = c.root.Close()
}

func (c *cursor) leave() {
	last := len(c.open) - 1
	_ = unix.Close(c.open[last])
	c.open = c.open[:last]
	c.dir, _ = manifest.Split(c.dir)
}

// at moves to a path. "." is the top.
func (c *cursor) at(path string) (*place, error) {
	dir, name := manifest.Split(path)
	p := &place{cursor: c, path: path, dirfd: -1, name: name}
	for !manifest.Within(dir, c.dir) {
		c.leave()
	}
	for c.dir != dir {
		next, _, _ := strings.Cut(strings.TrimPrefix(dir[len(c.dir):], "/"), "/")
		fd, err := unix.Openat(c.open[len(c.open)-1], next, readFlags|unix.O_DIRECTORY, 0)
		if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) {
			return p, nil
		} else if err != nil {
			return nil, p.failure("reach", err)
		}
		c.open = append(c.open, fd)
		c.dir = manifest.Join(c.dir, next)
	}
	p.dirfd = c.open[len(c.open)-1]
	if err := unix.Fstatat(p.dirfd, name, &p.stat, unix.AT_SYMLINK_NOFOLLOW); err != nil && !errors.Is(err, unix.ENOENT) {
		return nil, p.failure("look at", err)
	}
	return p, nil
}

func (p *place) failure(verb string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %q: %w", verb, filepath.Join(p.cursor.root.Name(), p.path), err)
}

func (p *place) exists() bool { return p.stat.Mode != 0 }
func (p *place) isDir() bool  { return p.stat.Mode&unix.S_IFMT == unix.S_IFDIR }
func (p *place) isFile() bool { return p.stat.Mode&unix.S_IFMT == unix.S_IFREG }

//nolint:unconvert // the types differ between systems
func (p *place) inode() inode { return inode{uint64(p.stat.Dev), p.stat.Ino} }

func (p *place) hasSize(file manifest.Entry) bool {
	return p.isFile() && uint64(p.stat.Size) == file.Size
}

// looksLike reports whether a file of an entry's size, time and executable bit is here.
func (p *place) looksLike(file manifest.Entry) bool {
	return p.hasSize(file) && p.stat.Mtim.Nano() == file.Stamp*1e9 && (p.stat.Mode&0o100 != 0) == file.Exec
}

func (p *place) open() (*os.File, error) {
	fd, err := unix.Openat(p.dirfd, p.name, readFlags, 0)
	if err != nil {
		return nil, p.failure("open", err)
	}
	return os.NewFile(uintptr(fd), filepath.Join(p.cursor.root.Name(), p.path)), nil
}

// sum reads the file that is here.
func (p *place) sum(ctx context.Context) (object.ID, error) {
	file, err := p.open()
	if err != nil {
		return object.ID{}, err
	}
	defer file.Close()
	hash := sha256.New()
	buffer := object.BorrowBuffer()
	defer buffer.Return()
	for ctx.Err() == nil {
		n, err := file.Read(buffer[:])
		hash.Write(buffer[:n])
		if errors.Is(err, io.EOF) {
			return object.ID(hash.Sum(nil)), nil
		} else if err != nil {
			return object.ID{}, err
		}
	}
	return object.ID{}, ctx.Err()
}

// isOnDisk reports whether the disk itself has a file's bytes here. After a failed
// write Linux keeps them in its cache, and lets every sync but the first succeed.
func (p *place) isOnDisk(ctx context.Context, want manifest.Entry) (bool, error) {
	file, err := p.open()
	if err != nil {
		return false, err
	}
	if errors.Join(file.Sync(), dropCachedPages(file), file.Close()) != nil {
		return false, ctx.Err()
	}
	sum, err := p.sum(ctx)
	return err == nil && sum == want.Sum, ctx.Err()
}

// clear removes whatever is here.
func (p *place) clear() (err error) {
	if p.isDir() {
		err = p.cursor.root.RemoveAll(p.path)
	} else if p.exists() {
		err = unix.Unlinkat(p.dirfd, p.name, 0)
	}
	p.stat = unix.Stat_t{}
	return p.failure("remove", err)
}

// linkTo makes this a hard link to another file.
func (p *place) linkTo(file *place) error {
	if p.exists() && p.inode() == file.inode() {
		return nil
	}
	if err := p.clear(); err != nil {
		return err
	}
	if err := unix.Linkat(file.dirfd, file.name, p.dirfd, p.name, 0); err != nil {
		return file.failure("make a hard link to", err)
	}
	return p.failure("look at", unix.Fstatat(p.dirfd, p.name, &p.stat, unix.AT_SYMLINK_NOFOLLOW))
}

// copyIfRight fills an empty place with a copy of a file, if that has an entry's bytes.
func (p *place) copyIfRight(ctx context.Context, file *place, want manifest.Entry) (copied bool, _ error) {
	if err := p.copyFrom(ctx, file); err != nil {
		return false, errors.Join(err, p.clear())
	}
	if sum, err := p.sum(ctx); err != nil || sum != want.Sum {
		return false, errors.Join(err, p.clear())
	}
	return true, p.setModeAndTime(want)
}

// copyFrom fills an empty place with a file's bytes. The two share their blocks if the file system can do that.
func (p *place) copyFrom(ctx context.Context, file *place) error {
	from, err := file.open()
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := p.cursor.root.OpenFile(p.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	err = unix.Fstat(int(to.Fd()), &p.stat)
	for err == nil && ctx.Err() == nil {
		_, err = io.CopyN(to, from, 64<<20)
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return errors.Join(err, ctx.Err(), to.Close())
}

func (p *place) setModeAndTime(file manifest.Entry) error {
	mode := uint32(0o644)
	if file.Exec {
		mode = 0o755
	}
	if err := unix.Fchmodat(p.dirfd, p.name, mode, 0); err != nil {
		return p.failure("set the mode of", err)
	}
	return p.setTime(file.Stamp)
}

func (p *place) setTime(stamp int64) error {
	at := unix.NsecToTimespec(stamp * 1e9)
	return p.failure("set the time of", unix.UtimesNanoAt(p.dirfd, p.name, []unix.Timespec{at, at}, unix.AT_SYMLINK_NOFOLLOW))
}

// sync makes the file or folder that is here durable.
func (p *place) sync() error {
	file, err := p.open()
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
