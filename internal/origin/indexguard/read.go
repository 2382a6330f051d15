package indexguard

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"iter"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/delta/xz"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// smallFile is the size up to which a file is parsed without waiting for a turn.
const smallFile = 256 << 10

// A content is a file's bytes, read as one format. It goes by their top object, since the SHA-256 that a publisher claims may be unchecked.
type content struct {
	format indexfile.Format
	top    object.ID
}

func contentOf(format indexfile.Format, file manifest.Entry) content {
	ref, _ := file.Ref()
	return content{format, ref.ID}
}

// A meaning is what a content names. An index's forms should all have the same, and are then kept and judged once.
type meaning struct {
	digest uint64
	// unreadable is set instead for a content that can't be read.
	unreadable content
}

// A parsed file is an index, an unreadable one, or else a file that only has such a name.
type parsed struct {
	*indexfile.List
	unreadable error
	listKey
}

// A listKey tells apart the lists that only an xz file's next version can build on, block by block.
type listKey struct {
	meaning  meaning
	byBlocks bool
}

// A summary is the little that is needed to tell whether a change can matter to an index.
type summary struct {
	recognized bool
	names      indexfile.Names
	primaries  [2]string
}

// isWithdrawn looks again before it says so, since a catalog doesn't follow stamps.
func (v view) isWithdrawn(ctx context.Context, file manifest.Item) bool {
	if !v.Withdrawn(file.Entry) {
		return false
	}
	now, err := v.tree().Find(ctx, file.Path)
	return err != nil || v.Withdrawn(now)
}

// summarize returns the summary of the first form that is an index.
func (v view) summarize(ctx context.Context, index *index) (summary, error) {
	for _, f := range index.forms {
		if s, err := v.summarizeForm(ctx, index.format, f, nil); err != nil || s.recognized {
			return s, err
		}
	}
	return summary{}, nil
}

func (v view) summarizeForm(ctx context.Context, format indexfile.Format, f form, earlier *indexfile.List) (summary, error) {
	if s, found := v.knownSummary(format, f); found {
		return s, nil
	}
	list, err := v.read(ctx, format, f, earlier)
	if err != nil {
		return summary{}, err
	}
	return v.remember(list), nil
}

func (g *Guard) knownSummary(format indexfile.Format, f form) (summary, bool) {
	if key, found := g.keys.get(contentOf(format, f.Entry)); found {
		return g.names.get(key.meaning)
	}
	return summary{}, false
}

func (g *Guard) knownList(format indexfile.Format, f form) (*parsed, bool) {
	if key, found := g.keys.get(contentOf(format, f.Entry)); found {
		return g.lists.get(key)
	}
	return nil, false
}

func (g *Guard) remember(list *parsed) summary {
	s, found := g.names.get(list.meaning)
	if !found {
		s = summary{list.Recognized, list.Names(), list.Primaries}
		g.names.add(list.meaning, s)
	}
	return s
}

// read returns a form's list, which is empty if the file has been taken down.
func (v view) read(ctx context.Context, format indexfile.Format, f form, earlier *indexfile.List) (*parsed, error) {
	if v.isWithdrawn(ctx, f.Item) {
		return &parsed{List: &indexfile.List{}}, nil
	}
	if list, found := v.knownList(format, f); found {
		return list, nil
	}
	key := contentOf(format, f.Entry)
	unlock, err := v.parsing.Lock(ctx, key)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if list, found := v.knownList(format, f); found {
		return list, nil
	}
	if f.Size > smallFile {
		if err := v.parsers.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer v.parsers.Release(1)
	}
	file := v.open(ctx, f.Entry)
	defer file.stop()
	list := file.parse(format, f, earlier)
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case file.err != nil:
		return nil, &UnavailableError{Path: f.readAt, Err: file.err}
	case list.unreadable != nil:
		list.meaning.unreadable = key
	default:
		list.meaning.digest = list.Digest()
	}
	v.lists.add(list.listKey, list)
	v.remember(list)
	v.keys.add(key, list.listKey)
	return list, nil
}

