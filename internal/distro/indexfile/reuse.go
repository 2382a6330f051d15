package indexfile

import (
	"bufio"
	"bytes"
	"errors"
	"hash/maphash"
	"io"
	"iter"

	"github.com/harborline/slipway/internal/format/delta/xz"
	"github.com/harborline/slipway/internal/format/object"
)

// A publish edits a few stanzas of a long list. These readers take the rest from the list that it replaces.

const (
	partBytes = 160
	// maxLeadingChunks is how far into a list its first package must be.
	maxLeadingChunks = 1024
)

var stanzaEnd = []byte("\n\n")

// A chunk is one of a stored file's objects. It has text before its first whole stanza, and after its last.
type chunk struct {
	id         object.ID
	head, tail []byte
}

// ReadChunks is ReadList for an uncompressed Packages or Sources. It reads only the chunks that an earlier list, which may be nil, lacks.
func ReadChunks(chunks iter.Seq2[object.ID, error], read func(object.ID) ([]byte, error), earlier *List) (*List, error) {
	known := map[object.ID]*part{}
	if earlier != nil {
		for _, p := range earlier.parts {
			known[p.chunk.id] = p
		}
	}
	seams := &part{} // the stanzas that chunks' ends cut through
	acrossChunks := newControlParser(AptList, seams.add)
	list, count := &List{parts: []*part{seams}}, 0
	for id, err := range chunks {
		p := known[id]
		if err == nil && p == nil {
			p, err = readChunk(id, read)
		}
		if err == nil {
			_, err = acrossChunks.Write(p.chunk.head)
		}
		if err == nil && list.bytes+seams.bytes > maxListBytes {
			err = errTooMany
		}
		if count++; err == nil && count > maxLeadingChunks && !list.Recognized {
			err = errTooLong
		}
		if err != nil {
			return &List{Info: Info{Recognized: list.Recognized}}, err
		}
		if p.chunk.tail != nil {
			acrossChunks.read = 0
			_, _ = acrossChunks.Write(p.chunk.tail) // which is no longer than a chunk
			list.parts = append(list.parts, p)
			list.bytes += p.bytes
		}
		list.Recognized = list.Recognized || acrossChunks.Recognized || len(p.records) > 0
	}
	acrossChunks.end()
	list.Recognized = list.Recognized || acrossChunks.Recognized
	list.bytes += seams.bytes
	return list, nil
}

// ReadBlocks is ReadChunks for a list in xz that has been cut into small blocks. It fails for any other, which ReadList must then read.
func ReadBlocks(file io.Reader, earlier *List) (*List, error) {
	var last *xz.Block
	ids := func(yield func(object.ID, error) bool) {
		var size int64
		for block, err := range xz.Blocks(file) {
			if err != nil {
				yield(object.ID{}, err)
				return
			}
			if last, size = block, size+int64(block.Size); size > maxPlain {
				err = errTooLarge
			}
			if !yield(object.Sum(block.Packed), err) {
				return
			}
		}
	}
	return ReadChunks(ids, func(object.ID) ([]byte, error) { return last.Text() }, earlier)
}

// readChunk returns a part with no tail if the chunk has no end of a stanza.
func readChunk(id object.ID, read func(object.ID) ([]byte, error)) (*part, error) {
	text, err := read(id)
	first := bytes.Index(text, stanzaEnd)
	if first < 0 {
		return &part{chunk: chunk{head: text}}, err
	}
	start, end := first+len(stanzaEnd), bytes.LastIndex(text, stanzaEnd)+len(stanzaEnd)
	p := &part{chunk: chunk{id, bytes.Clone(text[:start]), bytes.Clone(text[end:])}}
	p.bytes = partBytes + len(p.chunk.head) + len(p.chunk.tail)
	_, err = newControlParser(AptList, p.add).Write(text[start:end])
	return p, err
}

// A segment is a run of whole stanzas, known by the hashes of its first bytes and of all.
type segment struct {
	start, sum uint64
	length     int
}

const (
	segmentStart = 64
	segmentBytes = 32 << 10
)

// A segmentReader hashes text that it has seen before, which is ten times as fast as parsing it.
type segmentReader struct {
	in     *bufio.Reader
	known  map[uint64]*part // by their start
	list   List
	parser *controlParser
	open   *part // that the parser adds to
	sum    maphash.Hash
}

func readSegments(plain io.Reader, earlier *List) (*List, error) {
	r := &segmentReader{in: bufio.NewReaderSize(plain, 16*segmentBytes), known: map[uint64]*part{}, open: &part{}}
	r.sum.SetSeed(seed)
	r.parser = newControlParser(AptList, func(file *File) { r.open.add(file) })
	if earlier != nil {
		for _, p := range earlier.parts {
			if p.segment.length > 0 {
				r.known[p.segment.start] = p
			}
		}
	}
	var err error
	for err == nil {
		if err = r.next(); r.list.bytes+r.open.bytes > maxListBytes {
			err = errTooMany
		}
	}
	if err != io.EOF { //nolint:errorlint // a reader's own end is never wrapped
		return &List{Info: Info{Recognized: r.list.Recognized || r.parser.Recognized}}, err
	}
	r.parser.end()
	r.open.segment = segment{} // whose last stanza may go on in another version
	r.add(r.open)
	list := r.list
	return &list, nil
}

// next reads a known segment, or else one stanza.
func (r *segmentReader) next() error {
	first, err := r.in.Peek(segmentStart)
	if len(first) == 0 || (err != nil && !errors.Is(err, io.EOF)) {
		return err
	}
	start := maphash.Bytes(seed, first)
	if p := r.known[start]; p != nil {
		if text, _ := r.in.Peek(p.segment.length); len(text) == p.segment.length && maphash.Bytes(seed, text) == p.segment.sum {
			r.endSegment()
			r.add(p)
			_, err := r.in.Discard(len(text))
			return err
		}
	}
	if r.open.segment.length >= segmentBytes {
		r.endSegment()
	}
	if r.open.segment.length == 0 {
		r.open.segment.start = start
	}
	return r.parseStanza()
}

func (r *segmentReader) parseStanza() error {
	for ended := false; !ended; {
		text, err := r.in.Peek(max(r.in.Buffered(), len(stanzaEnd)))
		if end := bytes.Index(text, stanzaEnd); end >= 0 {
			text, ended = text[:end+len(stanzaEnd)], true
		} else if err == nil {
			text = text[:len(text)-1] // whose last byte may be half of the end
		}
		r.open.segment.length += len(text)
		_, _ = r.sum.Write(text) // it can't fail
		if _, err := r.parser.Write(text); err != nil {
			return err
		}
		if _, _ = r.in.Discard(len(text)); err != nil { // they are in the buffer
			return err
		}
	}
	return nil
}

func (r *segmentReader) endSegment() {
	if r.open.segment.length > 0 {
		r.open.segment.sum = r.sum.Sum64()
		r.sum.Reset()
		r.open.bytes += partBytes
		r.add(r.open)
		r.open = &part{}
	}
}

func (r *segmentReader) add(p *part) {
	r.list.parts = append(r.list.parts, p)
	r.list.bytes += p.bytes
	r.list.Recognized = r.list.Recognized || len(p.records) > 0
}
