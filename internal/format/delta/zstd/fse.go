package zstd

import "math/bits"

// An FSE table has at most so many states and symbols. The arrays are a power of two, so that a mask bounds an index.
const (
	maxStates  = 512
	maxSymbols = 64
)

// A distribution gives each symbol's share of 1<<log states. A rare one has -1, and gets one state.
type distribution struct {
	log    uint8
	counts [maxSymbols]int16
}

// readDistribution reads the description of a table (section 4.1.1), and returns its size.
func readDistribution(b []byte, symbols int, maxLog uint8) (d distribution, size int, _ error) {
	bit := 0
	peek := func(count int) int { return int(littleEndian(b[min(bit/8, len(b)):], 3)) >> (bit % 8) & (1<<count - 1) }
	d.log = uint8(5 + peek(4))
	bit += 4
	if d.log > maxLog {
		return d, 0, ErrMalformed
	}
	symbol := 0
	for left := 1 << d.log; left > 0; {
		if symbol >= symbols {
			return d, 0, ErrMalformed
		}
		// The values that are still possible take width bits, or one less for the smallest.
		width := bits.Len(uint(left + 1))
		spare := 1<<width - (left + 2)
		value := peek(width)
		if short := peek(width - 1); short < spare {
			value = short
			width--
		} else if value != short {
			value -= spare
		}
		bit += width
		count := value - 1
		d.counts[symbol] = int16(count)
		symbol++
		left -= max(count, -count)
		for more := count == 0; more; bit += 2 {
			symbol += peek(2)
			more = peek(2) == 3 && symbol < symbols
		}
	}
	if bit > 8*len(b) {
		return d, 0, ErrMalformed
	}
	return d, (bit + 7) / 8, nil
}

// A state gives a symbol, and leads to base plus the next so many bits.
type state struct {
	base         uint16
	symbol, bits uint8
}

// An fseTable decodes and encodes. Given the last state, there is only one way to
// encode some symbols, so nothing of the compressor's needs to be known but that.
type fseTable struct {
	log    uint8
	states [maxStates]state
	// bySymbol lists the states, each plus 1<<log, by their symbols and then in order.
	bySymbol [maxStates]uint16
	symbols  [maxSymbols]struct {
		first, count uint16 // in bySymbol
		bits         uint8  // those of its first state; its later ones may have one less
	}
}

func (t *fseTable) reset(d *distribution) {
	t.log = d.log
	size := 1 << d.log
	common, listed := size, uint16(0)
	for symbol, count := range d.counts {
		if count < 0 {
			common--
			t.states[common].symbol = uint8(symbol)
			count = 1
		}
		s := &t.symbols[symbol]
		s.first, s.count, s.bits = listed, uint16(count), d.log+1-uint8(bits.Len16(uint16(count)))
		listed += s.count
	}
	place, step := 0, size/2+size/8+3
	for symbol, count := range d.counts {
		for range count {
			t.states[place].symbol = uint8(symbol)
			place = (place + step) & (size - 1)
			for place >= common {
				place = (place + step) & (size - 1)
			}
		}
	}
	var seen [maxSymbols]uint16
	for i := range size {
		state := &t.states[i]
		s, rank := t.symbols[state.symbol], seen[state.symbol]
		seen[state.symbol]++
		t.bySymbol[s.first+rank] = uint16(size + i)
		state.bits = d.log + 1 - uint8(bits.Len16(s.count+rank))
		state.base = (s.count+rank)<<state.bits - uint16(size)
	}
}

// lastState returns the state, plus 1<<log, in which compressors end a stream whose last symbol is this.
func (t *fseTable) lastState(symbol uint8) uint32 {
	return uint32(t.bySymbol[t.symbols[symbol%maxSymbols].first%maxStates])
}

// before returns the state that gives a symbol and can lead to next, and how many of next's low
// bits that takes. Both are plus 1<<log.
func (t *fseTable) before(next uint32, symbol uint8) (_ uint32, count uint8) {
	s := &t.symbols[symbol%maxSymbols]
	count = s.bits - uint8((next-uint32(s.count)<<(s.bits&31))>>31)
	return uint32(t.bySymbol[(uint32(s.first)+next>>(count&31)-uint32(s.count))%maxStates]), count
}
