package publish

import (
	"archive/tar"
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"time"
)

const tarBlock = 512

// A tarStream reads a tar's members in turn. Only one goroutine can, and package
// tar spends most of that one's time on fields that a publish ignores. So plain
// headers are read here, and all others, the end and every fault are left to it.
type tarStream struct {
	source *bufio.Reader
	file   *io.SectionReader // what source reads, if that is an uncompressed file
	offset int64
	header tar.Header
}

// Read has no end of file. Package tar takes one between members for the end of
// the archive; this way only the real end marker is.
func (s *tarStream) Read(p []byte) (int, error) {
	n, err := s.source.Read(p)
	if s.offset += int64(n); n > 0 {
		return n, nil // the next call brings any error again
	} else if errors.Is(err, io.EOF) {
		err = errCutOff
	}
	return 0, err
}

// next returns the next member, whose content must then be read to its size.
func (s *tarStream) next() (header *tar.Header, content io.Reader, _ error) {
	padding := int(-s.offset & (tarBlock - 1))
	ahead, err := s.source.Peek(padding + tarBlock)
	if errors.Is(err, io.EOF) {
		return nil, nil, errCutOff
	} else if err != nil {
		return nil, nil, err
	}
	if readPlainHeader((*[tarBlock]byte)(ahead[padding:]), &s.header) {
		s.skip(padding + tarBlock)
		return &s.header, s, nil
	}
	s.skip(padding)
	member := tar.NewReader(s)
	header, err = member.Next()
	if err == nil && isVerbatim(header) {
		return header, s, nil
	}
	return header, member, err
}

// isVerbatim reports whether a member is a file whose bytes follow its header as they are.
func isVerbatim(h *tar.Header) bool {
	for key := range h.PAXRecords {
		if strings.HasPrefix(key, "GNU.sparse.") {
			return false
		}
	}
	return h.Typeflag == tar.TypeReg
}

func (s *tarStream) skip(peeked int) {
	_, _ = s.source.Discard(peeked)
	s.offset += int64(peeked)
}

// readPlainHeader fills in a member's kind, name, mode, size, time and link, if this
// block of a POSIX or GNU tar says all about them.
func readPlainHeader(b *[tarBlock]byte, h *tar.Header) bool {
	text := func(field []byte) string {
		field, _, _ = bytes.Cut(field, []byte{0})
		return string(field)
	}
	mode, size, sum, prefix := octal(b[100:108]), octal(b[124:136]), octal(b[148:155]), b[345:500]
	modified := octal(b[136:148])
	posix, gnu := string(b[257:265]) == "ustar\x0000", string(b[257:265]) == "ustar  \x00"
	switch kind := b[156]; {
	case kind != tar.TypeReg && (size != 0 || kind != tar.TypeDir && kind != tar.TypeSymlink && kind != tar.TypeLink),
		!posix && (!gnu || prefix[0] != 0 || prefix[12] != 0), // GNU has two times there
		b[508] != 0, // star's mark
		min(mode, size, modified) < 0, b[155] != ' ', sum != byteSum(b[:])-byteSum(b[148:156])+8*' ':
		return false
	}
	h.Typeflag, h.Name, h.Mode, h.Size, h.Linkname = b[156], text(b[:100]), mode, size, text(b[157:257])
	h.ModTime = time.Unix(modified, 0)
	if prefix[0] != 0 {
		h.Name = text(prefix) + "/" + h.Name
	}
	return true
}

// octal reads digits that fill a field up to its closing NUL, or returns -1.
func octal(field []byte) (n int64) {
	digits, end := field[:len(field)-1], field[len(field)-1]
	for _, digit := range digits {
		if digit < '0' || digit > '7' || end != 0 {
			return -1
		}
		n = 8*n + int64(digit-'0')
	}
	return n
}

// byteSum adds up a block, or whole words of one, in four lanes.
func byteSum(data []byte) int64 {
	const evenBytes = 0x00ff00ff00ff00ff
	var lanes uint64
	for ; len(data) > 0; data = data[8:] {
		word := binary.LittleEndian.Uint64(data)
		lanes += word&evenBytes + word>>8&evenBytes
	}
	return int64(lanes&0xffff + lanes>>16&0xffff + lanes>>32&0xffff + lanes>>48)
}
