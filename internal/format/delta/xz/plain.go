package xz

import (
	"errors"
	"io"
	"iter"
)

// ErrFilter is a file whose text went through another filter before LZMA2, such as that for x86 code.
var ErrFilter = errors.New("it has a filter besides LZMA2")

// nextPlain is next for those who want a file's text, and not its bytes. It returns [io.EOF] after the last chunk.
func (f *container) nextPlain() (chunk, []byte, error) {
	c, data, err := f.next()
	switch {
	case err != nil:
	case f.filtered:
		err = ErrFilter
	case f.trailing:
		err = unfit("something follows its last xz stream")
	case c.control == controlEnd:
		err = io.EOF
	case len(c.framing) > 0 && !c.resetsDictionary():
		err = unfit("an xz block begins with no dictionary")
	}
	c.dictionary = min(c.dictionary, MaxDictionary) // a small file may ask for more than it uses
	return c, data, err
}

// A plainReader gives the text from place on.
type plainReader struct {
	container
	unpacker
	place int
	end   error
}

// NewReader returns a file's text, without comparing its checksums. It takes up to twice the dictionary in memory.
func NewReader(file io.Reader) io.Reader { return &plainReader{container: newContainer(file)} }

func (r *plainReader) Read(p []byte) (int, error) {
	for r.place == r.text.end() {
		if r.end != nil {
			return 0, r.end
		}
		c, data, err := r.nextPlain()
		if r.end = err; err == nil {
			r.end = r.unpack(&c, data, r.place, nil)
		}
	}
	n := copy(p, r.text.from(r.place, len(p)))
	r.place += n
	return n, nil
}

// MaxBlock is the most packed bytes that [Blocks] holds. It takes eight times as much text.
const MaxBlock = 1 << 20

// A Block is a part of a file that can be unpacked without the others.
type Block struct {
	// Packed is the same only for blocks with the same text.
	Packed []byte
	// Size is that of its text.
	Size int

	chunks []chunk
	data   [][]byte
	with   *unpacker
}

// Blocks splits a file without unpacking it, and fails at a block that is too large. Each is only lent.
func Blocks(file io.Reader) iter.Seq2[*Block, error] {
	return func(yield func(*Block, error) bool) {
		f, b := newContainer(file), &Block{with: new(unpacker)}
		for {
			c, data, err := f.nextPlain()
			if err != nil && !errors.Is(err, io.EOF) {
				yield(nil, err)
				return
			}
			if len(c.framing) > 0 && b.Size > 0 {
				if !yield(b, nil) {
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
	return b.with.text.bytes, nil
}
