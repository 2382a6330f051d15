package session

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/hedge"
	"github.com/harborline/slipway/internal/read/session/serverset"
	"github.com/harborline/slipway/internal/read/session/silence"
)

const (
	// pathsAtOnce is how many paths are located together. Their nodes must fit in recent.
	pathsAtOnce = 2048
	// maxExpected is how many of the paths given to Pin or At are asked for early.
	maxExpected = 256
)

// Resolve returns the entry at path, following symlinks, and its real path.
func (s *Session) Resolve(ctx context.Context, path string) (manifest.Item, error) {
	return s.resolve(ctx, path, wire.Entries)
}

// ResolveToRead is Resolve for a path that is about to be read or listed. The
// same exchange brings a small file, a chunk list or a folder's top node.
func (s *Session) ResolveToRead(ctx context.Context, path string) (manifest.Item, error) {
	return s.resolve(ctx, path, wire.Content)
}

func (s *Session) resolve(ctx context.Context, path string, depth wire.Depth) (manifest.Item, error) {
	if err := s.locate(ctx, []string{path}, depth); err != nil {
		return manifest.Item{}, err
	}
	resolved, entry, err := s.Tree().Resolve(ctx, path)
	return manifest.Item{Path: resolved, Entry: entry}, err
}

// Locate fetches, in one exchange, all that Resolve will need for some paths.
func (s *Session) Locate(ctx context.Context, paths []string) error {
	return s.locate(ctx, paths, wire.Entries)
}

// Lstat is Resolve that doesn't follow a symlink at the end of a clean path.
func (s *Session) Lstat(ctx context.Context, path string) (manifest.Entry, error) {
	if err := s.locate(ctx, []string{path}, wire.Entries); err != nil {
		return manifest.Entry{}, err
	}
	return s.lstat(ctx, path)
}

// Top returns the entry of the version's root folder. Like any read, it keeps the version from expiring.
func (s *Session) Top(ctx context.Context) (manifest.Entry, error) {
	return manifest.Entry{Kind: manifest.Dir, Tree: s.root.Tree, Size: s.root.Size, Count: s.root.Count, Stamp: s.root.Stamp}, s.hold.touch(ctx)
}

func (s *Session) lstat(ctx context.Context, path string) (manifest.Entry, error) {
	if path == "" {
		return s.Top(ctx)
	}
	dir, name := manifest.Split(path)
	var entry manifest.Entry
	_, parent, err := s.Tree().Resolve(ctx, dir)
	if err == nil {
		entry, err = s.Tree().Child(ctx, parent, name)
	}
	if _, absent := errors.AsType[*manifest.NoPathError](err); absent || (err == nil && entry.Kind == manifest.Absent) {
		err = &manifest.NoPathError{Path: path, Reason: "no such file or directory"}
	}
	return entry, err
}

// Prefetch brings the named files into memory, as far as they fit, in one or two
// exchanges. Paths that are absent or are not files are ignored.
func (s *Session) Prefetch(ctx context.Context, paths []string) error {
	ctx = s.reader.timed(ctx)
	var files []manifest.Entry
	room := uint64(recentBytes / 2)
	for batch := range slices.Chunk(paths, pathsAtOnce) {
		if err := s.locate(ctx, batch, wire.Content); err != nil {
			return err
		}
		for _, path := range batch {
			if _, e, _ := s.Tree().Resolve(ctx, path); e.Kind == manifest.File && e.Size <= room {
				files = append(files, e)
				room -= e.Size
			}
		}
	}
	return s.PrefetchEntries(ctx, files)
}

// PrefetchEntries brings files that the caller has looked up into memory. Those that
// an order names are left for their reads to explain.
func (s *Session) PrefetchEntries(ctx context.Context, files []manifest.Entry) error {
	ctx = s.reader.timed(ctx)
	orders, err := s.takedowns(ctx)
	if err != nil {
		return err
	}
	spans := make([]span, 0, len(files))
	for _, file := range files {
		if _, named := orders.Latest(file.Sum); !named {
			spans = append(spans, span{file, 0, file.Size})
		}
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
		all = append(all, pieces...)
	}
	remote, _ := s.plan(all)
	return s.fetchPieces(ctx, remote, func(_ int, o object.Object) error {
		s.recent.add(o)
		return nil
	})
}

// locate brings to hand the nodes on the way to each path. A server that holds
// the version sends them all in one exchange. What it leaves out is fetched by
// hash, a round trip for each level.
func (s *Session) locate(ctx context.Context, paths []string, depth wire.Depth) error {
	ctx = s.reader.timed(ctx)
	if err := s.hold.touch(ctx); err != nil {
		return err
	}
	if early := s.early.Swap(nil); early != nil {
		// Any other failure may be for its many connections, or for Pin's context.
		if err := s.await(ctx, early); errors.Is(err, hedge.ErrSilent) {
			s.backOff(early.server, err)
		}
	}
	if s.staged == nil {
		s.lookupBehind(ctx, paths, depth)
		paths = s.lookup(ctx, paths, depth)
	}
	// Not fetching a node twice ends the loop even if memory can't hold them all.
	fetched := map[object.ID]bool{}
	for {
		t := s.trace(ctx, s.root.Tree, paths)
		next := slices.DeleteFunc(t.lacking, func(id object.ID) bool { return fetched[id] })
		if len(next) == 0 {
			return nil
		}
		paths = t.stuck
		for _, id := range next {
			fetched[id] = true
		}
		if err := s.loadNodes(ctx, next); err != nil {
			return err
		}
	}
}

