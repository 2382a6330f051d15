package workcopy

import (
	"errors"
	"path"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/format/manifest"
)

// maxFileSyncs is the number of changes past which whole file systems are synced, and not each file.
const maxFileSyncs = 64

// flush makes a scan's changes durable in the tree. It comes before the record takes them:
// a tree that a power cut left behind its record would have its old state published as edits.
func (c *Copy) flush(edits *Edits) error {
	root, err := openRoot(c.Tree)
	if err != nil {
		return err
	}
	defer root.release()
	many := edits.changes.Load() > maxFileSyncs
	synced := map[uint64]bool{} // by device, since others may be mounted in the tree
	lastParent := ""
	for change, err := range edits.Changes("") {
		if err != nil {
			return err
		}
		if many && path.Dir(change.Path) == lastParent {
			continue
		}
		lastParent = path.Dir(change.Path)
		dir, err := root.parentOf(change.Path)
		if err != nil {
			return err
		}
		switch {
		case dir.fd < 0: // its own deletion is a change
		case many:
			err = dir.syncDevice(synced)
		default:
			err = dir.syncEntry(path.Base(change.Path), change.New.Kind)
		}
		dir.release()
		if err != nil && !cannotSync(err) {
			return dir.errorf(path.Base(change.Path), "cannot be synced: %w", err)
		}
	}
	return nil
}

// cannotSync reports whether an error is that of a file system with nothing to sync, such as an image.
func cannotSync(err error) bool {
	return errors.Is(err, unix.EINVAL) || errors.Is(err, unix.EROFS) || errors.Is(err, errors.ErrUnsupported)
}

func (f *folder) syncDevice(synced map[uint64]bool) error {
	var st unix.Stat_t
	if err := unix.Fstat(f.fd, &st); err != nil {
		return err
	}
	device := uint64(st.Dev) //nolint:unconvert // its type depends on the platform
	if synced[device] {
		return nil
	}
	synced[device] = true
	return durable.SyncFileSystem(f.fd)
}

func (f *folder) syncEntry(name string, kind manifest.Kind) error {
	if kind == manifest.File {
		fd, err := unix.Openat(f.fd, name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ELOOP) { // it has been edited again
			return unix.Fsync(f.fd)
		}
		if err != nil {
			return err
		}
		defer unix.Close(fd)
		if err := unix.Fsync(fd); err != nil {
			return err
		}
	}
	return unix.Fsync(f.fd)
}
