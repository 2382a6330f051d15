package indexguard

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"iter"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/delta/xz"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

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

// A way is how a list was cut into parts. Only a list that is read in the same way can build on it.
type way uint8

const (
	bySegments way = iota
	byChunks
	byBlocks
)

// chunkedFile is the size from which a file may have several chunks.
const chunkedFile = 16 << 10

// parsed is all that reading a file has shown.
type parsed struct {
	*indexfile.List
	way         way
	problem     error
	undecoded   bool
	compression string
}

// parse reads a plain list by its chunks only if it has no other form. They share one list, and the others couldn't reuse its parts.
func (r *fileReader) parse(i *index, hasOthers bool, earlier *indexfile.List, meter *indexfile.Meter) (p parsed) {
	raw := bufio.NewReader(r)
	start, _ := raw.Peek(indexfile.MagicBytes) // the next read meets any error again
	switch p.compression = indexfile.Compression(start); {
	case i.format != indexfile.AptList || i.file.Size <= chunkedFile:
	case p.compression == "" && !hasOthers:
		p.way = byChunks
		p.List, p.problem = r.parseChunks(earlier, meter)
		return p
	case p.compression == ".xz" && i.file.Size > xz.MaxBlock:
		if p.List, p.problem = indexfile.ReadBlocks(raw, earlier, meter); !errors.Is(p.problem, indexfile.ErrNoBlocks) {
			p.way, p.undecoded = byBlocks, errors.Is(p.problem, xz.ErrUnfit)
			return p
		}
		r.rewind()
		raw.Reset(r)
	}
	plain := indexfile.Open(raw, meter)
	p.List, p.problem = indexfile.ReadList(i.format, plain, earlier)
	if p.undecoded = plain.Err != nil; p.undecoded && !p.Recognized {
		p.problem = plain.Err
	}
	return p
}

func (r *fileReader) parseChunks(earlier *indexfile.List, meter *indexfile.Meter) (*indexfile.List, error) {
	var last manifest.Chunk
	ids := func(yield func(object.ID, error) bool) {
		for chunk, err := range r.chunks {
			last, r.err = chunk, cmp.Or(r.err, err)
			if !yield(chunk.ID, err) {
				return
			}
		}
	}
	return indexfile.ReadChunks(ids, func(object.ID) ([]byte, error) { return r.get(last) }, earlier, meter)
}
