package deflate

import "encoding/binary"

// Literals and matches alternate at random, so a branch between them would take
// most of the time. Every token is therefore read as a first part and a distance,
// and tables do the rest.
const (
	// A first part is a literal below escape, or escapedFirst for that literal, or
	// a match's length counted from firstMatch.
	escapedFirst = escape + 1
	firstMatch   = escapedFirst + 1
	firstParts   = firstMatch + 256
	// noDistance is that of a literal. Its symbol is distanceSymbols.
	noDistance = 1 << 15
)

// A spelling is a symbol with its extra bits.
type spelling struct {
	symbol           uint16
	extra, extraBits uint8
}

// spellings gives each first part's.
var spellings = func() (s [firstParts]spelling) {
	for literal := range 256 {
		s[literal].symbol = uint16(literal)
	}
	for i, r := range lengthRanges {
		for extra := range 1 << r.extra {
			s[firstMatch+int(r.base)+extra] = spelling{uint16(firstLength + i), uint8(extra), r.extra}
		}
	}
	s[escapedFirst].symbol = escape
	return s
}()

var distanceSymbol = func() (symbols [noDistance + 1]uint8) {
	for symbol, r := range distanceRanges {
		for extra := range 1 << r.extra {
			symbols[int(r.base)+extra] = uint8(symbol)
		}
	}
	symbols[noDistance] = distanceSymbols
	return symbols
}()

// tokenAt returns four bytes of tokens, with zeros past their end.
func tokenAt(tokens []byte, i int) (word uint32) {
	if i+escapedSize <= len(tokens) {
		return binary.LittleEndian.Uint32(tokens[i:])
	}
	for n, b := range tokens[i:] {
		word |= uint32(b) << (8 * n)
	}
	return word
}

// splitToken reads the token at the low end of word. Any word is some token.
func splitToken(word uint32) (first uint32, distance uint16, size int) {
	escaped := (word&0xff + 1) >> 8 // 1 or 0, as is match
	match := escaped &^ (word >> 31)
	first = word&0xff + escaped + (1+word>>8&0xff)&-match
	return first, uint16(word>>16&-match | (1-match)*noDistance), int(1 + 3*escaped)
}

// oneIf compiles to no branch.
func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
