package zstd

import (
	"bufio"
	"errors"
	"io"
)

const (
	frameMagic     = 0xfd2fb528
	skippableMagic = 0x184d2a50 // with any low four bits
	// markEvery is the least distance between marks.
	markEvery = 32 << 10
)

// IsZstd reports whether data begins as a frame does.
func IsZstd(data []byte) bool {
	magic := littleEndian(data, 4)
	return magic == frameMagic || magic&^15 == skippableMagic
}

// A Mark is a place in a file from which it can be parsed. The zero value is its start.
type Mark struct {
	Offset   uint64
	tables   Tables
	inFrame  bool
	checksum bool // the frame ends with one
}

// pass moves over the block or the frame header that data begins with. It returns a block's
// head and size, or nil for anything else. A frame that is to be skipped may end after data does.
func (m *Mark) pass(data []byte) (h *head, size int, err error) {
	if !m.inFrame {
		return nil, 0, m.passFrameHeader(data)
	}
	blockType, size, last := blockHeader(data)
	if blockType != typeRepeatedByte {
		if h, err = readHead(data, m.tables, false); err != nil {
			return nil, 0, err
		}
		m.tables = h.tables
	}
	m.Offset += uint64(size)
	m.inFrame = !last
	if last && m.checksum {
		m.Offset += 4
	}
	return h, size, nil
}

// passFrameHeader follows section 3.1.1.1.
func (m *Mark) passFrameHeader(data []byte) error {
	const singleSegment, hasChecksum = 0x20, 0x04
	if !IsZstd(data) {
		return ErrMalformed
	}
	word := littleEndian(data, 8)
	if uint32(word) != frameMagic {
		m.Offset += 8 + word>>32
		return nil
	}
	flags := byte(word >> 32)
	dictionary, contentSize := [...]uint64{0, 1, 2, 4}[flags&3], [...]uint64{0, 2, 4, 8}[flags>>6]
	m.Offset += 5 + dictionary + contentSize
	if flags&singleSegment == 0 || contentSize == 0 { // for the window's size, or else the content's
		m.Offset++
	}
	m.inFrame, m.checksum = true, flags&hasChecksum != 0
	return nil
}

// maxBlocksIn is generous to real compressors, and bounds what a contrived file can cost.
func maxBlocksIn(size uint64) uint64 { return size/128 + 64 }

// Scan returns marks that are up to 160 KiB apart, as far as a file is well formed. Blocks
// can be found only by following them from the start, but this reads just their heads.
func Scan(file io.Reader) ([]Mark, error) {
	const longest = blockHeaderSize + maxBlock
	in := bufio.NewReaderSize(file, 4*longest)
	marks := []Mark{{}}
	var m Mark
	for blocks := uint64(0); blocks <= maxBlocksIn(m.Offset); blocks++ {
		data, err := in.Peek(longest)
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, err
		}
		from := m.Offset
		if _, _, fault := m.pass(data); fault != nil {
			break
		}
		if _, err := io.CopyN(io.Discard, in, int64(m.Offset-from)); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if m.Offset >= marks[len(marks)-1].Offset+markEvery {
			marks = append(marks, m)
		}
	}
	return marks, nil //nolint:nilerr // a fault only ends the marks
}
