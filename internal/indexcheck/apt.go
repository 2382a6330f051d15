package indexcheck

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"pault.ag/go/debian/control"
)

// A stanza has its fields' names in lower case, since apt ignores theirs.
type stanza map[string]string

// A hashField is the name of a field that has hashes of one kind.
type hashField struct{ name, algorithm string }

// These are strongest first.
var (
	binaryHashes = []hashField{{"sha512", "sha512"}, {"sha256", "sha256"}, {"sha1", "sha1"}, {"md5sum", "md5"}}
	sourceHashes = []hashField{{"checksums-sha512", "sha512"}, {"checksums-sha256", "sha256"}, {"checksums-sha1", "sha1"}, {"files", "md5"}}
)

func (s stanza) strongest(fields []hashField) (value, algorithm string) {
	for _, f := range fields {
		if s[f.name] != "" {
			return s[f.name], f.algorithm
		}
	}
	return "", ""
}

var listLine = regexp.MustCompile(`^([[:xdigit:]]+)\s+(\d+)\s+(.+)$`)

// listed returns the files of the stanza's strongest list of hashes, each of which is in dir.
func (s stanza) listed(fields []hashField, dir string) (expectations []expectation, _ error) {
	list, algorithm := s.strongest(fields)
	for line := range strings.Lines(list) {
		fields := listLine.FindStringSubmatch(strings.TrimSpace(line))
		if fields == nil {
			return nil, fmt.Errorf("%.200q is not a hash, a size and a name", line)
		}
		size, err := parseSize(fields[2])
		if err != nil {
			return nil, err
		}
		expectations = append(expectations, expectation{path.Join(dir, fields[3]), size, algorithm, fields[1]})
	}
	return expectations, nil
}

// readStanzas visits each stanza of a file in Debian's control format, which may be clearsigned.
func (c *checker) readStanzas(index string, visit func(stanza) error) error {
	return c.read(index, func(in *stanzaLimiter) error {
		paragraphs, err := control.NewParagraphReader(in, nil)
		if err != nil {
			return err
		}
		for first := true; ; first = false {
			in.next()
			p, err := paragraphs.Next()
			_, inDists := archiveRoot(index)
			switch {
			case errors.Is(err, io.EOF):
				return nil
			case err != nil && first && !inDists && withoutCompression(index) == index: // it is some other text
				return errNoIndex
			case err != nil:
				return err
			}
			fields := stanza{}
			for name, value := range p.Values {
				fields[strings.ToLower(name)] = value
			}
			if len(fields) < len(p.Order) && fields["package"] != "" {
				return fmt.Errorf("package %.100q repeats a field, as when an empty line is missing before it", fields["package"])
			}
			if err := visit(fields); err != nil {
				return err
			}
		}
	})
}

// archiveRoot returns the folder that holds the "dists" above an index, if there is one.
func archiveRoot(index string) (root string, found bool) {
	for dir := path.Dir(index); dir != "."; dir = path.Dir(dir) {
		if path.Base(dir) == "dists" {
			return path.Dir(dir), true
		}
	}
	return "", false
}

// readRelease checks the indexes that a Release or InRelease lists. Archives list forms of an index
// that they don't ship, such as the uncompressed one, so one form of each is enough.
func readRelease(c *checker, index string) error {
	var expectations []expectation
	err := c.readStanzas(index, func(s stanza) (err error) {
		if expectations == nil {
			expectations, err = s.listed(binaryHashes, path.Dir(index))
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(expectations) == 0 {
		if root, inDists := archiveRoot(index); inDists && path.Dir(path.Dir(index)) == path.Join(root, "dists") {
			return errors.New("it lists no files")
		}
		return errNoIndex // as a component's doesn't
	}
	shipped := map[string]bool{}
	for _, want := range expectations {
		if want.path == index { // apt-ftparchive lists the start of its own output
			continue
		}
		stem := withoutCompression(want.path)
		if c.tree.has(want.path) {
			c.expect(index, want)
			shipped[stem] = true
		} else if _, listed := shipped[stem]; !listed {
			shipped[stem] = isInside(want.path) && c.skips(want.path, false)
		}
		byHash := want
		byHash.path = path.Join(path.Dir(want.path), "by-hash", strings.ToUpper(want.algorithm), want.sum)
		if c.tree.has(byHash.path) {
			c.expect(index, byHash)
		}
	}
	for _, stem := range slices.Sorted(maps.Keys(shipped)) {
		if !shipped[stem] {
			c.wrong(index, stem, fs.ErrNotExist)
		}
	}
	return nil
}

// readAptList checks the files that a Packages or Sources names.
func readAptList(c *checker, index string) error {
	root, rootKnown := archiveRoot(index)
	return c.readStanzas(index, func(s stanza) error {
		if s["package"] == "" && !rootKnown {
			return errNoIndex
		}
		expectations, err := s.packageFiles()
		if err != nil {
			return fmt.Errorf("package %.100q: %w", s["package"], err)
		}
		for _, want := range expectations {
			if !rootKnown {
				root, rootKnown = c.flatRoot(index, want.path), true
			}
			if !path.IsAbs(want.path) {
				want.path = path.Join(root, want.path)
			}
			c.expect(index, want)
		}
		return nil
	})
}

// packageFiles returns those of a binary or source package, relative to the archive's root.
func (s stanza) packageFiles() ([]expectation, error) {
	if s["filename"] == "" {
		expectations, err := s.listed(sourceHashes, s["directory"])
		if err != nil {
			return expectations, err
		}
		if len(expectations) == 0 {
			return nil, errors.New("it names no file")
		}
		return expectations, nil
	}
	size, err := parseSize(s["size"])
	sum, algorithm := s.strongest(binaryHashes)
	return []expectation{{s["filename"], size, algorithm, sum}}, err
}

// flatRoot returns the folder that the paths in a flat repository's index start from. Only a user's sources.list says
// that, so it is the nearest from which the first of them leads somewhere.
func (c *checker) flatRoot(index, first string) string {
	for dir := path.Dir(index); ; dir = path.Dir(dir) {
		if c.tree.has(path.Join(dir, first)) {
			return dir
		}
		if dir == "." {
			return path.Dir(index)
		}
	}
}

func parseSize(text string) (int64, error) {
	if text == "" {
		return unknownSize, nil
	}
	size, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, fmt.Errorf("%.40q is not a size", text)
	}
	return int64(size), nil
}
