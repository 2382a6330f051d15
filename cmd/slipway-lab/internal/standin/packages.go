package standin

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
)

// A change may also carry a real index, compressed. Its bytes don't follow from the tree's
// state, so a second file holds the last of them, which in gzip sum up all the rest.
const (
	PackagesPath = "Packages.gz"
	TailPath     = "Packages.gz.tail"
	tailSize     = 64
)

var stanzaField = regexp.MustCompile(`(?m)^(Version|Size|MD5sum|SHA256): .*$`)

// EditPackages returns the text of a Debian Packages file as it is in this tree:
// with three packages rebuilt for each change so far.
func (t *Tree) EditPackages(original []byte) ([]byte, error) {
	if !stanzaField.Match(original) {
		return nil, errors.New("this is not the plain text of a Packages file")
	}
	stanzas := bytes.Split(original, []byte("\n\n"))
	if len(stanzas[len(stanzas)-1]) == 0 {
		stanzas = stanzas[:len(stanzas)-1]
	}
	for n := range packagesPerChange * (t.Small + t.Routine + t.Large) {
		r := t.stream('p', n)
		i := r.next() % uint64(len(stanzas))
		stanzas[i] = stanzaField.ReplaceAllFunc(stanzas[i], func(line []byte) []byte {
			name, value, _ := bytes.Cut(line, []byte(": "))
			switch string(name) {
			case "Version":
				return fmt.Appendf(nil, "%s+b1", line)
			case "Size":
				return fmt.Appendf(nil, "Size: %d", r.size(archiveMean, archiveSpread, maxArchive))
			}
			var sum [32]byte
			return fmt.Appendf(nil, "%s: %.*s", name, len(value), hex.EncodeToString(stream(r.next()).noise(sum[:], 0)))
		})
	}
	return append(bytes.Join(stanzas, []byte("\n\n")), "\n\n"...), nil
}

// PackagesFiles returns the two files for a compressed Packages file.
func PackagesFiles(compressed []byte) []File {
	tail := compressed[max(len(compressed)-tailSize, 0):]
	return []File{
		{Path: PackagesPath, Size: int64(len(compressed)), fixed: compressed},
		{Path: TailPath, Size: int64(len(tail)), fixed: tail},
	}
}
