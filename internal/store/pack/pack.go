// Package pack reads and writes the frames of pack files.
//
// A pack is [Header] and then frames, each an object record and its CRC-32C.
// The checksum is mixed with the frame's place, so a frame is valid only where
// it was written: not in a swapped file, nor inside a published copy of a pack.
package pack

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"syscall"

	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/store/disk"
)

// Header starts every pack.
const Header = "slipway pack 1\n\x00"

const maxFrame = object.MaxHeaderSize + object.MaxSize + disk.ChecksumSize

// ErrChecksum is a frame that is not as it was written.
var ErrChecksum = errors.New("wrong checksum")

// ErrUnreadable is a scan that has ended, but met sectors that the disk would not give.
var ErrUnreadable = errors.New("some sectors can't be read")

// Name returns the file name of a pack.
func Name(number uint32) string { return fmt.Sprintf("%08d.pack", number) }

// ParseName undoes [Name].
func ParseName(name string) (number uint32, ok bool) {
	n, err := strconv.ParseUint(strings.TrimSuffix(name, ".pack"), 10, 32)
	return uint32(n), err == nil && n > 0 && Name(uint32(n)) == name
}

// Place is where a frame starts.
type Place struct{ Pack, Offset uint32 }

func (p Place) mask() uint32 { return p.Pack*0x9e3779b1 ^ p.Offset }

// Frames are records with their checksums, end to end. They have no place until
// [Frames.Bind].
type Frames struct {
	Bytes []byte
	ends  []uint32
}

// Add appends a record's frame, and returns its length. crc is the record's [object.Record.Checksum]
// from when it was last proved right. One that was made here would vouch for any bit that has flipped since.
func (f *Frames) Add(r object.Record, crc uint32) uint32 {
	start := len(f.Bytes)
	f.Bytes = r.Append(f.Bytes)
	f.Bytes = binary.LittleEndian.AppendUint32(f.Bytes, crc)
	f.ends = append(f.ends, uint32(len(f.Bytes)))
	return uint32(len(f.Bytes) - start)
}

// Bind ties unbound frames to the place of the first. A second call with the
// same place unbinds them.
func (f *Frames) Bind(first Place) {
	p := first
	for _, end := range f.ends {
		sum := f.Bytes[end-disk.ChecksumSize:]
		binary.LittleEndian.PutUint32(sum, binary.LittleEndian.Uint32(sum)^p.mask())
		p.Offset = first.Offset + end
	}
}

// Reset drops the frames and keeps their memory.
func (f *Frames) Reset() {
	f.Bytes = f.Bytes[:0]
	f.ends = f.ends[:0]
}

// Parse reads the frame at the start of b, which was read from the given place.
// The record shares b's memory.
func Parse(b []byte, p Place) (r object.Record, length int, err error) {
	r, rest, err := object.ParseRecord(b)
	if err != nil {
		return object.Record{}, 0, err
	}
	end := len(b) - len(rest)
	if len(rest) < disk.ChecksumSize || binary.LittleEndian.Uint32(rest) != disk.Checksum(b[:end])^p.mask() {
		return object.Record{}, 0, ErrChecksum
	}
	return r, end + disk.ChecksumSize, nil
}

// RawFrameLength returns the length of an uncompressed object's frame.
func RawFrameLength(size uint64) uint32 {
	var number [binary.MaxVarintLen64]byte
	return uint32(len(object.ID{})+1+2*binary.PutUvarint(number[:], size)+disk.ChecksumSize) + uint32(size)
}

// LengthAt returns the length of the frame at an offset, if its header says that it has an object.
// Only [Parse] can tell whether that is true.
func LengthAt(file io.ReaderAt, offset uint32, id object.ID) (length uint32, ok bool) {
	var buf [object.MaxHeaderSize]byte
	if _, err := file.ReadAt(buf[:], int64(offset)); err != nil {
		return 0, false
	}
	numbers := buf[len(id)+1:]
	_, first := binary.Uvarint(numbers)
	data, second := binary.Uvarint(numbers[max(first, 0):])
	if object.ID(buf[:]) != id || first <= 0 || second <= 0 || data > object.MaxSize {
		return 0, false
	}
	return uint32(len(id)+1+first+second+disk.ChecksumSize) + uint32(data), true
}

// Item is a frame found by [Scan].
type Item struct {
	object.Record
	Place
	Length uint32
	CRC    uint32 // for [Frames.Add]
}

// Scan calls each for the good frames between two offsets of a pack, stepping
// over damage. An item's data is valid only during the call. intact says that
// good frames filled the whole range. If sectors could not be read, it steps over
// those too, and fails at the end with [ErrUnreadable].
func Scan(file io.ReaderAt, number uint32, from, to int64, each func(Item) error) (intact bool, err error) {
	from = max(from, int64(len(Header)))
	w := window{file: file, next: from, end: to, buf: make([]byte, max(0, min(to-from, 4*int64(maxFrame))))}
	intact = true
	for at := from; at < to; {
		if err := w.fill(); err != nil {
			return false, err
		}
		if len(w.unread) == 0 {
			return false, w.unreadable // the file was cut
		}
		item := Item{Place: Place{number, uint32(at)}}
		record, length, err := Parse(w.unread, item.Place)
		if err == nil && !intact {
			// Past damage, this may be the inside of a file made to look like a frame.
			_, err = record.Verify()
		}
		if err != nil {
			intact = false
			length = nextCandidate(w.unread)
		} else {
			item.Record = record
			item.Length = uint32(length)
			item.CRC = binary.LittleEndian.Uint32(w.unread[length-disk.ChecksumSize:]) ^ item.mask()
			if err := each(item); err != nil {
				return false, err
			}
		}
		w.unread = w.unread[length:]
		at += int64(length)
	}
	return intact && w.unreadable == nil, w.unreadable
}

// nextCandidate returns the first offset after 0 at which a frame might start.
func nextCandidate(b []byte) int {
	var zero object.ID
	i := 1
	for ; i+len(zero) < len(b); i++ {
		if object.Codec(b[i+len(zero)]) <= object.Zstd && !bytes.HasPrefix(b[i:], zero[:]) {
			break
		}
	}
	return i
}

// window keeps at least a whole frame of a file in memory.
type window struct {
	file        io.ReaderAt
	next, end   int64 // the part not yet read
	buf, unread []byte
	unreadable  error // nil until a sector fails
}

func (w *window) fill() error {
	if len(w.unread) >= maxFrame || w.next == w.end {
		return nil
	}
	kept := copy(w.buf, w.unread)
	room := w.buf[kept:min(int64(len(w.buf)), int64(kept)+w.end-w.next)]
	n, err := w.file.ReadAt(room, w.next)
	if errors.Is(err, syscall.EIO) {
		n, err = w.readSectors(room)
	}
	w.unread = w.buf[:kept+n]
	w.next += int64(n)
	if errors.Is(err, io.EOF) {
		w.end = w.next
		err = nil
	}
	return err
}

// readSectors reads the next bytes a sector at a time, with zeros for those that fail.
func (w *window) readSectors(b []byte) (n int, err error) {
	for n < len(b) && err == nil {
		at := w.next + int64(n)
		piece := b[n:min(len(b), n+disk.Sector-int(at%disk.Sector))]
		var read int
		read, err = w.file.ReadAt(piece, at)
		if errors.Is(err, syscall.EIO) {
			w.unreadable = fmt.Errorf("%w: %w", ErrUnreadable, err)
			clear(piece)
			read = len(piece)
			err = nil
		}
		n += read
	}
	return n, err
}