// A fileReader reads a file from the store.
type fileReader struct {
	chunks iter.Seq2[manifest.Chunk, error]
	get    func(manifest.Chunk) ([]byte, error)
	next   func() (manifest.Chunk, error, bool)
	end    func()
	rest   []byte
	err    error // the store's
}

func (s Source) open(ctx context.Context, file manifest.Entry) *fileReader {
	r := &fileReader{chunks: manifest.Chunks(ctx, s.Files, file, 0)}
	r.get = func(chunk manifest.Chunk) (data []byte, err error) {
		if err = ctx.Err(); err == nil {
			data, err = manifest.ReadChunk(ctx, s.Files, chunk)
		}
		r.err = cmp.Or(r.err, err)
		return data, err
	}
	r.next, r.end = iter.Pull2(r.chunks)
	return r
}

func (r *fileReader) stop() { r.end() }

func (r *fileReader) rewind() {
	r.end()
	r.next, r.end = iter.Pull2(r.chunks)
	r.rest = nil
}

// Open returns a file's content. The caller must call stop.
func (s Source) Open(ctx context.Context, file manifest.Entry) (_ io.Reader, stop func()) {
	r := s.open(ctx, file)
	return r, r.stop
}

func (r *fileReader) Read(p []byte) (int, error) {
	if len(r.rest) == 0 && r.err == nil {
		chunk, err, more := r.next()
		if !more {
			return 0, io.EOF
		}
		if r.err = err; err == nil {
			r.rest, _ = r.get(chunk) // which sets r.err
		}
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, r.err
}

// parse reads a plain list by its chunks only if it has no other form. They share one list, and the others couldn't reuse its parts.
func (r *fileReader) parse(format indexfile.Format, f form, earlier *indexfile.List) *parsed {
	const magicBytes = 8
	raw := bufio.NewReader(r)
	start, _ := raw.Peek(magicBytes) // the next read meets any error again
	isPlain := !indexfile.IsCompressed(start)
	if format == indexfile.AptList && f.Size > xz.MaxBlock && xz.IsXZ(start) {
		if list, err := indexfile.ReadBlocks(raw, earlier); err == nil {
			return &parsed{List: list, listKey: listKey{byBlocks: true}}
		}
		r.rewind()
		raw.Reset(r)
	}
	var list *indexfile.List
	var err, undecoded error
	if format == indexfile.AptList && isPlain && !f.hasOthers {
		list, err = r.parseChunks(earlier)
	} else {
		plain := indexfile.Open(raw)
		list, err = indexfile.ReadList(format, plain, earlier)
		if format != indexfile.Pacman || indexfile.Stem(f.readAt) != f.readAt { // any program's file may end in .db
			undecoded = plain.Err
		}
	}
	if !list.Recognized {
		err = undecoded
	}
	return &parsed{List: list, unreadable: err}
}

func (r *fileReader) parseChunks(earlier *indexfile.List) (*indexfile.List, error) {
	var last manifest.Chunk
	ids := func(yield func(object.ID, error) bool) {
		for chunk, err := range r.chunks {
			last, r.err = chunk, cmp.Or(r.err, err)
			if !yield(chunk.ID, err) {
				return
			}
		}
	}
	return indexfile.ReadChunks(ids, func(object.ID) ([]byte, error) { return r.get(last) }, earlier)
}

// mayRead fails unless the request's own store gives a file's top object. The caches don't know who may see what.
func (v view) mayRead(ctx context.Context, f form) (err error) {
	if ref, hasContent := f.Ref(); ref.Node {
		_, err = v.Files.Load(ctx, ref.ID)
	} else if hasContent {
		_, err = v.Files.Get(ctx, ref.ID)
	}
	if err != nil && ctx.Err() == nil {
		return &UnavailableError{Path: f.readAt, Err: err}
	}
	return err
}
