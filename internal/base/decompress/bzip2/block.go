package bzip2

import (
	"encoding/binary"
	"slices"
)

const (
	maxTables = 6
	// groupSize is how many symbols in a row use one table.
	groupSize = 50
)

// A block is the memory in which each is decoded.
type block struct {
	sum       uint32
	tables    [maxTables]table
	selectors []byte // the table of each group
	column    []byte
	unsorter
}

// read decodes a block from after its magic number. The text lasts until the next call.
func (b *block) read(in *bitReader, maxSize int) ([]byte, error) {
	b.sum = in.take(32)
	if in.take(1) == 1 {
		return nil, damaged("a block is randomised, as by bzip2 before 0.9.5")
	}
	first := int(in.take(24))
	var recent [256]byte
	used := readUsedBytes(in, recent[:0])
	tables := int(in.take(3))
	if used == 0 || tables < 2 || tables > maxTables {
		return nil, damaged("a block's header is wrong")
	}
	if err := b.readSelectors(in, tables); err != nil {
		return nil, err
	}
	for i := range tables {
		if err := b.tables[i].read(in, used+2); err != nil {
			return nil, err
		}
	}
	b.column = slices.Grow(b.column[:0], maxSize)
	size, err := b.readColumn(in, &recent, used+1, b.column[:maxSize])
	if err != nil {
		return nil, err
	}
	if first >= size {
		return nil, damaged("a block begins past its end")
	}
	return b.unsort(b.column[:size], first), nil
}

// readUsedBytes lists the bytes that a block has, and returns their number.
func readUsedBytes(in *bitReader, list []byte) int {
	rows := in.take(16)
	for row := range 16 {
		if rows<<row&0x8000 == 0 {
			continue
		}
		for set, i := in.take(16), 0; i < 16; i++ {
			if set<<i&0x8000 != 0 {
				list = append(list, byte(16*row+i))
			}
		}
	}
	return len(list)
}

func (b *block) readSelectors(in *bitReader, tables int) error {
	recent := [256]byte{0, 1, 2, 3, 4, 5}
	b.selectors = b.selectors[:0]
	for range in.take(15) {
		place := 0
		for in.take(1) == 1 {
			if place++; place == tables {
				return damaged("a group has no table")
			}
		}
		b.selectors = append(b.selectors, moveToFront(&recent, place))
	}
	return nil
}

func moveToFront(list *[256]byte, place int) byte {
	b := list[byte(place)]
	if place >= 8 {
		copy(list[1:], list[:place])
		list[0] = b
		return b
	}
	word, kept := binary.LittleEndian.Uint64(list[:]), ^uint64(0xff)<<(8*place&63)
	binary.LittleEndian.PutUint64(list[:], word&kept|word<<8&^kept|uint64(b))
	return b
}

// readColumn decodes the last byte of each of the text's rotations, in their sorted order, and returns their number.
// Symbols 0 and 1 are the digits of a run of the most recent byte. Each other but the end is a place among the recent ones.
func (b *block) readColumn(in *bitReader, recent *[256]byte, end int, column []byte) (size int, _ error) {
	weight := 1 // of a run's next digit
	for _, selector := range b.selectors {
		if in.fill(); in.cut {
			break
		}
		t, window, at := &b.tables[selector], in.window, in.at
		for range groupSize {
			word := wordAt(window, at)
			entry := int(t.short[word>>(64-shortCode)])
			symbol, length := entry>>5, entry&31
			if length == 0 {
				symbol, length = t.long(word)
			}
			at += length
			count := 1
			switch {
			case length == 0:
				in.at = at + maxCode
				return 0, damaged("a code is unknown")
			case symbol < 2:
				count, weight = weight<<symbol, 2*weight
			case symbol == end:
				in.at = at
				return size, nil
			default:
				weight = 1
				moveToFront(recent, symbol-1)
			}
			if count > len(column)-size {
				in.at = at
				return 0, damaged("a block is too long")
			}
			repeat(column[size:], recent[0], count)
			size += count
		}
		in.at = at
	}
	return 0, damaged("a block has no end")
}

// repeat writes a byte so many times. It may change the bytes after those.
func repeat(to []byte, b byte, count int) {
	i, word := 0, uint64(b)*0x0101010101010101
	for ; i < count && i+8 <= len(to); i += 8 {
		binary.LittleEndian.PutUint64(to[i:], word)
	}
	for ; i < count; i++ {
		to[i] = b
	}
}
