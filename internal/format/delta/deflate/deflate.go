// Package deflate takes the Huffman coding off a gzip file, and puts it back bit
// for bit. It never inflates the file, and needs no particular compressor.
//
// What lies under the coding is a stream of tokens: literal bytes, and matches
// that repeat earlier ones (RFC 1951). An edit changes every later bit of a gzip
// file, but only the tokens near it, so a delta of tokens is small.
//
// Tokens are spelled in bytes, so that an ordinary byte delta can compare them:
//
//	b                          the literal b, unless it is 0xff
//	0xff 0x00 0x00 0x80        the literal 0xff
//	0xff length-3 distance-1   a match; the distance takes two bytes, low first
//
// All input is untrusted.
package deflate

import "errors"

const (
	escape        = 0xff
	escapedSize   = 4
	escapedEscape = escape | 0x80<<24 // the literal 0xff, as a little-endian word
)

// The alphabets of RFC 1951, section 3.2.5 and 3.2.7.
const (
	endOfBlock      = 256
	firstLength     = 257
	literalSymbols  = 286 // literals, the end of a block, and lengths
	distanceSymbols = 30
	headerSymbols   = 19 // with which a dynamic block's header spells its code lengths
	maxCodeBits     = 15
	maxHeaderBits   = 7
)

// A block begins with a bit that marks the last one, and two for its type.
const (
	typeBits    = 3
	typeStored  = 0
	typeFixed   = 1
	typeDynamic = 2
)

// The header symbols that stand for several code lengths.
const (
	repeatPrevious = 16 // 3 to 6 times
	repeatZero     = 17 // 3 to 10 times
	repeatZeroLong = 18 // 11 to 138 times
)

// headerOrder is the order in which a header gives its own code's lengths.
var headerOrder = [headerSymbols]uint8{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}

// A valueRange is what a length or distance symbol stands for: base, plus a
// number of that many extra bits. Lengths count from 3, and distances from 1.
type valueRange struct {
	base  uint16
	extra uint8
}

var (
	lengthRanges   = append(valueRanges(literalSymbols-firstLength-1, 4), valueRange{base: 255})
	distanceRanges = valueRanges(distanceSymbols, 2)
)

// valueRanges returns adjoining ranges that double in size after each group,
// from the second group on.
func valueRanges(count, group int) []valueRange {
	ranges := make([]valueRange, count)
	base := 0
	for symbol := range ranges {
		extra := max(symbol/group-1, 0)
		ranges[symbol] = valueRange{uint16(base), uint8(extra)}
		base += 1 << extra
	}
	return ranges
}

var (
	// ErrMalformed is input that breaks the format.
	ErrMalformed = errors.New("malformed deflate stream")
	// ErrTooLarge is input that has more tokens or blocks than its limit.
	ErrTooLarge = errors.New("deflate stream is too large")
)
