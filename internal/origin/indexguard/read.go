package indexguard

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"iter"

	"github.com/harborline/slipway/internal/distro/indexfile"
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

// A parsed file is an index, an unreadable one, or else a file that only has such a name.
type parsed struct {
	*indexfile.List
	unreadable error
}

// A summary is the little that is needed to tell whether a change can matter to an index.
type summary struct {
	recognized bool
	names      indexfile.Names
	primary    string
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
func (v view) summarize(ctx context.Context, index *index, earlier *indexfile.List) (summary, error) {
	for _, f := range index.forms {
		s, found := v.names.get(contentOf(index.format, f.Entry))
		if !found {
			if v.isWithdrawn(ctx, f.Item) {
				continue
			}
			list, err := v.parse(ctx, index.format, f, earlier)
			if err != nil {
				return summary{}, err
			}
			s = v.remember(contentOf(index.format, f.Entry), list)
		}
		if s.recognized {
			return s, nil
		}
	}
	return summary{}, nil
}

func (g *Guard) remember(c content, list *parsed) summary {
	s, found := g.names.get(c)
	if !found {
		s = summary{list.Recognized, list.Names(), list.Primary}
		g.names.add(c, s)
	}
	return s
}

// read returns the first form that is an index. Failing that it returns one that can't be read, or else an empty list.
func (v view) read(ctx context.Context, index *index, earlier *indexfile.List) (best *parsed, from form, _ error) {
	best = &parsed{List: &indexfile.List{}}
	for _, f := range index.forms {
		if v.isWithdrawn(ctx, f.Item) {
			continue
		}
		list, err := v.parse(ctx, index.format, f, earlier)
		if err != nil || list.Recognized {
			return list, f, err
		}
		if best.unreadable == nil && list.unreadable != nil {
			best, from = list, f
		}
	}
	return best, from, nil
}

// parse reads a file, unless its list is in memory.
func (v view) parse(ctx context.Context, format indexfile.Format, f form, earlier *indexfile.List) (*parsed, error) {
	key := contentOf(format, f.Entry)
	if list, found := v.lists.get(key); found {
		return list, nil
	}
	unlock, err := v.parsing.Lock(ctx, key)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if list, found := v.lists.get(key); found {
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
	list := file.parse(format, f.readAt, earlier)
	switch {
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case file.err != nil:
		return nil, &UnavailableError{Path: f.readAt, Err: file.err}
	}
	v.lists.add(key, list)
	v.remember(key, list)
	return list, nil
}

// A fileReader reads a file from the store.
type fileReader struct {
	chunks iter.Seq2[manifest.Chunk, error]
	get    func(manifest.Chunk) ([]byte, error)
	next   func() (manifest.Chunk, error, bool)
	stop   func()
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
	r.next, r.stop = iter.Pull2(r.chunks)
	return r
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

func (r *fileReader) parse(format indexfile.Format, name string, earlier *indexfile.List) *parsed {
	const magicBytes = 8
	raw := bufio.NewReader(r)
	start, _ := raw.Peek(magicBytes) // the next read meets any error again
	var list *indexfile.List
	var err, undecoded error
	if format == indexfile.AptList && !indexfile.IsCompressed(start) {
		list, err = r.parseChunks(earlier)
	} else {
		plain := indexfile.Open(raw)
		list, err = indexfile.ReadList(format, plain, earlier)
		if format != indexfile.Pacman || indexfile.Stem(name) != name { // any program's file may end in .db
			undecoded = plain.Err
		}
	}
	if !list.Recognized {
		err = undecoded
	}
	return &parsed{list, err}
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
