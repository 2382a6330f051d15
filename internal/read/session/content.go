package session

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/wire"
	"github.com/harborline/slipway/internal/read/session/diskcache"
	"github.com/harborline/slipway/internal/transfer/fetch"
)

const (
	// batchBytes is how much content is handed to the pool at a time, where more is
	// to follow. The pool cuts it into requests.
	batchBytes = 4 << 20
	// A file larger than maxCachedFile bypasses the disk cache, and a session
	// adds at most cacheAllowance, so that no download flushes the index out.
	maxCachedFile  = diskcache.Capacity / 4
	cacheAllowance = diskcache.Capacity / 3
)

// span is the chunks of a file that hold a byte in [from, to).
type span struct {
	file     manifest.Entry
	from, to uint64
}

// piece is a chunk to be read.
type piece struct {
	manifest.Chunk
	cacheable bool
	// Set by plan:
	index  int            // among the caller's pieces
	cached diskcache.Slot // where the disk cache has it
}

// cacheable reports whether a file goes through the disk cache. Only a file of
// several chunks can come back changed in part.
func cacheable(file manifest.Entry) bool { return !file.Tree.IsZero() && file.Size <= maxCachedFile }

// save adds an object to the disk cache, while the session's allowance lasts.
func (s *Session) save(o object.Object) {
	if s.cached.Add(int64(o.Size)) <= cacheAllowance {
		s.reader.cache.Put(o.ID, o.Plain)
	}
}

// pieces lists a span's chunks. After loadLists it needs no server.
func (s *Session) pieces(ctx context.Context, sp span) ([]piece, error) {
	const textChunk = 16 << 10
	pieces := make([]piece, 0, 1+(min(sp.to, sp.file.Size)-min(sp.from, sp.file.Size))/textChunk)
	for chunk, err := range manifest.Chunks(ctx, s, sp.file, sp.from) {
		if err != nil {
			return nil, err
		}
		pieces = append(pieces, piece{Chunk: chunk, cacheable: cacheable(sp.file)})
		if chunk.Offset+chunk.Size >= sp.to {
			break
		}
	}
	return pieces, nil
}

// loadLists brings to hand the chunk-list nodes over all the spans, in at most
// one round trip for each level.
func (s *Session) loadLists(ctx context.Context, spans []span) error {
	type part struct {
		id     object.ID
		offset uint64
		of     *span
	}
	var level []part
	for i, sp := range spans {
		if !sp.file.Tree.IsZero() {
			level = append(level, part{sp.file.Tree, 0, &spans[i]})
		}
	}
	for len(level) > 0 {
		ids := make([]object.ID, len(level))
		for i, p := range level {
			ids[i] = p.id
		}
		if err := s.loadNodes(ctx, ids); err != nil {
			return err
		}
		var below []part
		for _, p := range level {
			node, err := s.Load(ctx, p.id)
			if err != nil {
				return err
			}
			for ref := range node.Refs() {
				if ref.Node && node.ChunkList && p.offset < p.of.to && p.offset+ref.Size > p.of.from {
					below = append(below, part{ref.ID, p.offset, p.of})
				}
				p.offset += ref.Size
			}
		}
		level = below
	}
	return nil
}

// listKey names the record of which chunk-list nodes a path last had.
func listKey(path string) object.ID { return object.Sum([]byte("chunk list of " + path)) }

// saveList puts a file's chunk list in the disk cache, so that the next lookup
// of its path brings only the nodes that changed.
func (s *Session) saveList(ctx context.Context, file manifest.Item) {
	const worthwhile = 1 << 20
	if !cacheable(file.Entry) || file.Size < worthwhile || file.Path == "" {
		return
	}
	var saved []byte
	for queue := []object.ID{file.Tree}; len(queue) > 0; queue = queue[1:] {
		o, have := s.recent.get(queue[0])
		node, err := s.atHand.Load(ctx, queue[0])
		if !have || err != nil {
			return
		}
		if s.reader.cache.Get(o.ID) == nil {
			s.save(o)
		}
		saved = append(saved, o.ID[:]...)
		for ref := range node.Refs() {
			if ref.Node {
				queue = append(queue, ref.ID)
			}
		}
	}
	if key := listKey(file.Path); !bytes.Equal(s.reader.cache.Get(key), saved) {
		s.reader.cache.Put(key, saved)
	}
}

// cachedList returns the nodes that saveList stored for path.
func (r *Reader) cachedList(path string) []object.ID {
	ids, _ := wire.ParseIDs(r.cache.Get(listKey(path)))
	return ids
}

// A run is a series of neighbouring pieces that are in the disk cache, and fit in one object.Buffer.
type run []piece

// plan sorts pieces into those to be fetched and runs.
func (s *Session) plan(pieces []piece) (remote []piece, runs []run) {
	s.findCached(pieces)
	start := 0
	room := uint64(0)
	for i := range pieces {
		p := &pieces[i]
		p.index = i
		if uint64(p.cached.Length) != p.Size {
			remote = append(remote, *p)
			room = 0
			continue
		}
		if p.Size > room {
			runs = append(runs, nil)
			start = i
			room = object.MaxSize
		}
		runs[len(runs)-1] = pieces[start : i+1]
		room -= p.Size
	}
	return remote, runs
}

// findCached looks pieces up in the disk cache. Each costs a system call, and no
// byte is read until all are done, so a long list is shared among cores.
func (s *Session) findCached(pieces []piece) {
	const share = 512
	cache := s.reader.cache
	cursor := sync.OnceValue(cache.Cursor)
	find := func(pieces []piece) {
		for i, p := range pieces {
			if p.cacheable {
				pieces[i].cached = cache.Find(p.ID, cursor())
			}
		}
	}
	var others sync.WaitGroup
	own := min(len(pieces), share)
	for part := range slices.Chunk(pieces[own:], share) {
		others.Go(func() { find(part) })
	}
	find(pieces[:own])
	others.Wait()
}

// readRun fills buffer with a run's verified bytes, end to end. It fetches what
// the disk cache has lost.
func (s *Session) readRun(ctx context.Context, r run, buffer []byte) error {
	var lost []piece
	start := 0
	for _, p := range r {
		content := buffer[start:][:p.Size]
		s.reader.cache.Read(p.ID, p.cached, content)
		if object.Sum(content) != p.ID {
			p.index = start
			lost = append(lost, p)
		}
		start += len(content)
	}
	return s.fetchPieces(ctx, lost, func(start int, o object.Object) error {
		copy(buffer[start:], o.Plain)
		return nil
	})
}

// fetchPieces calls each for every piece, by its index, with its object from memory
// or a server.
func (s *Session) fetchPieces(ctx context.Context, pieces []piece, each func(int, object.Object) error) error {
	if len(pieces) == 0 {
		return nil
	}
	uses := make(map[object.ID][]piece, len(pieces))
	var items []fetch.Item
	for _, p := range pieces {
		uses[p.ID] = append(uses[p.ID], p)
		if len(uses[p.ID]) == 1 {
			items = append(items, fetch.Item{ID: p.ID, Size: int(p.Size)})
		}
	}
	deliver := func(o object.Object) (err error) {
		if uses[o.ID][0].cacheable {
			s.save(o)
		}
		for _, p := range uses[o.ID] {
			if uint64(o.Size) != p.Size {
				return fail.As(fail.ErrCorrupt, "malformed manifest: chunk %s holds %d bytes, not %d", o.ID, o.Size, p.Size)
			}
			err = errors.Join(err, each(p.index, o))
		}
		return err
	}
	return s.fetch(ctx, items, deliver)
}
