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

// A tarStream reads a tar's members in turn. That can't be done in parallel, and package tar
// spends most of its time on fields that a publish ignores. So simple headers are parsed here.
// Other headers, the end marker and every error are left to package tar.
type tarStream struct {
	source *bufio.Reader
	file   *io.SectionReader // what source reads, if that is an uncompressed file
	offset int64
	header tar.Header
}

// Read returns errCutOff in place of io.EOF. Package tar would take an EOF between members for
// the end of the archive, and so accept a truncated one.
func (s *tarStream) Read(p []byte) (int, error) {
	n, err := s.source.Read(p)
	s.offset += int64(n)
	if n > 0 {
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
	if err != nil {
		return header, member, err
	}
	if isVerbatim(header) {
		return header, s, nil
	}
	return header, member, nil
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
	mode := octal(b[100:108])
	size := octal(b[124:136])
	modified := octal(b[136:148])
	checksum := octal(b[148:155])
	kind := b[156]
	prefix := b[345:500]

	posix := string(b[257:265]) == "ustar\x0000"
	// GNU tar may keep two times where POSIX has the prefix.
	plainGNU := string(b[257:265]) == "ustar  \x00" && prefix[0] == 0 && prefix[12] == 0
	star := b[508] != 0
	if (!posix && !plainGNU) || star {
		return false
	}
	contentless := kind == tar.TypeDir || kind == tar.TypeSymlink || kind == tar.TypeLink
	if kind != tar.TypeReg && (!contentless || size != 0) {
		return false
	}
	if min(mode, size, modified) < 0 {
		return false
	}
	// The checksum is taken with its own field as eight spaces.
	if b[155] != ' ' || checksum != byteSum(b[:])-byteSum(b[148:156])+8*' ' {
		return false
	}

	h.Typeflag = kind
	h.Name = text(b[:100])
	h.Mode = mode
	h.Size = size
	h.Linkname = text(b[157:257])
	h.ModTime = time.Unix(modified, 0)
	if prefix[0] != 0 {
		h.Name = text(prefix) + "/" + h.Name
	}
	return true
}

// octal reads digits that fill a field up to its closing NUL, or returns -1.
func octal(field []byte) (n int64) {
	digits := field[:len(field)-1]
	end := field[len(field)-1]
	for _, digit := range digits {
		if digit < '0' || digit > '7' || end != 0 {
			return -1
		}
		n = 8*n + int64(digit-'0')
	}
	return n
}

// byteSum adds up the bytes of data, which is at most a block and a multiple of eight long. It
// keeps four 16-bit sums in one word, and so adds eight bytes at a time.
func byteSum(data []byte) int64 {
	const evenBytes = 0x00ff00ff00ff00ff
	var sums uint64
	for ; len(data) > 0; data = data[8:] {
		word := binary.LittleEndian.Uint64(data)
		sums += word&evenBytes + word>>8&evenBytes
	}
	return int64(sums&0xffff + sums>>16&0xffff + sums>>32&0xffff + sums>>48)
}
