package indexfile

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/zlib"
	"crypto/md5"
	"encoding/binary"
	"errors"
	"hash"
	"hash/crc32"
	"io"
	"slices"

	"github.com/ulikunitz/xz/lzma"

	"github.com/harborline/slipway/internal/base/decompress/bzip2"
)

// How a block of lrzip is compressed. zpaq, which follows these, isn't read.
const (
	lrzipStored = 3 + iota
	lrzipBzip2
	lrzipLZO
	lrzipLZMA
	lrzipZlib
)

var errLrzip = errors.New("it has a chunk that lrzip doesn't write")

// An lrzipReader reads format 0.6, of 2011. Each chunk has two streams of compressed blocks: instructions, and their literals.
// A match may reach back to the chunk's start, so all of its text is kept.
type lrzipReader struct {
	in     *bufio.Reader
	memory scratch
	err    error
	sum    hash.Hash // nil until the header has been read
	hasSum bool

	width           int // of the chunk's numbers
	inChunk, isLast bool
	streams         [2][]byte
	streamBytes     int
	text            []byte
	given           int
}

func (r *lrzipReader) Read(p []byte) (int, error) {
	for r.given == len(r.text) && r.err == nil {
		switch {
		case r.sum == nil:
			r.readHeader()
		case r.inChunk:
			r.follow()
		case r.isLast:
			r.readEnd()
		default:
			r.readChunk()
		}
	}
	if r.err != nil {
		return 0, r.err
	}
	n := copy(p, r.text[r.given:])
	r.given += n
	return r.sum.Write(p[:n])
}

// take returns the file's next bytes, which are zeros after an error.
func (r *lrzipReader) take(count int) []byte {
	taken := make([]byte, count)
	if r.err == nil {
		_, err := io.ReadFull(r.in, taken)
		r.err = cutOff(err)
	}
	return taken
}

// littleEndian gives what is past any limit for a number that is.
func littleEndian(number []byte) int {
	var whole [8]byte
	copy(whole[:], number)
	return int(min(binary.LittleEndian.Uint64(whole[:]), MaxMemory+1))
}

func (r *lrzipReader) number() int { return littleEndian(r.take(r.width)) }

func (r *lrzipReader) readHeader() {
	const size, version, hasSum, isEncrypted = 24, 4, 21, 22
	header := r.take(size)
	if r.sum, r.hasSum = md5.New(), header[hasSum] == 1; r.err == nil && (string(header[version:version+2]) != "\x00\x06" || header[isEncrypted] != 0) {
		r.err = ErrCompression
	}
}

func (r *lrzipReader) readEnd() {
	if isSound := !r.hasSum || bytes.Equal(r.take(md5.Size), r.sum.Sum(nil)); r.err == nil && isSound {
		r.err = io.EOF
	} else if r.err == nil {
		r.err = errChecksum
	}
}

// readChunk unpacks both streams. Each begins with an empty block, and each block says where its stream's next one is.
func (r *lrzipReader) readChunk() {
	start := r.take(2)
	if r.width, r.isLast = int(start[0]), start[1] == 1; r.err == nil && (r.width == 0 || r.width > 8) {
		r.err = errLrzip
	}
	r.number() // its size
	r.inChunk, r.streams, r.streamBytes, r.text, r.given = true, [2][]byte{}, 0, r.text[:0], 0
	const ended = -1
	blockHeader := 1 + 3*r.width
	for at, next := 0, []int{0, blockHeader}; r.err == nil && slices.Max(next) != ended; {
		stream := slices.Index(next, at)
		if stream < 0 {
			r.err = errLrzip
			return
		}
		method, packed, size, following := r.take(1)[0], r.number(), r.number(), r.number()
		if at, next[stream] = at+blockHeader+packed, following; following == 0 {
			next[stream] = ended
		}
		// The stream may be copied as it grows, and a decoder may hold the block once more.
		if r.streamBytes += size; r.err == nil {
			r.err = cmp.Or(r.memory.need(cap(r.text)+2*r.streamBytes+packed+max(size, bzip2.Memory)), r.memory.meter.Err())
		}
		if r.err != nil {
			return
		}
		if block := r.take(packed); r.err == nil {
			r.streams[stream], r.err = appendLrzipBlock(r.streams[stream], method, block, size)
		}
	}
}

func appendLrzipBlock(stream []byte, method byte, packed []byte, size int) (_ []byte, err error) {
	stream = slices.Grow(stream, size)
	room := stream[len(stream) : len(stream)+size]
	var block io.Reader = bytes.NewReader(packed)
	switch method {
	case lrzipStored:
	case lrzipLZO:
		_, err = unpackLZO(room[:0], packed, size)
		return stream[:len(stream)+size], err
	case lrzipBzip2:
		block = bzip2.NewReader(block)
	case lrzipLZMA:
		block, err = openRawLZMA(block, uint32(max(size, lzma.MinDictCap)), int64(size))
	case lrzipZlib:
		block, err = zlib.NewReader(block)
	default:
		err = ErrCompression
	}
	if err == nil {
		_, err = io.ReadFull(block, room)
	}
	return stream[:len(stream)+size], cutOff(err)
}

// next returns the next bytes of a stream, or nil.
func (r *lrzipReader) next(stream, count int) (taken []byte) {
	if count > len(r.streams[stream]) {
		r.err = errLrzip
		return nil
	}
	taken, r.streams[stream] = r.streams[stream][:count], r.streams[stream][count:]
	return taken
}

// follow carries out one instruction.
func (r *lrzipReader) follow() {
	const instructions, literals = 0, 1
	isMatch, length := littleEndian(r.next(instructions, 1)) != 0, littleEndian(r.next(instructions, 2))
	if r.text = slices.Grow(r.text, length); r.err == nil {
		r.err = r.memory.need(cap(r.text) + r.streamBytes)
	}
	if !isMatch {
		r.text, r.inChunk = append(r.text, r.next(literals, length)...), length > 0
		if !r.inChunk && len(r.streams[instructions])+len(r.streams[literals]) > crc32.Size { // which was work that no limit on the text would bound
			r.err = errLrzip
		}
		return
	}
	distance := littleEndian(r.next(instructions, r.width))
	if distance == 0 || distance > len(r.text) || length == 0 {
		r.err = errLrzip
		return
	}
	for range length {
		r.text = append(r.text, r.text[len(r.text)-distance])
	}
}
