package indexfile

import (
	"encoding/binary"
	"math/bits"
)

// An xxh32 is the checksum of lz4's frames, with the seed 0. Its zero value has had no text.
type xxh32 struct {
	lanes   [4]uint32
	length  uint64
	pending []byte // less than a stripe
}

const (
	xxhPrime1 uint32 = 2654435761
	xxhPrime2 uint32 = 2246822519
	xxhPrime3 uint32 = 3266489917
	xxhPrime4 uint32 = 668265263
	xxhPrime5 uint32 = 374761393
	xxhStripe        = 16
)

func (x *xxh32) write(text []byte) {
	if x.length == 0 {
		first, second := xxhPrime1, xxhPrime2 // which overflow as constants
		x.lanes = [4]uint32{first + second, second, 0, -first}
	}
	x.length += uint64(len(text))
	if len(x.pending) > 0 {
		more := min(xxhStripe-len(x.pending), len(text))
		x.pending, text = x.addStripes(append(x.pending, text[:more]...)), text[more:]
	}
	x.pending = append(x.pending, x.addStripes(text)...)
}

func (x *xxh32) addStripes(text []byte) (rest []byte) {
	for ; len(text) >= xxhStripe; text = text[xxhStripe:] {
		for i, lane := range x.lanes {
			x.lanes[i] = bits.RotateLeft32(lane+binary.LittleEndian.Uint32(text[4*i:])*xxhPrime2, 13) * xxhPrime1
		}
	}
	return text
}

func (x *xxh32) sum() uint32 {
	h := xxhPrime5
	if x.length >= xxhStripe {
		h = bits.RotateLeft32(x.lanes[0], 1) + bits.RotateLeft32(x.lanes[1], 7) + bits.RotateLeft32(x.lanes[2], 12) + bits.RotateLeft32(x.lanes[3], 18)
	}
	h += uint32(x.length)
	rest := x.pending
	for ; len(rest) >= 4; rest = rest[4:] {
		h = bits.RotateLeft32(h+binary.LittleEndian.Uint32(rest)*xxhPrime3, 17) * xxhPrime4
	}
	for _, b := range rest {
		h = bits.RotateLeft32(h+uint32(b)*xxhPrime5, 11) * xxhPrime1
	}
	h = (h ^ h>>15) * xxhPrime2
	h = (h ^ h>>13) * xxhPrime3
	return h ^ h>>16
}
