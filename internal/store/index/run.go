package index

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sort"
	"sync"

	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/store/disk"
)

const (
	blockItems = 36
	blockSize  = blockItems*itemSize + disk.ChecksumSize // 2,020 bytes

	// A run with more items than this has no filter. It is among the oldest and
	// is searched last, and its filter would be most of a server's memory.
	maxFiltered   = 2 << 20
	itemsPerWord  = 5 // 12.8 bits an item: about 1% false positives
	readAheadSize = 32 * blockSize
)

// runInfo is what the checkpoint records of a run.
type runInfo struct{ Number, Items, FilterWords int }

func (r runInfo) name() string { return fmt.Sprintf("%08d.run", r.Number) }
func (r runInfo) blocks() int  { return (r.Items + blockItems - 1) / blockItems }
func (r runInfo) itemsEnd() int64 {
	return int64(r.Items)*EntryBytes + int64(r.blocks())*disk.ChecksumSize
}
func (r runInfo) trailerSize() int { return 4*r.blocks() + 8*r.FilterWords + disk.ChecksumSize }

// run is an immutable file of items sorted by ID: checksummed blocks, then a
// trailer with the fences and the filter. Fences cost 4/36 of a byte an item in
// memory, and filters 1.6 bytes for the newest few million items at most.
type run struct {
	runInfo
	lastSave uint32 // the newest whose entries it has
	file     *disk.File
	// These are as in the trailer, so that opening a run is one read.
	fences []byte // the prefix of each block's last ID
	filter []byte // a Bloom filter that keeps each ID's bits in one word of eight bytes
}

func prefix(id *object.ID) uint32 { return binary.BigEndian.Uint32(id[:]) }

// filterBits needs no hash function, since an ID is a hash.
func (r *run) filterBits(id *object.ID) (word []byte, bits uint64) {
	for _, b := range id[4:9] {
		bits |= 1 << (b & 63)
	}
	return r.filter[uint64(prefix(id))*uint64(r.FilterWords)>>32*8:], bits
}

func openRun(dir disk.Dir, info runInfo) (*run, error) {
	r := &run{runInfo: info, file: dir.File(info.name(), nil)}
	trailer, err := r.read(make([]byte, info.trailerSize()), info.itemsEnd())
	if err == nil {
		trailer, err = r.check(trailer)
	}
	if err != nil {
		return nil, errors.Join(err, r.file.Close())
	}
	r.fences = trailer[:4*info.blocks()]
	r.filter = trailer[4*info.blocks():]
	return r, nil
}

// writeRun writes and syncs a run of at most limit items, which next yields in order.
func writeRun(dir disk.Dir, number, limit int, next cursor) (*run, error) {
	r := &run{runInfo: runInfo{Number: number}, fences: make([]byte, 0, 4*(limit/blockItems+1))}
	if limit <= maxFiltered {
		r.FilterWords = limit/itemsPerWord + 1
		r.filter = make([]byte, 8*r.FilterWords)
	}
	file, err := dir.Create(r.name())
	if err != nil {
		return nil, err
	}
	r.file = dir.File(r.name(), file)
	if err := r.fill(next); err != nil {
		return nil, errors.Join(err, r.file.Remove())
	}
	return r, nil
}

func (r *run) fill(next cursor) error {
	out := bufio.NewWriterSize(io.NewOffsetWriter(r.file, 0), readAheadSize)
	block := make([]byte, 0, blockSize)
	for more := true; more; {
		var item Item
		for block = block[:0]; len(block) < blockItems*itemSize; r.Items++ {
			var err error
			if more, err = next(&item); err != nil {
				return err
			} else if !more {
				break
			}
			block = item.append(block)
			if len(r.filter) > 0 {
				word, bits := r.filterBits(&item.ID)
				le.PutUint64(word, le.Uint64(word)|bits)
			}
		}
		if len(block) == 0 {
			break
		}
		r.fences = le.AppendUint32(r.fences, binary.BigEndian.Uint32(block[len(block)-itemSize:]))
		if _, err := out.Write(disk.AppendChecksum(block)); err != nil {
			return err
		}
	}
	trailer := append(append(make([]byte, 0, r.trailerSize()), r.fences...), r.filter...)
	if _, err := out.Write(disk.AppendChecksum(trailer)); err != nil {
		return err
	}
	if err := out.Flush(); err != nil {
		return err
	}
	return r.file.Sync()
}

var blocks = sync.Pool{New: func() any { return new([blockSize]byte) }}

func (r *run) mayHold(id *object.ID) bool {
	if len(r.filter) == 0 {
		return true
	}
	word, bits := r.filterBits(id)
	return le.Uint64(word)&bits == bits
}

// find costs one read.
func (r *run) find(id *object.ID) (e Entry, found bool, err error) {
	buf := blocks.Get().(*[blockSize]byte)
	defer blocks.Put(buf)
	first := sort.Search(r.blocks(), func(b int) bool { return le.Uint32(r.fences[4*b:]) >= prefix(id) })
	for b := first; b < r.blocks(); b++ {
		block, err := r.readBlocks(buf[:], b)
		if err == nil {
			block, err = r.check(block)
		}
		if err != nil {
			return Entry{}, false, err
		}
		i, found := sort.Find(len(block)/itemSize, func(i int) int { return bytes.Compare(id[:], block[i*itemSize:][:idSize]) })
		if found {
			return parseItem(block[i*itemSize:]).Entry, true, nil
		}
		if i < len(block)/itemSize {
			break // otherwise IDs with this prefix go on in the next block
		}
	}
	return Entry{}, false, nil
}

// cursor reads the run in order.
func (r *run) cursor() cursor {
	buf := make([]byte, min(int64(readAheadSize), r.itemsEnd()))
	var ahead, block []byte
	var b int
	return func(item *Item) (more bool, err error) {
		if len(block) == 0 {
			if b == r.blocks() {
				return false, nil
			}
			if len(ahead) == 0 {
				if ahead, err = r.readBlocks(buf, b); err != nil {
					return false, err
				}
			}
			n := min(len(ahead), blockSize)
			if block, err = r.check(ahead[:n]); err != nil {
				return false, err
			}
			ahead = ahead[n:]
			b++
		}
		*item = parseItem(block)
		block = block[itemSize:]
		return true, nil
	}
}

// readBlocks fills as much of buf as it can with the blocks from first on.
func (r *run) readBlocks(buf []byte, first int) ([]byte, error) {
	offset := int64(first) * int64(blockSize)
	return r.read(buf[:min(int64(len(buf)), r.itemsEnd()-offset)], offset)
}

func (r *run) read(buf []byte, offset int64) ([]byte, error) {
	_, err := r.file.ReadAt(buf, offset)
	if err != nil && !errors.Is(err, fs.ErrClosed) {
		err = fmt.Errorf("%w: read %s: %v", ErrDamaged, r.name(), err) //nolint:errorlint // a missing run must not look like a missing object
	}
	return buf, err
}

func (r *run) check(unit []byte) ([]byte, error) {
	data, ok := disk.CutChecksum(unit)
	if !ok {
		return nil, fmt.Errorf("%w: wrong checksum in %s", ErrDamaged, r.name())
	}
	return data, nil
}
