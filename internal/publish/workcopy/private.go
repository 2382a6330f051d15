package workcopy

import (
	"io/fs"
	"os"
	"path/filepath"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/filename"
	"github.com/harborline/slipway/internal/format/manifest"
)

// On an rsync master, a folder or file that others may not read is an embargoed release. A version keeps no
// modes, so publishing it would end the embargo. A source that is private throughout only
// shows its user's umask.

// Permissions are the low bits of a Unix mode.
type Permissions uint32

// Closed reports whether a folder's owner may list or enter it, and others may not.
func (p Permissions) Closed() bool { return (p>>6)&0o5&^p != 0 }

// Open reports whether others may read a file or folder.
func (p Permissions) Open() bool { return p&0o4 != 0 }

// Hides reports whether a mode keeps an entry from others. An index's says nothing, since mkstemp makes every file private.
func (p Permissions) Hides(kind manifest.Kind, path string) bool {
	if kind != manifest.File {
		return kind == manifest.Dir && p.Closed()
	}
	if p&0o400 == 0 || p.Open() {
		return false
	}
	named := filename.KindOf(path)
	return named == filename.Package || named == filename.Other
}

// PrivatePaths are those of a source at and beneath which closed folders and files may be published.
type PrivatePaths []string

// Refuses reports whether an entry is closed, and not one of these.
func (allowed PrivatePaths) Refuses(kind manifest.Kind, path string, p Permissions) bool {
	return p.Hides(kind, path) && !withinAny(path, allowed)
}

// MaxKeyFile bounds the closed files that are searched before they are refused. A key is closed too, and must not be opened.
const MaxKeyFile = 1 << 20

// RefusePrivate returns the refusal of a closed folder or file.
func RefusePrivate(path string) error {
	return fail.As(ErrSecret, "nothing was published, because %q is closed to others, and anyone could read it once published; "+
		"to hold it back exclude it, or to publish it open it with chmod o+rX or give --allow-private PATH", path)
}

// closedAt returns the outermost closed path at or above an entry of dir, or "".
func (w *worker) closedAt(dir *folder, e fileState) string {
	forCheckout := w.wanted != nil
	if forCheckout || dir.closed != "" || !e.permissions.Closed() {
		return dir.closed
	}
	if path := manifest.Join(dir.path, e.Name); w.AllowPrivate.Refuses(e.Kind, path, e.permissions) {
		return path
	}
	return ""
}

// checkPrivate refuses an entry that is closed, or beneath a closed folder. It is for those that are new or changed:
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
