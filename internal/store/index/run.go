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

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/disk"
)

const (
	blockItems = 36
	blockSize  = blockItems*itemSize + disk.ChecksumSize // 2,020 bytes

	// A run that is read in order is buffered by bufferSize, and asked of the disk by prefetchSize.
	bufferSize   = 32 * blockSize
	prefetchSize = int64(64 * bufferSize)
)

// runInfo is what the checkpoint records of a run.
type runInfo struct {
	Number, Items int
	FilterWords   int
	FilterBlocks  int  `json:",omitempty"` // of a paged filter. A large run of format 1 has neither.
	RowBytes      int  `json:",omitempty"` // with their checksum
	Deltas        bool `json:",omitempty"` // some items are
}

func (r runInfo) name() string { return fmt.Sprintf("%08d.run", r.Number) }
func (r runInfo) blocks() int  { return (r.Items + blockItems - 1) / blockItems }
func (r runInfo) itemsEnd() int64 {
	return int64(r.Items)*EntryBytes + int64(r.blocks())*disk.ChecksumSize
}
func (r runInfo) trailerSize() int  { return 4*r.blocks() + wordSize*r.FilterWords + disk.ChecksumSize }
func (r runInfo) trailerEnd() int64 { return r.itemsEnd() + int64(r.trailerSize()) }
func (r runInfo) rowsEnd() int64    { return r.trailerEnd() + int64(r.RowBytes) }
func (r runInfo) size() int64       { return r.rowsEnd() + int64(r.FilterBlocks)*filterBlockSize }

// run is an immutable file of items sorted by ID: checksummed blocks, a trailer with the fences
// and any resident filter, the rows, and any paged filter. Fences cost 4/36 of a byte an item in
// memory, and filters 1.6 bytes for the newest few million items at most.
type run struct {
	runInfo
	lastSave uint32 // the newest whose entries it has
	file     *disk.File
	// These are as in the trailer, so that opening a run is one read.
	fences []byte // the prefix of each block's last ID
	filter []byte
}

func prefix(id *object.ID) uint32 { return binary.BigEndian.Uint32(id[:]) }

func openRun(dir disk.Dir, info runInfo) (*run, error) {
	r := &run{runInfo: info, file: dir.File(info.name(), nil)}
	r.file.NoReadAhead()
	trailer, err := r.readChecked(make([]byte, info.trailerSize()), info.itemsEnd())
	if err != nil {
		return nil, errors.Join(err, r.file.Close())
	}
	r.fences = trailer[:4*info.blocks()]
	r.filter = trailer[4*info.blocks():]
	return r, nil
}

// writeRun writes and syncs a run of at most limit items, which next yields in order.
func writeRun(dir disk.Dir, number, limit int, next cursor, rows sortedRows) (*run, error) {
	r := &run{runInfo: runInfo{Number: number}, fences: make([]byte, 0, 4*(limit/blockItems+1))}
	if limit <= maxResidentFilter {
		r.FilterWords = limit/itemsPerWord + 1
		r.filter = make([]byte, wordSize*r.FilterWords)
	}
	file, err := dir.Create(r.name())
	if err != nil {
		return nil, err
	}
	r.file = dir.File(r.name(), file)
	r.file.NoReadAhead()
	if err := r.fill(next, rows); err != nil {
		return nil, errors.Join(err, r.file.Remove())
	}
	return r, nil
}

func (r *run) fill(next cursor, rows sortedRows) error {
	out := bufio.NewWriterSize(io.NewOffsetWriter(r.file, 0), bufferSize)
	if err := r.writeItems(out, next); err != nil {
		return err
	}
	// Flush reports a failed write.
	_, _ = out.Write(disk.AppendChecksum(append(append(make([]byte, 0, r.trailerSize()), r.fences...), r.filter...)))
	if len(rows) > 0 {
		r.RowBytes, _ = out.Write(disk.AppendChecksum(rows))
	}
	if !r.hasFilter() {
		if err := out.Flush(); err != nil {
			return err
		}
		if err := r.writePagedFilter(out); err != nil {
			return err
		}
	}
	if err := out.Flush(); err != nil {
		return err
	}
	return r.file.Sync()
}

func (r *run) writeItems(out io.Writer, next cursor) error {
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
			r.Deltas = r.Deltas || item.isDelta()
			if r.FilterWords > 0 {
				addToWord(r.filter[wordSize*wordOf(&item.ID, r.FilterWords):], &item)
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
	return nil
}

var blocks = sync.Pool{New: func() any { return new([blockSize]byte) }}

// find costs one read. It returns noChange if the run has nothing for the ID.
func (r *run) find(id *object.ID) (Entry, error) {
	buf := blocks.Get().(*[blockSize]byte)
	defer blocks.Put(buf)
	first := sort.Search(r.blocks(), func(b int) bool { return le.Uint32(r.fences[4*b:]) >= prefix(id) })
	for b := first; b < r.blocks(); b++ {
		block, err := r.readBlocks(buf[:], b)
		if err == nil {
			block, err = r.check(block)
		}
		if err != nil {
			return Entry{}, err
		}
		i, found := sort.Find(len(block)/itemSize, func(i int) int { return bytes.Compare(id[:], block[i*itemSize:][:idSize]) })
		if found {
			return parseItem(block[i*itemSize:]).Entry, nil
		}
		if i < len(block)/itemSize {
			break // otherwise IDs with this prefix go on in the next block
		}
	}
	return noChange, nil
}

// cursor reads the run in order.
func (r *run) cursor() cursor {
	buf := make([]byte, min(int64(bufferSize), r.itemsEnd()))
	var ahead, block []byte
	var b int
	return func(item *Item) (more bool, err error) {
		if len(block) == 0 {
			if b == r.blocks() {
				return false, nil
			}
			if len(ahead) == 0 {
				if offset := int64(b) * int64(blockSize); offset%prefetchSize == 0 {
					r.file.Prefetch(offset, min(prefetchSize, r.itemsEnd()-offset))
				}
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

func (r *run) readChecked(buf []byte, offset int64) ([]byte, error) {
	if _, err := r.read(buf, offset); err != nil {
		return nil, err
	}
	return r.check(buf)
}

func (r *run) check(unit []byte) ([]byte, error) {
	data, ok := disk.CutChecksum(unit)
	if !ok {
		return nil, fmt.Errorf("%w: wrong checksum in %s", ErrDamaged, r.name())
	}
	return data, nil
}

// checkAll reads all of the run that isn't in memory.
func (r *run) checkAll() error {
	if _, err := r.file.Size(); err != nil {
		return fmt.Errorf("%w: %s is gone", ErrDamaged, r.name())
	}
	next := r.cursor()
	for item, more := new(Item), true; more; {
		var err error
		if more, err = next(item); err != nil {
			return err
		}
	}
	if _, err := overlayRows(nil, []*run{r}); err != nil {
		return err
	}
	return r.checkPagedFilter()
}
