// Package zstd takes the entropy coding off a Zstandard file (RFC 8878), and puts
// it back bit for bit. It never decompresses the file.
//
// Under the coding are sequences: some literal bytes, and then a match with a
// length and an offset. An edit changes the offset of every match that reaches
// across it, for megabytes, so offsets are kept apart and predicted: see [Offsets].
// The rest is spelled in bytes, which an ordinary byte delta can compare. Such a token is
//
//	the number of literals, the literals, and the match's length less 2
//
// with the numbers as uvarints. Literals that end a block have a 0 for the length.
//
// All input is untrusted.
package zstd

import (
	"encoding/binary"
	"errors"
)

const (
	// maxBlock bounds a block's bytes, and its literals.
	maxBlock = 128 << 10
	// lengthBias is what a token leaves out of its match's length, which is at least 3.
	lengthBias = 2
)

var (
	// ErrMalformed is input that breaks the format, or that couldn't be made again.
	ErrMalformed = errors.New("malformed zstd stream")
	// ErrTooLarge is input that is past one of its limits.
	ErrTooLarge = errors.New("zstd stream is too large")
)

// A Stream is tokens, and the offset of each of their matches.
type Stream struct {
	Tokens []byte
	// Offsets are as the format has them: 1 to 3 repeat recent ones, and the others are 3 over the distance.
	Offsets []uint32
}

// Limits bound the memory and time that decoding takes.
type Limits struct{ Tokens, Blocks int }

// splitToken reads the token at tokens[i:]. Its length is 0 if it has no match, and next is 0 if it is malformed.
func splitToken(tokens []byte, i int) (literals []byte, length uint32, next int) {
	if i < len(tokens) { // most have numbers of one byte
		if count := int(tokens[i]); count < 0x80 && i+1+count < len(tokens) && tokens[i+1+count]-1 < 0x7f {
			return tokens[i+1 : i+1+count], uint32(tokens[i+1+count]) + lengthBias, i + count + 2
		}
	}
	count, i := numberAt(tokens, i)
	if i == 0 || count >= len(tokens)-i {
		return nil, 0, 0
	}
	biased, next := numberAt(tokens, i+count)
	if biased > 0 {
		length = uint32(biased + lengthBias)
	}
	return tokens[i : i+count], length, next
}

// appendShort is append for what is usually a few bytes, or none. A copy of a fixed size needs no branch on that.
func appendShort(to, from []byte) []byte {
	const fixed = 16
	if len(from) > fixed || cap(from) < fixed || cap(to)-len(to) < fixed {
		return append(to, from...)
	}
	*(*[fixed]byte)(to[len(to):cap(to)]) = [fixed]byte(from[:fixed])
	return to[:len(to)+len(from)]
}

func numberAt(tokens []byte, i int) (number, next int) {
	value, size := binary.Uvarint(tokens[i:])
	if size <= 0 || value > maxBlock {
		return 0, 0
	}
	return int(value), i + size
}
