package client

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"iter"
	"time"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/read/session"
	"github.com/harborline/slipway/internal/read/session/download"
)

// Session reads one version. It is safe for concurrent use.
//
// Names follow [fs.ValidPath]. Symlinks are followed inside the version; one
// that leads outside it is as if absent. Files also implement [io.Seeker],
// [io.ReaderAt] and [io.WriterTo].
//
// A session in use keeps its version from expiring, for up to twice the
// repository's retention. One left idle may fail with [ErrExpired].
type Session struct {
	ctx     context.Context
	session *session.Session
	raw     bool
}

var _ interface {
	fs.GlobFS
	fs.ReadDirFS
	fs.ReadFileFS
	fs.ReadLinkFS
	fs.StatFS
} = (*Session)(nil)

var errIsDir, errNotDir = errors.New("is a directory"), errors.New("not a directory")

// Version returns the version's number.
func (s *Session) Version() uint64 { return s.session.Root().Version }

// Published returns the version's time, to the second.
func (s *Session) Published() time.Time { return time.Unix(s.session.Root().Stamp, 0) }

// Close ends the session, and every view of it.
func (s *Session) Close() error { return s.session.Close() }

// WithContext returns a view of the session whose reads ctx bounds instead.
func (s *Session) WithContext(ctx context.Context) *Session { return &Session{ctx, s.session, s.raw} }

// Raw returns a view of the session that also takes names that are not UTF-8,
// which io/fs forbids.
func (s *Session) Raw() *Session { return &Session{s.ctx, s.session, true} }

// path turns an io/fs name into a path in the tree.
func (s *Session) path(name string) (string, error) {
	switch {
	case name == ".":
		return "", nil
	case manifest.CheckPath(name) == nil && (s.raw || fs.ValidPath(name)):
		return name, nil
	case fs.ValidPath(name): // too long for any tree, or with a NUL
		return "", ErrNotFound
	}
	return "", fs.ErrInvalid
}

// find returns what name leads to, under the name given.
// With no resolver, a symlink at the end is not followed.
func (s *Session) find(op, name string, resolve func(context.Context, string) (manifest.Item, error)) (item manifest.Item, err error) {
	path, err := s.path(name)
	if err != nil {
		return manifest.Item{Path: name}, pathError(op, name, err)
	}
	if resolve != nil && path != "" {
		item, err = resolve(s.ctx, path)
	} else {
		item.Entry, err = s.session.Lstat(s.ctx, path)
	}
	item.Path = name
	return item, pathError(op, name, err)
}

func pathError(op, name string, err error) error {
	if _, absent := errors.AsType[*manifest.NoPathError](err); absent {
		err = ErrNotFound // the path would be said twice
	}
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: op, Path: name, Err: err}
}

// Open implements [fs.FS].
func (s *Session) Open(name string) (fs.File, error) {
	item, err := s.find("open", name, s.session.ResolveToRead)
	if err != nil {
		return nil, err
	}
	if item.Kind == manifest.Dir {
		path, _ := s.path(name)
		return &directory{item: item, entries: s.session.List(s.ctx, manifest.Item{Path: path, Entry: item.Entry})}, nil
	}
	return newFile(item, s.session.Open(s.ctx, item)), nil
}

// ReadFile implements [fs.ReadFileFS].
func (s *Session) ReadFile(name string) ([]byte, error) {
	item, err := s.find("open", name, s.session.ResolveToRead)
	if err != nil {
		return nil, err
	}
	if item.Kind == manifest.Dir {
		return nil, pathError("read", name, errIsDir)
	}
	file := s.session.Open(s.ctx, item)
	defer file.Close()
	content := bytes.NewBuffer(make([]byte, 0, item.Size))
	if _, err := file.CopyTo(content, 0); err != nil {
		return nil, pathError("read", name, err)
	}
	return content.Bytes(), nil
}

// ReadDir implements [fs.ReadDirFS]. To read a huge directory in parts, open it.
func (s *Session) ReadDir(name string) ([]fs.DirEntry, error) {
	f, err := s.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if dir, ok := f.(*directory); ok {
		return dir.ReadDir(-1)
	}
	return nil, pathError("readdir", name, errNotDir)
}

// Stat implements [fs.StatFS]. The result is an [Info].
func (s *Session) Stat(name string) (fs.FileInfo, error) {
	return info(s.find("stat", name, s.session.Resolve))
}

// Lstat implements [fs.ReadLinkFS]. The result is an [Info].
func (s *Session) Lstat(name string) (fs.FileInfo, error) { return info(s.find("lstat", name, nil)) }

func info(item manifest.Item, err error) (fs.FileInfo, error) {
	if err != nil {
		return nil, err
	}
	return Info{item}, nil
}

// ReadLink implements [fs.ReadLinkFS].
func (s *Session) ReadLink(name string) (string, error) {
	item, err := s.find("readlink", name, nil)
	if err != nil {
		return item.Target, err
	}
	if item.Kind != manifest.Symlink {
		return item.Target, pathError("readlink", name, fs.ErrInvalid)
	}
	return item.Target, nil
}

// Prefetch fetches many files together, in one or two exchanges, so that reading
// them afterwards needs none. It keeps about 24 MB; larger files are fetched
// when read. A name that isn't a file is no error until it is opened.
func (s *Session) Prefetch(names ...string) error {
	var paths []string
	for _, name := range names {
		if path, err := s.path(name); err == nil {
			paths = append(paths, path)
		}
	}
	return s.session.Prefetch(s.ctx, paths)
}

// Walk yields everything beneath a directory, parents first and siblings in
// byte order. Unlike [fs.WalkDir], it doesn't wait for each directory in turn.
func (s *Session) Walk(name string) iter.Seq2[Info, error] {
	return func(yield func(Info, error) bool) {
		path, err := s.path(name)
		if err != nil {
			yield(Info{}, pathError("walk", name, err))
			return
		}
		for item, err := range s.session.Walk(s.ctx, path) {
			if !yield(Info{item}, pathError("walk", name, err)) {
				return
			}
		}
	}
}

// Download copies files and whole directories into dir, under their own paths,
// with their times and executable bits. It follows no symlink beneath dir, and
// no partial file takes a final name, even after a power cut.
func (s *Session) Download(dir string, names ...string) error {
	paths, err := session.SortPaths(func(yield func(string, error) bool) {
		for _, name := range names {
			if path, err := s.path(name); !yield(path, pathError("download", name, err)) {
				return
			}
		}
	})
	if err != nil {
		return err
	}
	defer paths.Close()
	return s.session.Download(s.ctx, dir, s.session.Select(s.ctx, paths), download.Hooks{Sync: true})
}
