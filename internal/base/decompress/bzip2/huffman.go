package bzip2

const (
	maxCode = 20 // bits
	// maxSymbols counts two for runs, the places after the first in a list of all bytes, and the end.
	maxSymbols = 258
	// Codes of up to shortCode bits are found by one look.
	shortCode = 10
)

// A table decodes one canonical Huffman code.
type table struct {
	// short has a symbol above its length's five bits, or 0.
	short [1 << shortCode]uint16
	// For each length, limit is past its last code, and offset leads from a code into sorted.
	limit, offset [maxCode + 1]int
	sorted        [maxSymbols]uint16
}

// read takes the length of each symbol's code. As in bzip2, the codes needn't add up.
func (t *table) read(in *bitReader, symbols int) error {
	var lengths [maxSymbols]int
	length := int(in.take(5))
	for symbol := range symbols {
		for length >= 1 && length <= maxCode && in.take(1) == 1 {
			length += 1 - 2*int(in.take(1))
		}
		if length < 1 || length > maxCode {
			return damaged("a code's length is out of range")
		}
		lengths[symbol] = length
	}
	t.short = [len(t.short)]uint16{}
	code, count := 0, 0
	for length := 1; length <= maxCode; length++ {
		code *= 2
		t.offset[length] = count - code
		for symbol, itsLength := range lengths[:symbols] {
			if itsLength != length {
				continue
			}
			if spare := shortCode - length; spare >= 0 && code < 1<<length {
				for i := range 1 << spare {
					t.short[code<<spare+i] = uint16(symbol<<5 | length)
				}
			}
			t.sorted[count] = uint16(symbol)
			code, count = code+1, count+1
		}
		t.limit[length] = code
	}
	return nil
}

// long decodes the top of a word that short lacks. The length is 0 if no code fits.
func (t *table) long(word uint64) (symbol, length int) {
	for length := shortCode + 1; length <= maxCode; length++ {
		if code := int(word >> (64 - length)); code < t.limit[length] {
			return int(t.sorted[code+t.offset[length]]), length
		}
	}
	return 0, 0
}
