package xz

import (
	"cmp"
	"errors"
	"hash"
	"io"
	"iter"
	"slices"
)

// ErrFilter is a filter that [NewReader] can't undo, such as RISC-V's, or for [Blocks] any.
var ErrFilter = errors.New("xz has changed its text with a filter that can't be undone here")

// nextPlain is next for those who want a file's text, and not its bytes. It returns [io.EOF] after the last chunk.
func (f *container) nextPlain(maxDictionary int) (chunk, []byte, error) {
	c, data, err := f.next()
	switch {
	case err != nil:
	case f.trailing:
		err = unfit("something follows its last xz stream")
	case c.control == controlEnd:
		err = io.EOF
	case len(c.framing) > 0 && !c.resetsDictionary():
		err = unfit("an xz block begins with no dictionary")
	}
	c.dictionary = min(c.dictionary, maxDictionary) // a small file may ask for more than it uses
	return c, data, err
}

// A plainReader gives a file's text.
type plainReader struct {
	container
	unpacker
	maxDictionary int
	reserve       func(bytes int) error
	hash          hash.Hash   // of the block so far, or nil
	unfilters     []*unfilter // of the block, in the order in which they apply
	// ready is what is left of the last block's text, and then of the last chunk's.
	ready [2][]byte
	end   error
}

// NewReader returns a file's text. It asks reserve before it takes memory, which is up to a quarter more than the dictionary.
func NewReader(file io.Reader, reserve func(bytes int) error) io.Reader {
	return NewReaderUpTo(file, MaxDictionary, reserve)
}

// NewReaderUpTo is [NewReader] with another limit on how far back a file may refer.
func NewReaderUpTo(file io.Reader, maxDictionary int, reserve func(bytes int) error) io.Reader {
	return newPlainReader(file, maxDictionary, reserve)
}

// NewUncheckedReader is [NewReader] for those who want even a damaged file's text. It spares the checksums' time.
func NewUncheckedReader(file io.Reader, reserve func(bytes int) error) io.Reader {
	r := newPlainReader(file, MaxDictionary, reserve)
	r.strict = false
	return r
}

func newPlainReader(file io.Reader, maxDictionary int, reserve func(bytes int) error) *plainReader {
	r := &plainReader{container: newContainer(file), maxDictionary: maxDictionary, reserve: reserve}
	r.textOnly, r.strict = true, true
	return r
}

func (r *plainReader) Read(p []byte) (int, error) {
	for {
		for i, text := range r.ready {
			if len(text) > 0 {
				n := copy(p, text)
				r.ready[i] = text[n:]
				return n, nil
			}
		}
		if r.end != nil {
			return 0, r.end
		}
		r.end = r.readChunk()
	}
}

func (r *plainReader) readChunk() error {
	c, data, err := r.nextPlain(r.maxDictionary)
	if r.ended != nil && (err == nil || errors.Is(err, io.EOF) || r.trailing) {
		r.ready[0] = r.finish(nil, true)
		err = cmp.Or(r.ended.compare(r.hash), err)
	}
	if err == nil && len(c.framing) > 0 {
		err = r.beginText()
	}
	if err == nil {
		err = r.makeRoom(&c)
	}
	place := r.text.end()
	if err == nil {
		err = r.unpack(&c, data, place, nil)
	}
	if err == nil {
		r.ready[1] = r.finish(r.text.from(place, c.size), false)
	}
	return err
}

func (r *plainReader) beginText() error {
	r.hash, r.unfilters = nil, nil
	if r.strict {
		r.hash = newHash(r.checkKind)
	}
	for _, f := range slices.Backward(r.filters) {
		u, err := newUnfilter(f)
		if err != nil {
			return err
		}
		r.unfilters = append(r.unfilters, u)
	}
	return nil
}

// finish turns what LZMA2 has given into the block's text, and adds that to its hash.
func (r *plainReader) finish(text []byte, last bool) []byte {
	for _, u := range r.unfilters {
		text = u.undo(text, last)
	}
	if r.hash != nil {
		r.hash.Write(text)
	}
	return text
}

// makeRoom grows the buffer in few steps, each of which leaves garbage, and so that [text.reserve] never does.
func (r *plainReader) makeRoom(c *chunk) error {
	const jumpFrom = 8 << 20
	dictionary := min(r.dictionary, r.maxDictionary)
	needed := min(len(r.text.bytes), max(dictionary, r.lzma.size)+1) + c.size
	if needed += needed / 4; needed <= cap(r.text.bytes) {
		return nil
	}
	size := 4 * needed
	if whole := (dictionary + 1 + maxChunkText) * 5 / 4; size > min(jumpFrom, whole) {
		size = max(whole, needed)
	}
	size = max(size, len(r.text.bytes))
	if err := r.reserve(size); err != nil {
		return err
	}
	r.text.bytes = append(make([]byte, 0, size), r.text.bytes...)
	return nil
}

// MaxBlock is the most packed bytes that [Blocks] holds. It takes eight times as much text.
const MaxBlock = 1 << 20

// A Block is a part of a file that can be unpacked without the others.
type Block struct {
	// Packed is the same only for blocks with the same text.
	Packed []byte
	// Size is that of its text.
	Size int

	check  check
	chunks []chunk
	data   [][]byte
	with   *unpacker
}

// Blocks splits a file without unpacking it, and fails at a block that is too large. Each is only lent.
func Blocks(file io.Reader) iter.Seq2[*Block, error] {
	return func(yield func(*Block, error) bool) {
		f, b := newContainer(file), &Block{with: new(unpacker)}
		f.strict = true
		for {
			c, data, err := f.nextPlain(MaxDictionary)
			if len(f.filters) > 0 {
				err = ErrFilter
			}
			if err != nil && !errors.Is(err, io.EOF) {
				yield(nil, err)
				return
			}
			if len(c.framing) > 0 && b.Size > 0 {
				b.check = *f.ended
				if b.Packed = append(b.Packed, b.check.sum...); !yield(b, nil) {
					return
				}
				*b = Block{Packed: b.Packed[:0], with: b.with}
			}
			if err != nil {
				return
			}
			c.framing = nil
			b.Packed, b.Size = c.append(b.Packed, data), b.Size+c.size
			b.chunks, b.data = append(b.chunks, c), append(b.data, b.Packed[len(b.Packed)-len(data):])
			if len(b.Packed) > MaxBlock || b.Size > 8*MaxBlock {
				yield(nil, unfit("an xz block is too large to hold"))
				return
			}
		}
	}
}

// Text unpacks the block, into memory that the next will use again.
func (b *Block) Text() ([]byte, error) {
	b.with.text = text{bytes: b.with.text.bytes[:0]}
	for i := range b.chunks {
		if err := b.with.unpack(&b.chunks[i], b.data[i], 0, nil); err != nil {
			return nil, err
		}
	}
	sum := newHash(b.check.kind)
	if sum != nil {
		sum.Write(b.with.text.bytes)
	}
	return b.with.text.bytes, b.check.compare(sum)
}
