package indexfile

import (
	"bufio"
	"encoding/binary"
	"errors"
	"hash/adler32"
	"hash/crc32"
	"io"
	"slices"
)

// The flags of lzop's header.
const (
	lzopAdler, lzopPackedAdler = 0x1, 0x2
	lzopCRC, lzopPackedCRC     = 0x100, 0x200
	lzopExtra, lzopFilter      = 0x40, 0x800
	lzopHeaderCRC              = 0x1000
)

const lzopMaxBlock = 64 << 20

var errLZO = errors.New("it has a block that lzop doesn't write")

// An lzopReader ends where no other file follows.
type lzopReader struct {
	in     *bufio.Reader
	memory scratch
	err    error
	inFile bool
	flags  uint32

	packed, block, text []byte
}

func (r *lzopReader) Read(p []byte) (int, error) {
	for len(r.text) == 0 && r.err == nil {
		switch {
		case r.inFile:
			r.readBlock()
		case startsWith(r.in, lzopMagic):
			r.readHeader()
		default:
			return 0, io.EOF
		}
	}
	if r.err != nil {
		return 0, cutOff(r.err)
	}
	n := copy(p, r.text)
	r.text = r.text[n:]
	return n, nil
}

// take returns bytes that last until the next call.
func (r *lzopReader) take(count int) []byte {
	if r.packed = slices.Grow(r.packed[:0], count)[:count]; r.err == nil {
		_, r.err = io.ReadFull(r.in, r.packed)
	}
	return r.packed
}

// word reads one only if a flag is set, or is 0.
func (r *lzopReader) word(flag uint32) uint32 {
	if r.flags&flag != flag {
		return 0
	}
	return binary.BigEndian.Uint32(r.take(4))
}

// readHeader takes that of lzop 0.94, of 1997, or later.
func (r *lzopReader) readHeader() {
	const versionsMethodAndLevel, flags, modeAndTime = 8, 4, 12
	r.take(len(lzopMagic))
	header := slices.Clone(r.take(versionsMethodAndLevel + flags + modeAndTime + 1))
	header = append(header, r.take(int(header[len(header)-1]))...) // its name
	r.flags, r.inFile = binary.BigEndian.Uint32(header[versionsMethodAndLevel:]), true
	sum := adler32.Checksum(header)
	if r.flags&lzopHeaderCRC != 0 {
		sum = crc32.ChecksumIEEE(header)
	}
	if r.word(0) != sum && r.err == nil {
		r.err = errChecksum
	}
	if r.err == nil && r.flags&(lzopExtra|lzopFilter) != 0 {
		r.err = ErrCompression
	}
}

func (r *lzopReader) readBlock() {
	size := r.word(0)
	if r.inFile = size > 0; !r.inFile {
		return
	}
	packed, adler, crc := r.word(0), r.word(lzopAdler), r.word(lzopCRC)
	if packed < size {
		r.word(lzopPackedAdler)
		r.word(lzopPackedCRC)
	}
	switch {
	case r.err != nil:
	case size > lzopMaxBlock || packed > size:
		r.err = errLZO
	default:
		r.err = r.memory.need(2 * int(size))
	}
	if r.err != nil {
		return
	}
	if r.text = r.take(int(packed)); packed < size && r.err == nil {
		r.block, r.err = unpackLZO(slices.Grow(r.block[:0], int(size)), r.text, int(size))
		r.text = r.block
	}
	if r.err == nil && (r.flags&lzopAdler != 0 && adler != adler32.Checksum(r.text) || r.flags&lzopCRC != 0 && crc != crc32.ChecksumIEEE(r.text)) {
		r.err = errChecksum
	}
}

// An lzoInput gives 0xff past its end, which its user must check.
type lzoInput struct {
	bytes []byte
	at    int
}

func (in *lzoInput) byte() int {
	if in.at++; in.at > len(in.bytes) {
		return 0xff
	}
	return int(in.bytes[in.at-1])
}

// length takes the bits of an instruction that a mask leaves. If those are 0, it goes on in the next bytes.
func (in *lzoInput) length(instruction, mask int) int {
	if instruction&mask != 0 {
		return instruction & mask
	}
	length, b := mask, in.byte()
	for ; b == 0 && length < lzopMaxBlock; b = in.byte() {
		length += 0xff
	}
	return length + b
}

// unpackLZO reads a block of LZO1X. Each instruction is a match and up to three literals, or a longer run of literals.
func unpackLZO(text, packed []byte, size int) ([]byte, error) {
	const farFrom = 16 << 10
	in, literals := lzoInput{bytes: packed}, 0
	for {
		length, distance := 0, 0
		switch b := in.byte(); {
		case in.at == 1 && b > 17:
			literals = b - 17
		case b >= 64:
			length, distance, literals = 1+b>>5, 1+b>>2&7+in.byte()<<3, b&3
		case b >= 32:
			length = 2 + in.length(b, 31)
			word := in.byte() | in.byte()<<8
			distance, literals = 1+word>>2, word&3
		case b >= 16:
			length = 2 + in.length(b, 7)
			word := in.byte() | in.byte()<<8
			if distance, literals = farFrom+b&8<<11+word>>2, word&3; distance == farFrom && len(text) == size {
				return text, nil
			}
		case literals == 0:
			literals = 3 + in.length(b, 15)
		case literals < 4:
			length, distance, literals = 2, 1+b>>2+in.byte()<<2, b&3
		default:
			length, distance, literals = 3, 2049+b>>2+in.byte()<<2, b&3
		}
		if distance > len(text) || length+literals > size-len(text) || literals > len(packed)-in.at {
			return nil, errLZO
		}
		for range length {
			text = append(text, text[len(text)-distance])
		}
		text = append(text, packed[in.at:in.at+literals]...)
		in.at += literals
	}
}
