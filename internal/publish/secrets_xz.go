package publish

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/ulikunitz/xz/lzma"
)

const (
	xzMagic = "\xfd7zXZ\x00"
	// xzEdge is the length of a stream's header, and of its footer.
	xzEdge = 12
	// xzLookahead is how much of a block is looked at for its end.
	xzLookahead = 64 << 10
)

var errXZ = errors.New("an xz stream that can't be searched")

// An xzReader decodes the blocks of xz streams, and verifies no checksum. The xz package would
// allocate the window that each block asks for, which is 64 MiB for a few bytes from xz -9.
type xzReader struct {
	source   *tape
	allocate func(window int) bool // reports whether the search can afford that

	stream int64 // its offset in source
	check  int   // the length of each block's checksum
	block  io.Reader
}

func openXZ(source *tape, allocate func(int) bool) (io.Reader, error) {
	r := &xzReader{source: source, allocate: allocate}
	return r, r.beginStream()
}

func (r *xzReader) Read(p []byte) (int, error) {
	for r.block == nil {
		if err := r.advance(); err != nil {
			return 0, err
		}
	}
	n, err := r.block.Read(p)
	if errors.Is(err, io.EOF) {
		r.block = nil
		err = r.skipPadded(r.check)
	}
	return n, err
}

// beginStream returns [io.EOF] if no stream follows.
func (r *xzReader) beginStream() error {
	head, _ := r.source.peek(xzEdge)
	if len(head) < xzEdge || !bytes.HasPrefix(head, []byte(xzMagic)) {
		return io.EOF
	}
	r.stream = r.source.offset()
	r.check = 0
	if kind := head[7] & 0x0f; kind > 0 {
		r.check = 4 << ((kind - 1) / 3)
	}
	r.source.skip(xzEdge)
	return nil
}

// skipPadded passes the padding up to a multiple of four bytes, and n more.
func (r *xzReader) skipPadded(n int) error {
	if _, err := io.CopyN(io.Discard, r.source, (r.stream-r.source.offset())&3+int64(n)); err != nil {
		return errXZ
	}
	return nil
}

// advance begins the next block, or else the next stream.
func (r *xzReader) advance() error {
	words, err := r.source.ReadByte()
	switch {
	case err != nil:
		return errXZ
	case words == 0:
		return r.endStream()
	}
	header := make([]byte, 4*int(words)+3)
	if _, err := io.ReadFull(r.source, header); err != nil {
		return errXZ
	}
	// Flags say which sizes come before the filters. LZMA2 must be the only filter.
	fields := bytes.NewBuffer(header[1:])
	for _, size := range []byte{0x40, 0x80} {
		if header[0]&size != 0 {
			_, _ = binary.ReadUvarint(fields) // a bad one leaves no filter
		}
	}
	filter := fields.Next(3)
	if header[0]&3 != 0 || len(filter) < 3 || filter[0] != 0x21 {
		return errXZ
	}
	asked, err := lzma.DecodeDictCap(filter[2])
	chunks, _ := r.source.peek(xzLookahead)
	window := max(lzma.MinDictCap, neededWindow(chunks, asked))
	if err != nil || window > maxWindow || !r.allocate(int(window)) {
		return errXZ
	}
	r.block, err = lzma.Reader2Config{DictCap: int(window)}.NewReader2(r.source)
	return err
}

// endStream passes the index, the footer and any padding.
func (r *xzReader) endStream() error {
	records, err := binary.ReadUvarint(r.source)
	for i := uint64(0); err == nil && i/2 < records; i++ {
		_, err = binary.ReadUvarint(r.source)
	}
	if err != nil || r.skipPadded(4) != nil { // the index's checksum
		return errXZ
	}
	if footer, _ := r.source.peek(xzEdge); len(footer) < xzEdge || !bytes.HasSuffix(footer, []byte("YZ")) {
		return errXZ
	}
	r.source.skip(xzEdge)
	for {
		if next, _ := r.source.peek(4); string(next) != "\x00\x00\x00\x00" {
			return r.beginStream()
		}
		r.source.skip(4)
	}
}

// neededWindow returns what LZMA2 chunks decode to, if their end is in sight and that is less than asked.
func neededWindow(chunks []byte, asked int64) int64 {
	var total int64
	for at := 0; at+5 <= len(chunks); {
		control := chunks[at]
		size := int(binary.BigEndian.Uint16(chunks[at+1:])) + 1
		switch {
		case control == 0:
			return min(total, asked)
		case control < 0x80: // stored
			at += 3 + size
		default:
			size += int(control&0x1f) << 16
			at += 5 + int(binary.BigEndian.Uint16(chunks[at+3:])) + 1
			if control >= 0xc0 { // with a byte of properties
				at++
			}
		}
		total += int64(size)
	}
	return asked
}
