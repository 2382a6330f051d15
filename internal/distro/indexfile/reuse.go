package indexfile

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"hash/maphash"
	"io"
	"iter"

	"github.com/harborline/slipway/internal/format/delta/xz"
	"github.com/harborline/slipway/internal/format/object"
)

// A publish edits a few stanzas of a long list. These readers take the rest from the list that it replaces.

// maxLeadingChunks is how far into a list its first package must be.
const maxLeadingChunks = 1024

var stanzaEnd = []byte("\n\n")

// A chunk is one of a stored file's objects. It has text before its first whole stanza, and after its last.
type chunk struct {
	id         object.ID
	head, tail []byte
}

// ReadChunks is ReadList for an uncompressed Packages or Sources. It reads only the chunks that an earlier list, which may be nil, lacks.
func ReadChunks(chunks iter.Seq2[object.ID, error], read func(object.ID) ([]byte, error), earlier *List, meter *Meter) (*List, error) {
	known := map[object.ID]*part{}
	if earlier != nil {
		for _, p := range earlier.parts {
			known[p.chunk.id] = p
		}
	}
	list, count := &List{}, 0
	inside, seam := &builder{meter: meter}, &builder{meter: meter}
	inChunk := newControlParser(AptList, meter, inside.add)
	acrossChunks := newControlParser(AptList, meter, seam.add) // for the stanzas that chunks' ends cut through
	add := func(id object.ID) (err error) {
		p := known[id]
		if p != nil {
			err = meter.Take(p.bytes)
		} else {
			p, err = readChunk(id, read, inChunk, inside)
		}
		if err == nil {
			_, err = acrossChunks.Write(p.chunk.head)
		}
		if err == nil && p.chunk.tail != nil {
			list.add(seam.end())
			list.add(p)
			acrossChunks.read = 0
			_, err = acrossChunks.Write(p.chunk.tail)
		}
		list.Recognized = list.Recognized || acrossChunks.Recognized
		if count++; count > maxLeadingChunks && !list.Recognized {
			return errTooLong
		}
		return cmp.Or(err, meter.Err())
	}
	for id, err := range chunks {
		if err == nil {
			err = add(id)
		}
		if err != nil {
			return &List{Info: Info{Recognized: list.Recognized || inChunk.Recognized}}, err
		}
	}
	err := acrossChunks.end()
	list.add(seam.end())
	list.Flaw = cmp.Or(list.Flaw, acrossChunks.Flaw)
	list.Blank, list.Unended = !list.Recognized && acrossChunks.Blank && inChunk.Blank, acrossChunks.Unended
	if err != nil {
		return &List{Info: list.Info}, err
	}
	return list, nil
}

// ErrNoBlocks says that ReadList must read a file.
var ErrNoBlocks = errors.New("it has no small blocks of xz")

// blockMemory is what unpacking one block may take.
const blockMemory = 24 * xz.MaxBlock

// ReadBlocks is ReadChunks for a list in xz that has been cut into small blocks. It fails with [ErrNoBlocks] for any other.
func ReadBlocks(file io.Reader, earlier *List, meter *Meter) (list *List, err error) {
	var last *xz.Block
	memory := scratch{meter: meter}
	ids := func(yield func(object.ID, error) bool) {
		for block, err := range xz.Blocks(file) {
			if err != nil {
				yield(object.ID{}, ErrNoBlocks)
				return
			}
			err = memory.need(blockMemory)
			if last, meter.text = block, meter.text+int64(block.Size); meter.text > maxPlain {
				err = errTooLarge
			}
			if !yield(object.Sum(block.Packed), err) {
				return
			}
		}
	}
	return ReadChunks(ids, func(object.ID) (_ []byte, err error) {
		defer asDamage(&err)
		return last.Text()
	}, earlier, meter)
}

// readChunk returns a part with no tail if the chunk has no end of a stanza. The parser adds to the builder.
func readChunk(id object.ID, read func(object.ID) ([]byte, error), parser *controlParser, into *builder) (*part, error) {
	text, err := read(id)
	first := bytes.Index(text, stanzaEnd)
	if first < 0 {
		return &part{chunk: chunk{head: text}}, err
	}
	start, end := first+len(stanzaEnd), bytes.LastIndex(text, stanzaEnd)+len(stanzaEnd)
	into.chunk = chunk{id, bytes.Clone(text[:start]), bytes.Clone(text[end:])}
	parser.read = 0
	_, err = parser.Write(text[start:end])
	into.flaw, parser.Flaw = parser.Flaw, nil
	return into.end(), err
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
	open   builder // that the parser adds to
	sum    maphash.Hash
}

func readSegments(plain *Plain, earlier *List) (*List, error) {
	r := &segmentReader{in: bufferFor(plain, 16*segmentBytes), known: map[uint64]*part{}, open: builder{meter: plain.meter}}
	r.sum.SetSeed(seed)
	r.parser = newControlParser(AptList, plain.meter, r.open.add)
	if earlier != nil {
		for _, p := range earlier.parts {
			if p.segment.length > 0 {
				r.known[p.segment.start] = p
			}
		}
	}
	var err error
	for err == nil {
		err = r.next()
	}
	if err == io.EOF { //nolint:errorlint // a reader's own end is never wrapped
		err = r.parser.end()
	}
	if err != nil {
		return &List{Info: Info{Recognized: r.list.Recognized || r.parser.Recognized}}, err
	}
	r.open.segment = segment{} // whose last stanza may go on in another version
	r.endPart()
	list := r.list
	list.Blank, list.Unended = !list.Recognized && r.parser.Blank, r.parser.Unended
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
			r.list.add(p)
			_, err := r.in.Discard(len(text))
			return cmp.Or(err, r.open.meter.Take(p.bytes))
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
		r.endPart()
	}
}

func (r *segmentReader) endPart() {
	r.open.flaw, r.parser.Flaw = r.parser.Flaw, nil
	r.list.add(r.open.end())
}
