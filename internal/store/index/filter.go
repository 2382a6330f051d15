package index

import (
	"io"
	"sync"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/disk"
)

// Each run has a Bloom filter that keeps an ID's bits in one word of eight bytes. The words are in
// the order of the IDs. A small run's filter is in its trailer, and stays in memory. A large run's
// is paged: it is read a checksummed block at a time, from the system's cache, where it takes a
// 35th of the run's room.

const (
	itemsPerWord = 5 // 12.8 bits an item: about 1% false positives
	wordSize     = 8

	filterBlockWords = 63
	filterBlockSize  = filterBlockWords*wordSize + disk.ChecksumSize
)

// maxResidentFilter is the most items whose filter stays in memory. Tests lower it.
var maxResidentFilter = 2 << 20

// wordOf returns which of so many words has an ID's bits.
func wordOf(id *object.ID, words int) int { return int(uint64(prefix(id)) * uint64(words) >> 32) }

// filterBits needs no hash function, since an ID is a hash. A delta has other bits than an entry,
// so that a lookup with no use for counts doesn't read it.
func filterBits(id *object.ID, delta bool) (bits uint64) {
	source := id[4:9]
	if delta {
		source = id[12:17]
	}
	for _, b := range source {
		bits |= 1 << (b & 63)
	}
	return bits
}

func addToWord(word []byte, item *Item) {
	le.PutUint64(word, le.Uint64(word)|filterBits(&item.ID, item.isDelta()))
}

func (r runInfo) hasFilter() bool { return r.FilterWords+r.FilterBlocks > 0 }

var filterBlocks = sync.Pool{New: func() any { return new([filterBlockSize]byte) }}

// filterWord returns the word that would have an ID's bits.
func (r *run) filterWord(id *object.ID) (uint64, error) {
	if r.FilterWords > 0 {
		return le.Uint64(r.filter[wordSize*wordOf(id, r.FilterWords):]), nil
	}
	if !r.hasFilter() {
		return ^uint64(0), nil
	}
	buf := filterBlocks.Get().(*[filterBlockSize]byte)
	defer filterBlocks.Put(buf)
	word := wordOf(id, r.FilterBlocks*filterBlockWords)
	block, err := r.readFilterBlock(buf, word/filterBlockWords)
	if err != nil {
		return 0, err
	}
	return le.Uint64(block[wordSize*(word%filterBlockWords):]), nil
}

func (r *run) readFilterBlock(buf *[filterBlockSize]byte, number int) ([]byte, error) {
	return r.readChecked(buf[:], r.rowsEnd()+int64(number)*filterBlockSize)
}

// writePagedFilter reads the run's items back, so that the filter is never whole in memory.
func (r *run) writePagedFilter(out io.Writer) error {
	r.FilterBlocks = r.Items/(itemsPerWord*filterBlockWords) + 1
	block := make([]byte, filterBlockWords*wordSize, filterBlockSize)
	next := r.cursor()
	var item Item
	more, err := next(&item)
	for number := range r.FilterBlocks {
		clear(block)
		for ; more; more, err = next(&item) {
			word := wordOf(&item.ID, r.FilterBlocks*filterBlockWords)
			if word/filterBlockWords > number {
				break
			}
			addToWord(block[wordSize*(word%filterBlockWords):], &item)
		}
		if err != nil {
			return err
		}
		if _, err := out.Write(disk.AppendChecksum(block)); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) checkPagedFilter() error {
	r.file.Prefetch(r.rowsEnd(), r.size()-r.rowsEnd())
	var buf [filterBlockSize]byte
	for number := range r.FilterBlocks {
		if _, err := r.readFilterBlock(&buf, number); err != nil {
			return err
		}
	}
	return nil
}
