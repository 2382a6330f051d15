package pack

import (
	"encoding/binary"
	"io"
	"iter"
	"slices"

	"github.com/harborline/slipway/internal/format/object"
)

// SummaryRowSize is that of an object's ID, its frame's length and its plain size.
const SummaryRowSize = 32 + 4 + 4

// A Summary has a row for each frame of an intact pack, in order.
type Summary []byte

// Add appends the next frame's row.
func (s *Summary) Add(item Item) {
	row := binary.LittleEndian.AppendUint32(append(*s, item.ID[:]...), item.Length)
	*s = binary.LittleEndian.AppendUint32(row, uint32(item.Size))
}

// Items yields the frames as [Scan] would, without their data and checksums. The summary must fit the pack.
func (s Summary) Items(number uint32) iter.Seq[Item] {
	return func(yield func(Item) bool) {
		item := Item{Place: Place{number, uint32(len(Header))}}
		for row := range slices.Chunk(s, SummaryRowSize) {
			item.Offset += item.Length
			item.ID, row = object.ID(row), row[len(item.ID):]
			item.Length, item.Size = binary.LittleEndian.Uint32(row), int(binary.LittleEndian.Uint32(row[4:]))
			if !yield(item) {
				return
			}
		}
	}
}

// Fits reports whether the rows add up to a pack's size, and the first and the last are true of it.
func (s Summary) Fits(file io.ReaderAt, number uint32, size int64) bool {
	if len(s) == 0 || len(s)%SummaryRowSize != 0 {
		return false
	}
	var first, last Item
	for last = range s.Items(number) {
		if first.Length == 0 {
			first = last
		}
	}
	return int64(last.Offset)+int64(last.Length) == size && first.IsIn(file) && last.IsIn(file)
}

// IsIn reports whether a pack has a good frame of the item's object at its place.
func (item Item) IsIn(file io.ReaderAt) bool {
	frame := make([]byte, min(int(item.Length), maxFrame))
	if _, err := file.ReadAt(frame, int64(item.Offset)); err != nil {
		return false
	}
	record, _, err := Parse(frame, item.Place)
	return err == nil && record.ID == item.ID
}
