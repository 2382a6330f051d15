package client

import (
	"errors"
	"io/fs"
)

// Glob implements [fs.GlobFS]. It fails if a folder can't be read, where
// [fs.Glob] alone would report no matches.
func (s *Session) Glob(pattern string) ([]string, error) {
	tree := &globbed{session: s}
	matches, err := fs.Glob(tree, pattern)
	if err := errors.Join(err, tree.err); err != nil {
		return nil, err
	}
	return matches, nil
}

// globbed keeps the first error that [fs.Glob] would drop, and fails from then on.
type globbed struct {
	session *Session
	err     error
}

func (g *globbed) Open(name string) (fs.File, error)     { return watch(g, name, g.session.Open) }
func (g *globbed) Stat(name string) (fs.FileInfo, error) { return watch(g, name, g.session.Stat) }
func (g *globbed) ReadDir(name string) ([]fs.DirEntry, error) {
	return watch(g, name, g.session.ReadDir)
}

func watch[T any](g *globbed, name string, read func(string) (T, error)) (result T, err error) {
	if g.err != nil {
		return result, g.err
	}
	result, err = read(name)
	noMatch := errors.Is(err, ErrNotFound) || errors.Is(err, errNotDir) || errors.Is(err, fs.ErrInvalid)
	if !noMatch {
		g.err = err
	}
	return result, err
}
