package catalog

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"errors"
	"io"
	"iter"
	"syscall"

	"github.com/harborline/slipway/internal/store/disk"
)

// bufferSize is how much of the log is read or written at once.
const bufferSize = 1 << 20

var gap = bytes.Repeat([]byte{'\n'}, disk.Sector)

// writeTwice writes the lines for some values, then a sector of newlines, and then the same lines
// again. out must keep its own error.
func writeTwice(out io.Writer, values iter.Seq2[string, []byte]) {
	var line []byte
	for _, before := range [][]byte{nil, gap} {
		_, _ = out.Write(before)
		for key, value := range values {
			if len(value) > bufferSize {
				writeLongLine(out, key, value)
				continue
			}
			line = appendLine(line[:0], key, value)
			_, _ = out.Write(line)
		}
	}
}

func encode(values page) []byte {
	var out bytes.Buffer
	writeTwice(&out, values.sorted())
	return out.Bytes()
}

// appendLine gives a line two newlines of its own, so that no single byte joins two lines.
func appendLine(dst []byte, key string, value []byte) []byte {
	unit := disk.AppendChecksum(append(appendField(nil, []byte(key)), value...))
	return append(base64.StdEncoding.AppendEncode(append(dst, '\n'), unit), '\n')
}

// writeLongLine writes what appendLine gives, with no copy of the value. out must keep its own error.
func writeLongLine(out io.Writer, key string, value []byte) {
	_, _ = out.Write(gap[:1])
	head, text := appendField(nil, []byte(key)), base64.NewEncoder(base64.StdEncoding, out)
	for _, part := range [][]byte{head, value, disk.ChecksumOfBoth(head, value)} {
		_, _ = text.Write(part)
	}
	_ = text.Close()
	_, _ = out.Write(gap[:1])
}

func parseLine(line []byte) (key string, value []byte, ok bool) {
	unit, err := base64.StdEncoding.AppendDecode(nil, line)
	if err != nil {
		return "", nil, false
	}
	data, ok := disk.CutChecksum(unit)
	if !ok {
		return "", nil, false
	}
	name, value, ok := cutField(data)
	return string(name), value, ok
}

// readLines calls each for the log's lines. It reads around one bad sector and returns that
// sector's error. It fails at a second.
func readLines(dir disk.Dir, each func(line []byte)) (badSector, err error) {
	file := dir.File(FileName, nil)
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	file.DropCache(0)
	source := &sectorSkipper{file: file}
	lines := bufio.NewScanner(io.NewSectionReader(source, 0, size))
	lines.Buffer(make([]byte, min(size+1, bufferSize)), int(size+1))
	lines.Split(splitLine)
	for lines.Scan() {
		each(lines.Bytes())
	}
	return source.bad, lines.Err()
}

// splitLine is a [bufio.SplitFunc] that skips blank lines and padding.
func splitLine(data []byte, atEOF bool) (advance int, line []byte, _ error) {
	rest := bytes.TrimLeft(data, "\n\x00")
	skipped := len(data) - len(rest)
	line, _, ended := bytes.Cut(rest, []byte{'\n'})
	line, _, padded := bytes.Cut(line, []byte{0})
	if len(line) == 0 || (!ended && !padded && !atEOF) {
		return skipped, nil, nil
	}
	return skipped + len(line), line, nil
}

// A sectorSkipper reads a file, with newlines for one sector that can't be read.
type sectorSkipper struct {
	file   io.ReaderAt
	bad    error
	number int64 // of that sector
}

func (s *sectorSkipper) ReadAt(p []byte, offset int64) (int, error) {
	if n, err := s.file.ReadAt(p, offset); !errors.Is(err, syscall.EIO) {
		return n, err
	}
	for n := 0; n < len(p); {
		at := offset + int64(n)
		piece := p[n:min(len(p), n+disk.Sector-int(at%disk.Sector))]
		if _, err := s.file.ReadAt(piece, at); err != nil {
			if !errors.Is(err, syscall.EIO) || (s.bad != nil && s.number != at/disk.Sector) {
				return n, err
			}
			s.bad, s.number = err, at/disk.Sector
			copy(piece, gap)
		}
		n += len(piece)
	}
	return len(p), nil
}
