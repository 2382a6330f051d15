package session

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/wire"
)

// pathsAtOnce is how many paths are located together. Their nodes must fit in recent.
const pathsAtOnce = 2048

// Resolve returns the entry at path, following symlinks, and its real path.
func (s *Session) Resolve(ctx context.Context, path string) (manifest.Item, error) {
	if err := s.locate(ctx, []string{path}); err != nil {
		return manifest.Item{}, err
	}
	resolved, entry, err := s.Tree().Resolve(ctx, path)
	return manifest.Item{Path: resolved, Entry: entry}, err
}

// Lstat is Resolve that doesn't follow a symlink at the end of a clean path.
func (s *Session) Lstat(ctx context.Context, path string) (manifest.Entry, error) {
	if err := s.locate(ctx, []string{path}); err != nil {
		return manifest.Entry{}, err
	}
	return s.lstat(ctx, path)
}

func (s *Session) lstat(ctx context.Context, path string) (manifest.Entry, error) {
	if path == "" {
		return manifest.Entry{Kind: manifest.Dir, Tree: s.root.Tree, Size: s.root.Size, Count: s.root.Count, Stamp: s.root.Stamp}, nil
	}
	dir, name := splitPath(path)
	var entry manifest.Entry
	_, parent, err := s.Tree().Resolve(ctx, dir)
	if err == nil {
		entry, err = s.Tree().Child(ctx, parent, name)
	}
	if _, absent := errors.AsType[*manifest.NoPathError](err); absent || err == nil && entry.Kind == manifest.Absent {
		err = &manifest.NoPathError{Path: path, Reason: "no such file or directory"}
	}
	return entry, err
}

// Prefetch brings the named files into memory, as far as they fit, in two round
// trips. Paths that are absent or are not files are ignored.
func (s *Session) Prefetch(ctx context.Context, paths []string) error {
	var files []manifest.Entry
	room := uint64(recentBytes / 2)
	for batch := range slices.Chunk(paths, pathsAtOnce) {
		if err := s.locate(ctx, batch); err != nil {
			return err
		}
		for _, path := range batch {
			if _, e, _ := s.Tree().Resolve(ctx, path); e.Kind == manifest.File && e.Size <= room {
				files, room = append(files, e), room-e.Size
			}
		}
	}
	return s.PrefetchEntries(ctx, files)
}

// PrefetchEntries brings files that the caller has looked up into memory.
func (s *Session) PrefetchEntries(ctx context.Context, files []manifest.Entry) error {
	spans := make([]span, len(files))
	for i, file := range files {
		spans[i] = span{file, 0, file.Size}
	}
	if err := s.loadLists(ctx, spans); err != nil {
		return err
	}
	var all []piece
	for _, span := range spans {
		pieces, err := s.pieces(ctx, span)
		if err != nil {
			return err
		}
		all = append(all, slices.DeleteFunc(pieces, s.onDisk)...)
	}
	return s.fetchPieces(ctx, all, func(_ int, o object.Object) error {
		s.recent.add(o)
		return nil
	})
}

// locate brings to hand the nodes on the way to each path. A server that holds
// the version sends them all in one round trip. What it leaves out is fetched
// by hash, a round trip for each level.
func (s *Session) locate(ctx context.Context, paths []string) error {
	if err := s.hold.touch(ctx); err != nil {
		return err
	}
	paths, _ = s.unresolved(ctx, paths)
	if len(paths) == 0 {
		return nil
	}
	s.lookup(ctx, paths)
	// Not fetching a node twice ends the loop even if memory can't hold them all.
	fetched := map[object.ID]bool{}
	for {
		var next []object.ID
		paths, next = s.unresolved(ctx, paths)
		if next = slices.DeleteFunc(next, func(id object.ID) bool { return fetched[id] }); len(next) == 0 {
			return nil
		}
		for _, id := range next {
			fetched[id] = true
		}
		if err := s.Keep(ctx, next); err != nil {
			return err
		}
	}
}

// unresolved returns the paths that need a node not at hand, and those nodes.
func (s *Session) unresolved(ctx context.Context, paths []string) (left []string, next []object.ID) {
	tree := manifest.Tree{Nodes: s.atHand, Root: s.root.Tree}
	for _, path := range paths {
		_, _, err := tree.Resolve(ctx, path)
		if id, ok := errors.AsType[notAtHand](err); ok {
			left, next = append(left, path), append(next, object.ID(id))
		}
	}
	return left, next
}

// lookup is only a shortcut, so its failure is no error.
func (s *Session) lookup(ctx context.Context, paths []string) {
	request := wire.Lookup{Version: s.root.Version, Tree: s.root.Tree, Paths: paths}
	if s.recent.has(s.root.Tree) {
		request.Have = append(request.Have, s.root.Tree)
	}
	for _, path := range paths {
		request.Have = append(request.Have, s.cachedList(path)...)
	}
	const attempts = 2
	var servers []server
	if !s.holderFailed.Load() {
		servers = append(servers, s.holder)
	}
	for _, source := range s.reader.pool.Sources() {
		if len(servers) < attempts && (len(servers) == 0 || source.String() != servers[0].String()) {
			servers = append(servers, source.(server))
		}
	}
	_, _, _ = first(ctx, growing(servers, 1), func(ctx context.Context, c server) (struct{}, error) {
		err := c.Lookup(ctx, request, func(record object.Record) error {
			o, err := record.Verify()
			if err == nil {
				s.recent.add(o)
			}
			return err
		})
		// Being asked second and outrun by the first is no fault.
		if err != nil && (c == servers[0] || ctx.Err() == nil) {
			s.holderFailed.Store(true)
			s.reader.pool.Bench(c, err)
		}
		return struct{}{}, err
	})
}
