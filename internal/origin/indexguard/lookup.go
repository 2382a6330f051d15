package indexguard

import (
	"context"
	"errors"
	"path"
	"strings"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
)

// A finder looks paths up in one tree, and remembers some of their folders. It is not safe for concurrent use.
type finder struct {
	view
	ctx     context.Context
	folders map[string]manifest.Item
	bytes   int
}

const (
	finderBytes = 512 << 10
	folderBytes = 200
)

func (v view) finder(ctx context.Context) *finder {
	return &finder{view: v, ctx: ctx, folders: map[string]manifest.Item{}}
}

// find returns what a reader gets at a clean path. That is nothing if it has been taken down.
func (f *finder) find(name string) (manifest.Item, error) {
	found, err := f.follow(name)
	if found.Kind == manifest.File && f.Withdrawn(found.Entry) {
		return manifest.Item{}, err
	}
	return found, err
}

// follow returns what a clean path leads to, with its real path, or else an absent entry. The top folder is "" or ".".
func (f *finder) follow(name string) (manifest.Item, error) {
	if len(name) > manifest.MaxPath {
		return manifest.Item{}, nil
	}
	if name == "" || name == "." {
		return manifest.Item{Entry: manifest.Entry{Kind: manifest.Dir, Tree: f.root}}, nil
	}
	dir, _ := manifest.Split(name)
	folder, err := f.folder(dir)
	if err != nil {
		return manifest.Item{}, err
	}
	return f.child(folder, name)
}

func (f *finder) child(folder manifest.Item, name string) (found manifest.Item, err error) {
	if folder.Kind != manifest.Dir {
		return manifest.Item{}, nil
	}
	dir, last := manifest.Split(name)
	switch found.Entry, err = f.tree().Child(f.ctx, folder.Entry, last); {
	case found.Kind == manifest.Symlink:
		return resolve(f.ctx, f.tree(), name)
	case found.Kind == manifest.Absent:
	case dir == folder.Path:
		found.Path = name
	default:
		found.Path = manifest.Join(folder.Path, last)
	}
	return found, err
}

// folder walks from the top, and stops at the first step that is no folder.
func (f *finder) folder(dir string) (here manifest.Item, err error) {
	if known, found := f.folders[dir]; found {
		return known, nil
	}
	here, _ = f.follow("")
	for end := 0; end < len(dir) && here.Kind == manifest.Dir; {
		step, _, _ := strings.Cut(dir[end+1:], "/")
		end += 1 + len(step)
		next, found := f.folders[dir[:end]]
		if !found {
			way := strings.Clone(dir[:end])
			if next, err = f.child(here, way); err != nil {
				return manifest.Item{}, err
			}
			if f.bytes += folderBytes + len(way) + len(next.Path); f.bytes > finderBytes {
				f.bytes = 0
				clear(f.folders)
			}
			next.Name = ""
			f.folders[way] = next
		}
		here = next
	}
	return here, nil
}

// resolve returns what a path leads to, with its real path and its own stamp, or else an absent entry.
func resolve(ctx context.Context, tree manifest.Tree, path string) (manifest.Item, error) {
	realPath, _, err := tree.Resolve(ctx, path)
	if _, nowhere := errors.AsType[*manifest.NoPathError](err); nowhere {
		return manifest.Item{}, nil
	} else if err != nil {
		return manifest.Item{}, err
	}
	entry, err := tree.Find(ctx, realPath)
	return manifest.Item{Path: realPath, Entry: entry}, err
}

// markAt returns the mark that a reader finds at a path, or nil.
func (f *finder) markAt(name string) (*mark, error) {
	folder, err := f.folder(manifest.Parent(name))
	if folder.Kind != manifest.Dir {
		return nil, err
	}
	return f.mark(manifest.Join(folder.Path, path.Base(name))), nil
}

// formsOf returns the forms that this tree has of an index, which may be another tree's. That of the same name is first.
func (f *finder) formsOf(i *index) (forms []*index, _ error) {
	if folder, err := f.folder(manifest.Parent(i.entry)); folder.Kind != manifest.Dir {
		return nil, err
	}
	for _, name := range indexfile.Forms(i.entry) {
		m, _ := f.markAt(name) // whose folder is known
		if m == nil || (m.end != nil && f.isWithdrawn(f.ctx, m.end)) {
			continue
		}
		for _, form := range m.indexes {
			if (form.format == indexfile.Repomd) != (i.format == indexfile.Repomd) {
				continue
			}
			if forms = append(forms, form); name == i.entry && form.format == i.format && form.Bases[0] == i.Bases[0] && path.Ext(form.At) == path.Ext(i.At) {
				forms[0], forms[len(forms)-1] = form, forms[0]
			}
		}
	}
	return forms, nil
}
