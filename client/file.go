package client

import (
	"errors"
	"io"
	"io/fs"
	"iter"
	"path"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/read/session"
)

// Info describes an entry. It implements [fs.FileInfo].
type Info struct{ item manifest.Item }

// Path returns the entry's whole name in the session.
func (i Info) Path() string { return i.item.Path }

// Name returns the last element of the path.
func (i Info) Name() string { return path.Base(i.item.Path) }

// Size returns the length of a file or of a symlink's target, or the total of
// all files beneath a directory.
func (i Info) Size() int64 { return int64(i.item.Size) + int64(len(i.item.Target)) }

// Mode returns the entry's type, and permissions that show the executable bit.
func (i Info) Mode() fs.FileMode {
	switch {
	case i.item.Kind == manifest.Dir:
		return fs.ModeDir | 0o755
	case i.item.Kind == manifest.Symlink:
		return fs.ModeSymlink | 0o777
	case i.item.Exec:
		return 0o755
	}
	return 0o644
}

// ModTime returns the time of the version that last changed the entry.
func (i Info) ModTime() time.Time { return time.Unix(i.item.Stamp, 0) }

// IsDir reports whether the entry is a directory.
func (i Info) IsDir() bool { return i.item.Kind == manifest.Dir }

// Sys returns nil.
func (i Info) Sys() any { return nil }

// SHA256 returns the hash of a whole file, and zeros for anything else.
func (i Info) SHA256() [32]byte { return i.item.Sum }

type file struct {
	*io.SectionReader
	item    manifest.Item
	content *session.File
}

func newFile(item manifest.Item, content *session.File) *file {
	f := &file{item: item, content: content}
	f.SectionReader = io.NewSectionReader(f, 0, int64(item.Size))
	return f
}

func (f *file) Stat() (fs.FileInfo, error) { return Info{f.item}, nil }
func (f *file) Close() error               { return f.content.Close() }

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.content.ReadAt(p, offset)
	if err == io.EOF { //nolint:errorlint // only ReadAt's own end of file; a cut connection's must not pass for it
		return n, io.EOF
	}
	return n, pathError("read", f.item.Path, err)
}

func (f *file) WriteTo(w io.Writer) (int64, error) {
	offset, _ := f.Seek(0, io.SeekCurrent)
	n, err := f.content.CopyTo(w, offset)
	_, seekErr := f.Seek(n, io.SeekCurrent)
	return n, pathError("copy", f.item.Path, errors.Join(err, seekErr))
}

type directory struct {
	item    manifest.Item
	entries iter.Seq2[manifest.Entry, error]
	next    func() (manifest.Entry, error, bool) // nil until the first ReadDir
	stop    func()
	err     error // so that a listing cut short never looks complete
}

func (d *directory) Stat() (fs.FileInfo, error) { return Info{d.item}, nil }
func (d *directory) Read([]byte) (int, error)   { return 0, pathError("read", d.item.Path, errIsDir) }

func (d *directory) Close() error {
	d.err = fs.ErrClosed
	if d.stop != nil {
		d.stop()
	}
	return nil
}

func (d *directory) ReadDir(n int) (list []fs.DirEntry, err error) {
	if d.next == nil && d.err == nil {
		d.next, d.stop = iter.Pull2(d.entries)
	}
	for d.err == nil && (n <= 0 || len(list) < n) {
		entry, err, more := d.next()
		if !more && n > 0 && len(list) == 0 {
			return nil, io.EOF
		}
		d.err = err
		if !more || err != nil {
			break
		}
		list = append(list, fs.FileInfoToDirEntry(Info{manifest.Item{Path: path.Join(d.item.Path, entry.Name), Entry: entry}}))
	}
	return list, pathError("readdir", d.item.Path, d.err)
}
