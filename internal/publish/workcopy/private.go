package workcopy

import (
	"io/fs"
	"os"
	"path/filepath"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
)

// On an rsync master, a folder that others may not read holds an embargoed release. A version keeps no
// modes, so publishing that folder would end the embargo. A source that is private throughout only
// shows its user's umask.

// Permissions are the low bits of a Unix mode.
type Permissions uint32

// Closed reports whether a folder's owner may list or enter it, and others may not.
func (p Permissions) Closed() bool { return (p>>6)&0o5&^p != 0 }

// Open reports whether others may read a file or folder.
func (p Permissions) Open() bool { return p&0o4 != 0 }

// PrivateFolders are the paths of a source at and beneath which closed folders may be published.
type PrivateFolders []string

// Refuses reports whether a folder is closed, and not one of these.
func (allowed PrivateFolders) Refuses(folder string, p Permissions) bool {
	return p.Closed() && !withinAny(folder, allowed)
}

// RefusePrivate returns the refusal of a closed folder.
func RefusePrivate(folder string) error {
	return fail.As(ErrSecret, "nothing was published, because the folder %q is closed to others, and anyone could read it once published; "+
		"to hold it back exclude it, or to publish it open it with chmod o+rx or give --allow-private PATH", folder)
}

// closedAt returns the outermost closed folder at or above an entry of dir, or "".
func (w *worker) closedAt(dir *folder, e fileState) string {
	forCheckout := w.wanted != nil
	if forCheckout || dir.closed != "" || e.Kind != manifest.Dir {
		return dir.closed
	}
	if path := manifest.Join(dir.path, e.Name); w.AllowPrivate.Refuses(path, e.permissions) {
		return path
	}
	return ""
}

// checkPrivate refuses an entry at or beneath a closed folder. It is for those that are new or changed:
// what is public already, or is being deleted, gives nothing away.
func (w *worker) checkPrivate(dir *folder, e fileState) error {
	closed := w.closedAt(dir, e)
	if closed == "" || e.Kind == manifest.Absent {
		return nil
	}
	open, err := w.treeIsOpen()
	if err != nil {
		return err
	}
	if open || (e.Kind != manifest.Symlink && e.permissions.Open()) {
		return RefusePrivate(closed)
	}
	return nil
}

// isOpen reports whether others may read a tree's top or something directly in it. The top alone
// isn't enough to go by, since mktemp makes it private.
func isOpen(tree string) (bool, error) {
	entries, err := os.ReadDir(tree)
	if err != nil {
		return false, err
	}
	names := []string{"."}
	for _, entry := range entries {
		if entry.Type() != fs.ModeSymlink && entry.Name() != pathlist.TokenDir {
			names = append(names, entry.Name())
		}
	}
	for _, name := range names {
		info, err := os.Stat(filepath.Join(tree, name))
		if err != nil {
			return false, err
		}
		if Permissions(info.Mode().Perm()).Open() {
			return true, nil
		}
	}
	return false, nil
}
