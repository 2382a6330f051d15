package object

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/harborline/slipway/internal/base/fail"
)

// Codec says how a record's data encodes its plain bytes.
type Codec byte

const (
	// Raw data is the plain bytes.
	Raw Codec = 0
	// Zstd data is a Zstandard frame, shorter than the plain bytes.
	Zstd Codec = 1
	// Missing has no data. In a reply it says that the sender lacks the object.
	Missing Codec = 0xff
)

// MaxHeaderSize is the most bytes that [Record.AppendHeader] writes.
const MaxHeaderSize = len(ID{}) + 1 + 2*3

// Record is an object as it is stored and sent. Nothing vouches for it until
// [Record.Verify] has.
type Record struct {
	ID    ID
	Codec Codec
	Size  int // of the plain bytes
	Data  []byte
}

// Buffer has room for any record, with whatever frames it. Bulk transfers reuse
// these, since fresh memory for each object costs more than its hash does.
type Buffer [MaxSize + 256]byte

var buffers = sync.Pool{New: func() any { return new(Buffer) }}

// BorrowBuffer returns a buffer to use until [Buffer.Return].
func BorrowBuffer() *Buffer { return buffers.Get().(*Buffer) }

// Return gives the buffer up.
func (b *Buffer) Return() { buffers.Put(b) }

// AppendHeader appends everything that comes before the record's data.
func (r Record) AppendHeader(dst []byte) []byte {
	dst = append(append(dst, r.ID[:]...), byte(r.Codec))
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(r.Size)), uint64(len(r.Data)))
}

// Append appends the whole record.
func (r Record) Append(dst []byte) []byte { return append(r.AppendHeader(dst), r.Data...) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum returns the CRC-32C of what [Record.Append] appends.
func (r Record) Checksum() uint32 {
	header := r.AppendHeader(make([]byte, 0, MaxHeaderSize))
	return crc32.Update(crc32.Checksum(header, castagnoli), castagnoli, r.Data)
}

// ReadRecord reads one record into new memory. It returns [io.EOF] only between
// records, and [io.ErrUnexpectedEOF] inside one.
func ReadRecord(in *bufio.Reader) (Record, error) { return ReadRecordInto(in, nil) }

// ReadRecordInto is [ReadRecord] with the data in buf, if it fits.
func ReadRecordInto(in *bufio.Reader, buf []byte) (Record, error) {
	if _, err := in.Peek(1); err != nil {
		return Record{}, err
	}
	r, length, err := readHeader(in)
	if err == nil {
		r.Data = slices.Grow(buf[:0], length)[:length]
		_, err = io.ReadFull(in, r.Data)
	}
	if err != nil {
		return Record{}, unexpected(err)
	}
	return r, nil
}

// ParseRecord reads the record at the start of b, whose memory it shares.
func ParseRecord(b []byte) (r Record, rest []byte, err error) {
	in := bytes.NewReader(b)
	r, length, err := readHeader(in)
	if err == nil && length > in.Len() {
		err = io.EOF
	}
	if err != nil {
		return Record{}, nil, fail.As(fail.ErrCorrupt, "read record: %w", unexpected(err))
	}
	rest = b[len(b)-in.Len():]
	r.Data = rest[:length:length]
	return r, rest[length:], nil
}

func readHeader(in interface {
	io.Reader
	io.ByteReader
},
) (r Record, length int, err error) {
	var fixed [len(ID{}) + 1]byte
	if _, err = io.ReadFull(in, fixed[:]); err != nil {
		return Record{}, 0, err
	}
	r.ID = ID(fixed[:])
	r.Codec = Codec(fixed[len(ID{})])
	if r.Size, err = readLength(in); err != nil {
		return Record{}, 0, err
	}
	if length, err = readLength(in); err != nil {
		return Record{}, 0, err
	}
	return r, length, r.checkHeader(length)
}

// readLength reads a uvarint in its shortest form, of three bytes at most.
func readLength(in io.ByteReader) (int, error) {
	n := 0
	for shift := 0; shift < 21; shift += 7 {
		b, err := in.ReadByte()
		if err != nil {
			return 0, err
		}
		if b == 0 && shift > 0 {
			break
		}
		n |= int(b&0x7f) << shift
		if b < 0x80 {
			return n, nil
		}
	}
	return 0, fail.As(fail.ErrCorrupt, "record has a malformed or oversized length")
}

func (r Record) checkHeader(length int) error {
	switch {
	case r.Size > MaxSize:
		return fail.As(fail.ErrCorrupt, "object %s claims %d bytes; the limit is %d", r.ID, r.Size, MaxSize)
	case r.Codec == Raw && length == r.Size,
		r.Codec == Zstd && length < r.Size,
		r.Codec == Missing && length == 0 && r.Size == 0:
		return nil
	}
	return fail.As(fail.ErrCorrupt, "object %s has an impossible header: codec %d, %d bytes for %d", r.ID, r.Codec, length, r.Size)
}

func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// DataSize returns the size of the records as stored, without their headers.
func DataSize(records []Record) (size int) {
	for _, record := range records {
		size += len(record.Data)
	}
	return size
}
