package zstd

import "slices"

const blockHeaderSize = 3

// The types of a block, and the first two also of its literals.
const (
	typeRaw = iota
	typeRepeatedByte
	typeCompressed
	typeTreeless // literals that take over the last Huffman table
)

// A head is all of a block but its literals and its sequences.
type head struct {
	// before and after are the head's bytes on each side of the literals.
	before, after []byte
	// The bodies are the coded literals and sequences, unless the head was read alone.
	literalsBody, sequencesBody []byte

	literalsType      int
	literals, matches int // how many
	streams           int // of Huffman-coded literals
	tables            Tables
	uses, inherits    [len(Tables{})]bool
}

// blockHeader returns a block's type, and its size in the file.
func blockHeader(b []byte) (blockType, size int, last bool) {
	header := int(littleEndian(b, blockHeaderSize))
	blockType, size = header>>1&3, header>>3
	if blockType == typeRepeatedByte {
		size = 1
	}
	return blockType, blockHeaderSize + size, header&1 == 1
}

// readHead reads a raw or compressed block that follows others with these tables. b begins
// with the block or, if alone is set, is the head's bytes with no bodies among them.
func readHead(b []byte, tables Tables, alone bool) (*head, error) {
	blockType, size, _ := blockHeader(b)
	if alone && len(b) < blockHeaderSize || !alone && len(b) < size || size > blockHeaderSize+maxBlock {
		return nil, ErrMalformed
	}
	if !alone {
		b = b[:size]
	}
	h := &head{tables: tables}
	if blockType == typeRaw {
		h.before, h.literalsBody, h.literals = b[:blockHeaderSize], b[blockHeaderSize:], size-blockHeaderSize
		return h, nil
	}
	headSize, bodySize := h.readLiteralsHeader(b[blockHeaderSize:])
	headSize += blockHeaderSize
	if blockType != typeCompressed || bodySize < 0 || h.literals > maxBlock {
		return nil, ErrMalformed
	}
	if alone {
		bodySize = 0
	}
	if headSize+bodySize >= len(b) {
		return nil, ErrMalformed
	}
	h.before, h.literalsBody = b[:headSize], b[headSize:headSize+bodySize]
	return h, h.readSequencesHeader(b[headSize+bodySize:])
}

// readLiteralsHeader follows section 3.1.1.3.1. The sizes are for the caller to check.
func (h *head) readLiteralsHeader(b []byte) (size, bodySize int) {
	word := littleEndian(b, 5)
	h.literalsType = int(word & 3)
	format := word >> 2 & 3
	if h.literalsType < typeCompressed {
		size = [...]int{1, 2, 1, 3}[format]
		h.literals = int(littleEndian(b, size) >> min(2+size, 4))
		if h.literalsType == typeRepeatedByte {
			return size + 1, 0
		}
		return size, h.literals
	}
	size = [...]int{3, 3, 4, 5}[format]
	h.streams = [...]int{1, 4, 4, 4}[format]
	width := 4*size - 2
	h.literals, bodySize = int(word>>4&(1<<width-1)), int(word>>(4+width)&(1<<width-1))
	h.uses[literalTable], h.inherits[literalTable] = true, h.literalsType == typeTreeless
	if h.literalsType == typeTreeless || size >= len(b) {
		return size, bodySize
	}
	tableSize := huffmanSize(b[size])
	h.tables[literalTable] = string(b[size:min(size+tableSize, len(b))])
	return size + tableSize, bodySize - tableSize
}

// readSequencesHeader follows section 3.1.1.3.2.1.
func (h *head) readSequencesHeader(b []byte) error {
	word := int(littleEndian(b, 3))
	size := 1
	switch first := word & 0xff; {
	case first == 0xff:
		h.matches, size = word>>8+0x7f00, 3
	case first >= 0x80:
		h.matches, size = (first-0x80)<<8|word>>8&0xff, 2
	default:
		h.matches = first
	}
	if h.matches == 0 { // whatever follows is kept as it is
		h.after = b
		return nil
	}
	if size >= len(b) {
		return ErrMalformed
	}
	modes := b[size]
	size++
	for which := range literalTable {
		mode := modes >> (6 - 2*which) & 3
		h.uses[which], h.inherits[which] = true, mode == modeRepeated
		if mode == modeRepeated {
			continue
		}
		_, tableSize, err := readTable(which, mode, b[size:])
		if err != nil {
			return err
		}
		h.tables[which] = string(slices.Concat([]byte{mode}, b[size:size+tableSize]))
		size += tableSize
	}
	h.after, h.sequencesBody = b[:size], b[size:]
	return nil
}
