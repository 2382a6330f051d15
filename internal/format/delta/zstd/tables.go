package zstd

import "math/bits"

// A block's tables, in the order in which it describes them.
const (
	countTable = iota // for how many literals come before a match
	offsetTable
	lengthTable
	literalTable
)

// The modes of an FSE table.
const (
	modePredefined = iota
	modeOneSymbol
	modeDescribed
	modeRepeated
)

// Tables describes the tables that a block may take over from earlier ones: the three FSE
// tables, each after a byte for its mode, and then the Huffman table. Any may be empty.
type Tables [4]string

// alphabets has the FSE tables' symbols (section 3.1.1.3.2).
var alphabets = [literalTable]struct {
	symbols    int
	maxLog     uint8
	predefined distribution
}{
	countTable:  {36, 9, predefined(6, run{1, 4}, run{1, 3}, run{11, 2}, run{3, 1}, run{9, 2}, run{1, 3}, run{1, 2}, run{5, 1}, run{4, -1})},
	offsetTable: {32, 8, predefined(5, run{6, 1}, run{3, 2}, run{15, 1}, run{5, -1})},
	lengthTable: {53, 9, predefined(6, run{1, 1}, run{1, 4}, run{1, 3}, run{6, 2}, run{37, 1}, run{7, -1})},
}

// A run is so many symbols with one count.
type run struct{ symbols, count int16 }

func predefined(log uint8, runs ...run) distribution {
	d := distribution{log: log}
	counts := d.counts[:0]
	for _, r := range runs {
		for range r.symbols {
			counts = append(counts, r.count)
		}
	}
	return d
}

// A valueCode spells a number as a symbol, which gives a base, and extra bits.
type valueCode struct {
	bases [maxSymbols]uint32
	extra [maxSymbols]uint8
	// small gives the symbols of small numbers, less the first base. Past those, each symbol doubles the range.
	small [128]uint8
}

var (
	countCode  = newValueCode(0, 16, 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16)
	lengthCode = newValueCode(3, 32, 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16)
)

// newValueCode begins with so many plain symbols, which have no extra bits.
func newValueCode(first uint32, plain int, extra ...uint8) *valueCode {
	c := new(valueCode)
	copy(c.extra[plain:], extra)
	base := first
	for symbol := range plain + len(extra) {
		c.bases[symbol] = base
		for i := base - first; i < uint32(len(c.small)); i++ {
			c.small[i] = uint8(symbol)
		}
		base += 1 << c.extra[symbol]
	}
	return c
}

func (c *valueCode) symbol(value uint32) uint8 {
	value -= c.bases[0]
	if value < uint32(len(c.small)) {
		return c.small[value]
	}
	return (c.small[len(c.small)-1] + uint8(bits.Len32(value/uint32(len(c.small))))) % maxSymbols
}

// readTable reads the description of an FSE table, and returns its size.
func readTable(which int, mode byte, b []byte) (d distribution, size int, _ error) {
	alphabet := &alphabets[which]
	switch {
	case mode == modePredefined:
		return alphabet.predefined, 0, nil
	case mode == modeDescribed:
		return readDistribution(b, alphabet.symbols, alphabet.maxLog)
	case mode == modeOneSymbol && len(b) > 0 && int(b[0]) < alphabet.symbols:
		d.counts[b[0]] = 1
		return d, 1, nil
	}
	return d, 0, ErrMalformed
}

// A coder has the tables and the memory to decode or encode one block after another.
type coder struct {
	built   Tables
	fse     [literalTable]fseTable
	huffman huffmanTable

	reader    backReader
	literals  []byte
	sequences []sequence
}

// build makes the tables that a block uses.
func (c *coder) build(h *head) error {
	for which, description := range h.tables {
		if !h.uses[which] || description != "" && description == c.built[which] {
			continue
		}
		c.built[which] = ""
		if err := c.buildTable(which, []byte(description)); err != nil {
			return err
		}
		c.built[which] = description
	}
	return nil
}

func (c *coder) buildTable(which int, description []byte) error {
	if len(description) == 0 {
		return ErrMalformed
	}
	if which == literalTable {
		return c.huffman.reset(description)
	}
	d, _, err := readTable(which, description[0], description[1:])
	if err == nil {
		c.fse[which].reset(&d)
	}
	return err
}
