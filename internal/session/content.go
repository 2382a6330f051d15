package session

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/fetch"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/wire"
)

const (
	// requestBytes is the most content in one request. One TCP connection has
	// about this much in flight, so a distant server needs several at once.
	requestBytes = 4 << 20
	// A file larger than maxCachedFile bypasses the disk cache, and a session
	// adds at most cacheAllowance, so that no download flushes the index out.
	maxCachedFile  = cacheCapacity / 4
	cacheAllowance = cacheCapacity / 3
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
}

// cacheable reports whether a file goes through the disk cache. Only a file of
// several chunks can come back changed in part.
func cacheable(file manifest.Entry) bool { return !file.Tree.IsZero() && file.Size <= maxCachedFile }

func (s *Session) onDisk(p piece) bool { return p.cacheable && s.reader.cache.has(p.ID) }

// save adds an object to the disk cache, while the session's allowance lasts.
func (s *Session) save(o object.Object) {
	if s.cached.Add(int64(o.Size)) <= cacheAllowance {
		s.reader.cache.put(o.ID, o.Plain)
	}
}

// pieces lists a span's chunks. After loadLists it needs no server.
func (s *Session) pieces(ctx context.Context, sp span) (pieces []piece, err error) {
	for chunk, err := range manifest.Chunks(ctx, s, sp.file, sp.from) {
		if err != nil {
			return nil, err
		}
		if pieces = append(pieces, piece{chunk, cacheable(sp.file)}); chunk.Offset+chunk.Size >= sp.to {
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
		var remote []object.ID
		for _, p := range level {
			if s.recent.has(p.id) {
				continue
			} else if o, ok := s.reader.cache.object(p.id); ok {
				s.recent.add(o)
			} else {
				remote = append(remote, p.id)
			}
		}
		if err := s.Keep(ctx, remote); err != nil {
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
	if !cacheable(file.Entry) || file.Size < worthwhile {
		return
	}
	var saved []byte
	for queue := []object.ID{file.Tree}; len(queue) > 0; queue = queue[1:] {
		o, have := s.recent.get(queue[0])
		node, err := s.atHand.Load(ctx, queue[0])
		if !have || err != nil {
			return
		}
		if s.reader.cache.get(o.ID) == nil {
			s.save(o)
		}
		saved = append(saved, o.ID[:]...)
		for ref := range node.Refs() {
			if ref.Node {
				queue = append(queue, ref.ID)
			}
		}
	}
	if key := listKey(file.Path); !bytes.Equal(s.reader.cache.get(key), saved) {
		s.reader.cache.put(key, saved)
	}
}

// cachedList returns the nodes that saveList stored for path.
func (s *Session) cachedList(path string) []object.ID {
	ids, _ := wire.ParseIDs(s.reader.cache.get(listKey(path)))
	return ids
}

// fetchPieces calls each for every piece, by its index, with its verified
// object from the disk cache or a server. Calls may be concurrent.
func (s *Session) fetchPieces(ctx context.Context, pieces []piece, each func(int, object.Object) error) error {
	deliver := func(i int, o object.Object) error {
		if uint64(o.Size) != pieces[i].Size {
			return fail.As(fail.ErrCorrupt, "malformed manifest: chunk %s holds %d bytes, not %d", o.ID, o.Size, pieces[i].Size)
		}
		return each(i, o)
	}
	var local, ids []object.ID
	uses := make(map[object.ID][]int, len(pieces))
	fromServer := func(o object.Object) (err error) {
		if pieces[uses[o.ID][0]].cacheable {
			s.save(o)
		}
		for _, i := range uses[o.ID] {
			err = errors.Join(err, deliver(i, o))
		}
		return err
	}
	var requests [][]object.ID
	var size uint64
	for i, p := range pieces {
		if uses[p.ID] = append(uses[p.ID], i); len(uses[p.ID]) > 1 {
			continue
		}
		if s.onDisk(p) {
			local = append(local, p.ID)
			continue
		}
		if size+p.Size > requestBytes || len(ids) == fetch.MaxBatch {
			requests, ids, size = append(requests, ids), nil, 0
		}
		ids, size = append(ids, p.ID), size+p.Size
	}

	group, ctx := errgroup.WithContext(ctx)
	for _, ids := range append(requests, ids) {
		group.Go(func() error { return s.fetch(ctx, ids, fromServer) })
	}
	const perReader = 512 // hashing is the cost of a hit, so it is spread over cores
	for part := range slices.Chunk(local, perReader) {
		group.Go(func() error {
			var lost []object.ID
			for _, id := range part {
				o, ok := s.reader.cache.object(id)
				if !ok {
					lost = append(lost, id)
					continue
				}
				for _, i := range uses[id] {
					if err := deliver(i, o); err != nil {
						return err
					}
				}
			}
			return s.fetch(ctx, lost, fromServer)
		})
	}
	return group.Wait()
}