// SaveTop puts the node of the version's top folder in the disk cache, for the
// commands that will read this version later. Every publish changes that node, so a
// mirror that skipped the version lacks it, even if it has all that lies below.
// This is only a precaution, so it doesn't fail or take long.
func (s *Session) SaveTop(ctx context.Context) {
	if s.root.Tree.IsZero() || s.reader.cache.Get(s.root.Tree) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(s.reader.timed(ctx), s.patience)
	defer cancel()
	_ = s.locate(ctx, nil, wire.Content) // waits for any early lookup, which may bring it
	if !s.recent.has(s.root.Tree) {
		top := wire.Lookup{Version: s.root.Version, Tree: s.root.Tree, Depth: wire.Content, Paths: []string{""}}
		_ = s.await(ctx, s.reader.startLookup(ctx, s.holder, s.memory, top, 1))
	}
	if o, ok := s.recent.get(s.root.Tree); ok {
		s.save(o)
	}
}

// loadNodes brings nodes into memory, from the disk cache or else by hash.
func (s *Session) loadNodes(ctx context.Context, ids []object.ID) error {
	var remote []object.ID
	for _, id := range ids {
		if s.recent.has(id) {
			continue
		}
		if o, ok := s.reader.cache.Object(id); ok {
			s.recent.add(o)
		} else {
			remote = append(remote, id)
		}
	}
	return s.keep(ctx, remote)
}

// lookupBehind takes what it can from a mirror that lacks the version, which spares the origin's link.
func (s *Session) lookupBehind(ctx context.Context, paths []string, depth wire.Depth) {
	mirror := s.behind.Load()
	if mirror == nil {
		return
	}
	paths = s.trace(ctx, s.root.Tree, paths).stuck
	l := wire.Lookup{Version: s.root.Version, Tree: s.root.Tree, Depth: depth, Paths: paths}
	call := s.reader.startLookup(ctx, mirror, s.memory, l, connsFor(len(paths)*pathBytes, maxConns))
	if err := s.await(ctx, call); err != nil && ctx.Err() == nil {
		s.behind.Store(nil)
	}
}

// lookup asks the holder for the paths that need it, and failing that one more
// server. It is only a shortcut, and returns the paths that may still lack a node.
func (s *Session) lookup(ctx context.Context, paths []string, depth wire.Depth) []string {
	const attempts = 2
	var failed *wire.Client
	for range attempts {
		paths = s.trace(ctx, s.root.Tree, paths).stuck
		if len(paths) == 0 {
			break
		}
		sources := s.reader.pool.Sources()
		c := s.holder
		if s.holderFailed.Load() {
			c = sources[0].(*wire.Client)
		}
		if serverset.Same(c, failed) {
			break
		}
		l := wire.Lookup{Version: s.root.Version, Tree: s.root.Tree, Depth: depth, Paths: paths}
		open := int(s.conns.Load())
		if !serverset.Same(c, sources[0].(*wire.Client)) && depth == wire.Content {
			l.Depth = wire.Lists
			open = 1 // content is for the first source to give
		}
		if len(paths) >= manyPaths {
			open = maxConns
		}
		err := s.await(ctx, s.reader.startLookup(ctx, c, s.memory, l, connsFor(len(paths)*pathBytes, open)))
		if err == nil || ctx.Err() != nil || errors.Is(err, wire.ErrGetOnly) {
			break
		}
		s.backOff(c, err)
		failed = c
	}
	return paths
}

// await waits for a lookup, and notes the connections that it leaves open.
func (s *Session) await(ctx context.Context, q *lookupCall) error {
	ctx, done := silence.Of(ctx).Wait(ctx)
	defer done()
	err := q.await(ctx, s.patience)
	if err != nil {
		return err
	}
	if serverset.Same(q.server, s.reader.pool.Sources()[0].(*wire.Client)) {
		s.conns.Store(max(s.conns.Load(), int32(q.conns)))
	}
	return nil
}

func (s *Session) backOff(c *wire.Client, err error) {
	s.holderFailed.Store(true)
	s.conns.Store(0)
	s.reader.pool.BackOff(c, err)
}

// trail is how far some paths can be resolved without a server.
type trail struct {
	passed  []object.ID // the nodes at hand on their way
	stuck   []string    // the paths that need another
	lacking []object.ID // for each of those, the node that it needs next

	atHand manifest.Loader
	seen   map[object.ID]bool
}

func (m *memory) trace(ctx context.Context, tree object.ID, paths []string) *trail {
	t := &trail{atHand: m.atHand, seen: map[object.ID]bool{}}
	for _, path := range paths {
		_, _, err := manifest.Tree{Nodes: t, Root: tree}.Resolve(ctx, path)
		if id, ok := errors.AsType[notAtHand](err); ok {
			t.stuck = append(t.stuck, path)
			t.lacking = append(t.lacking, object.ID(id))
		}
	}
	return t
}

func (t *trail) Load(ctx context.Context, id object.ID) (*manifest.Node, error) {
	node, err := t.atHand.Load(ctx, id)
	if err != nil {
		return node, err
	}
	if !t.seen[id] {
		t.seen[id] = true
		t.passed = append(t.passed, id)
	}
	return node, nil
}
