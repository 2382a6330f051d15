package xz

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
)

const (
	magic = "\xfd7zXZ\x00"
	// maxFraming bounds a file's index and whatever follows that.
	maxFraming = 1 << 20
	// The limits of LZMA2 on a chunk's text, and on its packed or stored bytes.
	maxChunkText = 2 << 20
	maxPacked    = 64 << 10
)

// The first byte of a chunk. One that is packed has part of its size in the low five bits.
const (
	controlEnd        = 0
	controlStoredAnew = 1
	controlStored     = 2
	controlPacked     = 0x80
	controlNewState   = 0xa0
	controlProperties = 0xc0
	controlPackedAnew = 0xe0
	controlSizeBits   = 0x1f
)

// A chunk is one of LZMA2, after the bytes of the container that come before it. A file's last has only those.
type chunk struct {
	framing             []byte
	control, properties byte
	dictionary          int // the size of the one that it begins, if any
	size                int // of its text
}

func (c *chunk) isPacked() bool      { return c.control >= controlPacked }
func (c *chunk) hasProperties() bool { return c.control >= controlProperties }
func (c *chunk) resetsState() bool   { return c.control >= controlNewState || c.resetsDictionary() }

func (c *chunk) resetsDictionary() bool {
	return c.control == controlStoredAnew || c.control == controlPackedAnew
}

func (c *chunk) isValid() bool {
	if c.isPacked() {
		return c.control&controlSizeBits == 0 && c.size <= maxChunkText && validProperties(c.properties)
	}
	return c.control <= controlStored && c.size <= maxPacked
}

// append adds the chunk as a file has it, given its packed or stored bytes.
func (c *chunk) append(b, data []byte) []byte {
	b = append(b, c.framing...)
	if c.control == controlEnd {
		return b
	}
	b = binary.BigEndian.AppendUint16(append(b, c.control|byte((c.size-1)>>16)), uint16(c.size-1))
	if c.isPacked() {
		b = binary.BigEndian.AppendUint16(b, uint16(len(data)-1))
	}
	if c.hasProperties() {
		b = append(b, c.properties)
	}
	return append(b, data...)
}

// A container splits a file into chunks.
type container struct {
	in         *bufio.Reader
	err        error
	offset     int
	checkSize  int
	dictionary int // of the block, or 0 before the first

	filters   []filter // the block's, before LZMA2
	checkKind byte
	ended     *check // of the block that the last call of next has ended, if any
	trailing  bool   // the file has more than its streams
	strict    bool   // its checksums must be right
	textOnly  bool   // so those bytes are left unread
}

func newContainer(file io.Reader) container {
	return container{in: bufio.NewReaderSize(file, maxPacked)}
}

// take returns bytes that last until the next call. After an error they are zeros.
func (f *container) take(count int) []byte {
	b, err := f.in.Peek(count)
	if f.err == nil && errors.Is(err, io.EOF) {
		f.err = unfit("it is cut short")
	} else if f.err == nil {
		f.err = err
	}
	if f.err != nil {
		return make([]byte, count)
	}
	_, _ = f.in.Discard(count) // they are in the buffer
	f.offset += count
	return b
}

func (f *container) takeSize() int { return 1 + int(binary.BigEndian.Uint16(f.take(2))) }

// next returns a chunk, and its packed or stored bytes, which are only lent.
func (f *container) next() (c chunk, data []byte, _ error) {
	if f.ended = nil; f.offset == 0 {
		f.beginStream(&c)
	}
	for c.control == controlEnd {
		if f.dictionary == 0 {
			if more, err := f.beginBlock(&c); !more || err != nil {
				return c, nil, err
			}
		}
		if c.control = f.take(1)[0]; c.control == controlEnd {
			c.framing = append(c.framing, controlEnd)
			if padding := f.frame(&c, -f.offset&3); f.strict && len(bytes.Trim(padding, "\x00")) > 0 {
				f.err = unfit("an xz block's padding is wrong")
			}
			if sum := f.frame(&c, f.checkSize); f.ended == nil {
				f.ended = &check{f.checkKind, bytes.Clone(sum)}
			}
			f.dictionary = 0
		}
	}
	c.size = f.takeSize()
	packed := c.size
	if c.isPacked() {
		c.size += int(c.control&controlSizeBits) << 16
		c.control &^= controlSizeBits
		packed = f.takeSize()
	}
	if c.hasProperties() {
		c.properties = f.take(1)[0]
	}
	if c.resetsDictionary() {
		c.dictionary = f.dictionary
	}
	data = f.take(packed)
	if f.err == nil && !c.isValid() {
		f.err = unfit("an xz chunk's header is wrong")
	}
	return c, data, f.err
}

// frame is take for bytes that go in a chunk's framing.
func (f *container) frame(c *chunk, count int) []byte {
	b := f.take(count)
	if c.framing = append(c.framing, b...); f.err == nil && len(c.framing) > maxFraming {
		f.err = unfit("too much of it is no xz block's text")
	}
	return b
}

// frameNumber reads one of an index's numbers.
func (f *container) frameNumber(c *chunk) (n uint64) {
	for shift, b := 0, byte(0x80); b >= 0x80; shift += 7 {
		b = f.frame(c, 1)[0]
		n |= uint64(b&0x7f) << shift
	}
	return n
}

