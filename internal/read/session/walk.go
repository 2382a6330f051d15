package session

import (
	"context"
	"errors"
	"iter"
	"os"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/spill"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/silence"
)

// withPrefetch runs a traversal with a prefetcher that starts from the pending nodes.
func withPrefetch[T any](ctx context.Context, s *Session, recursive bool, pending []pendingNode, traverse func(manifest.Loader) iter.Seq2[T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancel(s.reader.timed(ctx))
		defer cancel()
		silence.Of(ctx).Pause() // except while the traversal waits for a node
		defer silence.Of(ctx).Resume()
		traverse(s.startPrefetcher(ctx, recursive, append([]pendingNode(nil), pending...)...))(yield)
	}
}

// List yields a directory's entries in name order. A caller that lists one after
// another in tree order gets them fetched ahead.
func (s *Session) List(ctx context.Context, dir manifest.Item) iter.Seq2[manifest.Entry, error] {
	return func(yield func(manifest.Entry, error) bool) {
		ctx := s.reader.timed(ctx)
		s.prefetchListings(ctx, dir)
		withPrefetch(ctx, s, false, []pendingNode{topNode(dir, false)}, func(nodes manifest.Loader) iter.Seq2[manifest.Entry, error] {
			return manifest.Tree{Nodes: nodes}.List(ctx, dir.Entry, "")
		})(yield)
	}
}

// DiffTrees yields, in tree order, the changes between any two directory nodes.
func (s *Session) DiffTrees(ctx context.Context, from, to object.ID) iter.Seq2[manifest.Change, error] {
	return withPrefetch(ctx, s, true, bothTops(from, to), func(nodes manifest.Loader) iter.Seq2[manifest.Change, error] {
		return manifest.Diff(ctx, nodes, from, to)
	})
}

// DiffStamps is DiffTrees with the further changes of [manifest.DiffStamps].
func (s *Session) DiffStamps(ctx context.Context, from, to object.ID) iter.Seq2[manifest.Change, error] {
	return withPrefetch(ctx, s, true, bothTops(from, to), func(nodes manifest.Loader) iter.Seq2[manifest.Change, error] {
		return manifest.DiffStamps(ctx, nodes, from, to)
	})
}

func bothTops(from, to object.ID) []pendingNode {
	return []pendingNode{{id: from, height: topHeight, older: true}, {id: to, height: topHeight}}
}

// Walk yields everything beneath path, in tree order. Symlinks in path are
// followed, and those beneath it are not.
func (s *Session) Walk(ctx context.Context, path string) iter.Seq2[manifest.Item, error] {
	return func(yield func(manifest.Item, error) bool) {
		dir, err := s.ResolveToRead(ctx, path)
		if err != nil {
			yield(manifest.Item{}, err)
			return
		}
		dir.Path = path
		s.expand(ctx, []manifest.Item{dir}, false)(yield)
	}
}

// expand yields what lies beneath items that are in tree order, each after its
// item if the items themselves are wanted.
func (s *Session) expand(ctx context.Context, items []manifest.Item, themselves bool) iter.Seq2[manifest.Item, error] {
	var pending []pendingNode
	for _, item := range items {
		if item.Kind == manifest.Dir {
			pending = append(pending, topNode(item, false))
		}
	}
	return withPrefetch(ctx, s, true, pending, func(nodes manifest.Loader) iter.Seq2[manifest.Item, error] {
		return func(yield func(manifest.Item, error) bool) {
			for _, top := range items {
				if themselves && top.Path != "" && !yield(top, nil) {
					return
				}
				if top.Kind != manifest.Dir {
					continue
				}
				for item, err := range (manifest.Tree{Nodes: nodes, Root: top.Tree}).Walk(ctx, "") {
					item.Path = manifest.Join(top.Path, item.Path)
					if !yield(item, err) || err != nil {
						return
					}
				}
			}
		}
	})
}

// Select yields the entries at some paths and everything beneath them, once each
// and in tree order. A symlink that a path ends in is not followed.
func (s *Session) Select(ctx context.Context, paths *Paths) iter.Seq2[manifest.Item, error] {
	return func(yield func(manifest.Item, error) bool) {
		var outer *manifest.Item
		for batch, err := range paths.batches {
			var items []manifest.Item
			if err == nil {
				items, outer, err = s.outermost(ctx, batch, outer)
			}
			if err != nil {
				yield(manifest.Item{}, err)
				return
			}
			for item, err := range s.expand(ctx, items, true) {
				if !yield(item, err) || err != nil {
					return
				}
			}
		}
	}
}

// outermost looks up sorted paths, and drops those within an earlier one. outer
// is the last item kept.
func (s *Session) outermost(ctx context.Context, paths []string, outer *manifest.Item) (items []manifest.Item, last *manifest.Item, err error) {
	if err := s.locate(ctx, paths, wire.Content); err != nil {
		return nil, nil, err
	}
	for _, path := range paths {
		entry, err := s.lstat(ctx, path)
		switch {
		case err != nil:
			return nil, nil, err
		case outer == nil || !manifest.Within(path, outer.Path):
			outer = &manifest.Item{Path: path, Entry: entry}
			items = append(items, *outer)
		case path == outer.Path:
		case outer.Kind == manifest.Symlink:
			return nil, nil, fail.As(fail.ErrUsage, "%q is a symlink, so it can't be a folder for %q too", outer.Path, path)
		default:
			if err := s.checkInside(ctx, *outer, path); err != nil {
				return nil, nil, err
			}
		}
	}
	return items, outer, nil
}

// checkInside refuses a path that is spelled within a folder, but that a copy of the folder would lack.
func (s *Session) checkInside(ctx context.Context, folder manifest.Item, path string) error {
	parent, _ := manifest.Split(path)
	_, _, err := manifest.Tree{Nodes: s, Root: folder.Tree}.Resolve(ctx, parent[len(folder.Path):])
	if _, outside := errors.AsType[*manifest.NoPathError](err); outside {
		return fail.As(fail.ErrUsage, "%q goes through a symlink that leads out of %q, which is copied too: name the path that it leads to", path, folder.Path)
	}
	return err
}

// Paths is any number of clean paths, sorted in bounded memory. It can be selected once.
type Paths struct {
	// First are the first few that were given, for Pin or At to expect.
	First  []string
	sorter *spill.Sorter
}

// SortPaths reads all the paths.
func SortPaths(paths iter.Seq2[string, error]) (*Paths, error) {
	p := &Paths{sorter: spill.New(os.TempDir())}
	for path, err := range paths {
		if err == nil {
			err = p.sorter.Add([]byte(strings.ReplaceAll(path, "/", "\x00")), nil)
		}
		if err != nil {
			p.Close()
			return nil, err
		}
		if len(p.First) < maxExpected {
			p.First = append(p.First, path)
		}
	}
	return p, nil
}

// Close frees what the paths take on disk.
func (p *Paths) Close() { p.sorter.Close() }

// batches yields the paths in tree order, pathsAtOnce at a time.
func (p *Paths) batches(yield func([]string, error) bool) {
	var batch []string
	for pair, err := range p.sorter.All() {
		if err != nil {
			yield(nil, err)
			return
		}
		batch = append(batch, strings.ReplaceAll(string(pair.Key), "\x00", "/"))
		if len(batch) == pathsAtOnce {
			if !yield(batch, nil) {
				return
			}
			batch = nil
		}
	}
	yield(batch, nil)
}
