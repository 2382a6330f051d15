package publish

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"regexp"
	"strconv"
)

// To decode all packages would take 14 times the CPU; see journal/key-search.md. But a .deb or an RPM
// begins with the names of its files, so the few that may have a key's file can be told from the rest.

// maxFileList has room for about 100,000 names.
const maxFileList = 16 << 20

// keyFileMarks are in each name that keyFile matches, and far quicker to find.
var (
	keyFileMarks = []string{".key", ".env", ".toml", "lipway", "LIPWAY"}
	keyFile      = regexp.MustCompile(`(\.key|\.env|origin-\d+\.toml)[^\w-]|(?i:slipway)`)
)

// fileListOf returns where a package has its list of files, which may be past its first window. It is empty for any other file.
func fileListOf(head []byte) (start, end int) {
	switch {
	case bytes.HasPrefix(head, []byte(arMagic)): // debian-binary, and then control.tar
		_, end = arMember(head, len(arMagic))
		return arMember(head, end+end%2)
	case bytes.HasPrefix(head, []byte(rpmMagic)): // its lead, its signatures, and then its header
		const lead = 96
		start = (rpmHeaderEnd(head, lead) + 7) &^ 7
		return start, rpmHeaderEnd(head, start)
	}
	return 0, 0
}

func arMember(head []byte, at int) (start, end int) {
	const sizeAt, sizeEnd, header = 48, 58, 60
	if at+header > len(head) {
		return at, at
	}
	size, _ := strconv.ParseUint(string(bytes.TrimSpace(head[at+sizeAt:at+sizeEnd])), 10, 64) // or else it is empty
	return at + header, at + header + int(min(size, maxFileList))
}

func rpmHeaderEnd(head []byte, at int) int {
	const intro, tagSize = 16, 16
	if at+intro > len(head) {
		return at
	}
	tags, data := binary.BigEndian.Uint32(head[at+8:]), binary.BigEndian.Uint32(head[at+12:])
	return at + intro + int(min(tagSize*uint64(tags)+uint64(data), maxFileList))
}

// mayHaveKeyFile takes a package up to the end of its list of files, which may be compressed.
func mayHaveKeyFile(begun []byte, start int) bool {
	list := begun[start:]
	s := &deepSearch{budget: maxFileList}
	defer s.release()
	if text, err := s.open(bufio.NewReader(bytes.NewReader(list)), 0); err == nil {
		list, _ = io.ReadAll(io.LimitReader(text, maxFileList)) // a damaged one names less
	}
	if bytes.HasPrefix(begun, []byte(arMagic)) && !bytes.Contains(list, []byte("md5sums")) { // as from dpkg-deb alone, so it lists nothing
		return true
	}
	const around = 16
	for _, mark := range keyFileMarks {
		for at := 0; ; at++ {
			next := bytes.Index(list[at:], []byte(mark))
			if next < 0 {
				break
			}
			if at += next; keyFile.Match(list[max(at-around, 0):min(at+around, len(list))]) {
				return true
			}
		}
	}
	return false
}