// expectSum takes a part of the framing, and its CRC.
func (f *container) expectSum(part, sum []byte) {
	if f.strict && f.err == nil && crc32.ChecksumIEEE(part) != binary.LittleEndian.Uint32(sum) {
		f.err = unfit("the checksum of an xz header or index is wrong")
	}
}

// frameSummed is frame for the end of a part that began at a place in the framing, and that ends with its CRC.
func (f *container) frameSummed(c *chunk, start, count int) []byte {
	b := f.frame(c, count)
	end := len(c.framing) - crc32.Size
	f.expectSum(c.framing[start:end], c.framing[end:])
	return b
}

func (f *container) beginStream(c *chunk) {
	header := f.frame(c, 12)
	if f.err == nil && !IsXZ(header) {
		f.err = unfit("it isn't xz")
	}
	f.expectSum(header[6:8], header[8:])
	if f.checkKind, f.checkSize = header[7]&15, 0; f.checkKind > 0 {
		f.checkSize = 4 << ((f.checkKind - 1) / 3)
	}
}

// beginBlock adds a block's header to a chunk's framing, or else all the rest of the file.
func (f *container) beginBlock(c *chunk) (found bool, _ error) {
	for f.err == nil {
		if words := f.frame(c, 1)[0]; words > 0 {
			f.dictionary, f.filters = dictionaryOf(f.frameSummed(c, len(c.framing)-1, 4*int(words)+3))
			return true, f.err
		}
		if !f.endStream(c) {
			break
		}
		f.beginStream(c)
	}
	return false, f.err
}

// endStream reads a stream's index, footer and padding, and reports whether another stream follows. If not, it reads all the rest.
func (f *container) endStream(c *chunk) (more bool) {
	index := len(c.framing) - 1
	for left := 2 * f.frameNumber(c); left > 0 && f.err == nil; left-- {
		f.frameNumber(c)
	}
	f.frameSummed(c, index, -f.offset&3+crc32.Size)
	footer := f.frame(c, 12)
	if f.err == nil && !bytes.HasSuffix(footer, []byte("YZ")) {
		f.err = unfit("an xz stream has no footer")
	}
	f.expectSum(footer[4:10], footer)
	for f.err == nil {
		switch next, err := f.in.Peek(len(magic)); {
		case IsXZ(next) && f.offset&3 == 0:
			return true
		case err != nil && !errors.Is(err, io.EOF):
			f.err = err
		case len(next) == 0:
			return false
		case f.textOnly && next[0] != 0:
			f.trailing = true
			return false
		default:
			f.trailing = f.frame(c, 1)[0] != 0 || f.trailing
		}
	}
	return false
}

// dictionaryOf reads a block's header, from its flags on. The last filter is LZMA2, and its one property is that size.
func dictionaryOf(header []byte) (size int, before []filter) {
	flags, fields := header[0], bytes.NewBuffer(header[1:])
	number := func() uint64 {
		n, _ := binary.ReadUvarint(fields) // a wrong size only limits the distances
		return n
	}
	for range flags>>7 + flags>>6&1 {
		number()
	}
	var property byte
	for range 1 + flags&3 {
		id := number()
		properties := fields.Next(int(number() & 0xff))
		if id != lzma2Filter {
			before = append(before, filter{id, string(properties)})
		}
		if len(properties) > 0 {
			property = properties[0]
		}
	}
	property = min(property, 36) // which is past any limit, and fits an int
	return (2 | int(property&1)) << (property/2 + 11), before
}

// An unpacker turns chunks into text.
type unpacker struct {
	lzma  lzma
	input input
	text  text
}

// unpack adds a chunk's text, and its tokens unless those are nil. It may drop the text before keep.
func (u *unpacker) unpack(c *chunk, data []byte, keep int, tokens *[]token) error {
	place := u.text.end()
	u.lzma.begin(c, place)
	u.text.reserve(c.size, min(keep, place-u.lzma.size-1))
	if c.isPacked() {
		copy(u.input[:], data)
		return u.lzma.decode(&u.input, len(data), &u.text, c.size, tokens)
	}
	u.text.bytes = append(u.text.bytes, data...)
	for i := 0; tokens != nil && i < len(data); i++ {
		*tokens = append(*tokens, literal(data[i]))
	}
	return nil
}

// A reader unpacks a file, as far ahead of its user as that asks.
type reader struct {
	container
	unpacker
	budget *budget
	ended  bool

	// The user takes from the front of these, and needs the text from keep on.
	tokens []token
	chunks []chunk // only if keepsChunks
	keep   int

	keepsChunks bool
	spare       []token // all the memory of tokens
}

// readTo unpacks the text up to a place, or all of it.
func (r *reader) readTo(place int) error {
	for r.text.end() < place && !r.ended {
		if err := r.readChunk(); err != nil {
			return err
		}
	}
	return nil
}

func (r *reader) readChunk() error {
	c, data, err := r.next()
	if err != nil {
		return err
	}
	if err := r.budget.spend(&c); err != nil {
		return err
	}
	if r.keepsChunks {
		r.chunks = append(r.chunks, c)
	}
	r.ended = c.control == controlEnd
	if len(r.tokens) < cap(r.spare)/2 {
		r.tokens = append(r.spare[:0], r.tokens...)
	}
	err = r.unpack(&c, data, r.keep, &r.tokens)
	if cap(r.tokens) > cap(r.spare) {
		r.spare = r.tokens
	}
	return err
}
