package indexcheck

import (
	"bufio"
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
	"time"

	deb822 "pault.ag/go/debian/control"

	"github.com/harborline/slipway/internal/protocol/control"
)

// A stanza has its fields' names in lower case, since apt ignores theirs.
type stanza map[string]string

// A hashField is the name of a field that has hashes of one kind.
type hashField struct{ name, algorithm string }

var (
	binaryHashes = []hashField{{"sha512", "sha512"}, {"sha256", "sha256"}, {"sha1", "sha1"}, {"md5sum", "md5"}}
	sourceHashes = []hashField{{"checksums-sha512", "sha512"}, {"checksums-sha256", "sha256"}, {"checksums-sha1", "sha1"}, {"files", "md5"}}
)

var listLine = regexp.MustCompile(`^([[:xdigit:]]+)\s+(\d+)\s+(.+)$`)

// listed returns the files of the stanza's lists of hashes, each of which is in dir.
func (s stanza) listed(fields []hashField, dir string) (expectations []expectation, _ error) {
	places := map[string]int{}
	for _, field := range fields {
		for line := range strings.Lines(s[field.name]) {
			words := listLine.FindStringSubmatch(strings.TrimSpace(line))
			if words == nil {
				return nil, fmt.Errorf("%.200q is not a hash, a size and a name", line)
			}
			size, err := parseSize(words[2])
			if err != nil {
				return nil, err
			}
			name := path.Join(dir, words[3])
			at, known := places[name]
			if !known || expectations[at].size != size {
				at, places[name] = len(expectations), len(expectations)
				expectations = append(expectations, expectation{path: name, size: size})
			}
			expectations[at].addSum(field.algorithm, words[1])
		}
	}
	return expectations, nil
}

// readStanzas visits each stanza of a file in Debian's control format, which may be clearsigned.
func (c *checker) readStanzas(index string, visit func(stanza) error) error {
	return c.read(index, func(in *stanzaLimiter) error {
		paragraphs, err := deb822.NewParagraphReader(in, nil)
		if err != nil {
			return err
		}
		for {
			in.next()
			p, err := paragraphs.Next()
			if errors.Is(err, io.EOF) {
				return nil
			}
			if err != nil {
				return err
			}
			fields := stanza{}
			for name, value := range p.Values {
				fields[strings.ToLower(name)] = value
			}
			if len(fields) < len(p.Order) && fields["package"] != "" && joinsPackages(p.Order) {
				return fmt.Errorf("package %.100q repeats a field, as when an empty line is missing before it", fields["package"])
			}
			if err := visit(fields); err != nil {
				return err
			}
		}
	})
}

// joinsPackages reports whether a stanza's field names are those of several packages. apt lets any other field repeat.
func joinsPackages(names []string) bool {
	counts := map[string]int{}
	for _, name := range names {
		counts[strings.ToLower(name)]++
	}
	return counts["package"] > 1 || counts["filename"] > 1
}

// maxFutureTime is the default of apt's Acquire::Max-FutureTime.
const maxFutureTime = 10 * time.Second

// checkDates reports a Release that apt would refuse now.
func (c *checker) checkDates(index string, release stanza) {
	now := time.Now()
	if date := release.date("date"); date != nil && date.Unix > now.Add(maxFutureTime).Unix() {
		c.problem("%q is dated %s, in the future, so apt refuses it; check the clock and time zone of the job that made it", index, date)
	}
	if until := release.date("valid-until"); until != nil && until.Unix < now.Unix() {
		c.problem("%q expired on %s, so apt refuses it; make and sign it again", index, until)
	}
}

// date returns nil if a field has none.
func (s stanza) date(field string) *control.IndexDate {
	return control.ParseIndexDate([]byte("Date: " + s[field] + "\n"))
}

// expectForApt also requires what apt does before it downloads a file.
func (c *checker) expectForApt(index string, want expectation) {
	c.expect(index, want)
	switch {
	case len(want.sums) == 0, isInside(want.path) && c.skips(want.path, false):
	case !slices.ContainsFunc(want.sums, func(s sum) bool { return s.algorithm == "sha256" || s.algorithm == "sha512" }):
		c.wrong(index, want.path, errors.New("has no SHA-256 or SHA-512 there, so apt refuses it"))
	case want.size == unknownSize:
		c.wrong(index, want.path, errors.New("has no Size there, so apt refuses it"))
	}
}

// namesAFile matches the lines that tell an index from some other text of the same name.
var namesAFile = regexp.MustCompile(`(?i)^(filename:|\s+[[:xdigit:]]{32,}\s+\d+\s)\s*\S`)

// requireIndex returns errNoIndex for a text outside dists that names no file anywhere.
func (c *checker) requireIndex(index string) error {
	if _, inDists := archiveRoot(index); inDists {
		return nil
	}
	return c.read(index, func(in *stanzaLimiter) error {
		lines := bufio.NewReader(in.Reader)
		for blank := true; ; {
			line, _, err := lines.ReadLine()
			switch {
			case namesAFile.Match(line), errors.Is(err, io.EOF) && blank:
				return nil
			case errors.Is(err, io.EOF):
				return errNoIndex
			case err != nil:
				return err
			}
			blank = blank && len(line) == 0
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

func isRelease(name string) bool {
	return path.Base(name) == "Release" || path.Base(name) == "InRelease"
}

// readRelease checks the indexes that a Release or InRelease lists. Archives list forms of an index
// that they don't ship, such as the uncompressed one, so one form of each is enough.
func readRelease(c *checker, index string) error {
	if err := c.requireIndex(index); err != nil {
		return err
	}
	var expectations []expectation
	first := true
	err := c.readStanzas(index, func(s stanza) error {
		listed, err := s.listed(binaryHashes, path.Dir(index))
		if first {
			expectations, first = listed, false
			c.checkDates(index, s)
		} else if len(listed) > 0 {
			return errors.New("it has hashes after an empty line, where apt stops reading")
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
	byPath := map[string]expectation{}
	for _, want := range expectations {
		byPath[want.path] = want
	}
	shipped := map[string]bool{}
	for _, want := range expectations {
		if path.Dir(want.path) == path.Dir(index) && isRelease(want.path) { // apt-ftparchive lists the start of its own output
			continue
		}
		stem := withoutCompression(want.path)
		if c.tree.has(want.path) {
			c.expectForApt(index, want)
			if plain, listed := byPath[stem]; listed && stem != want.path {
				plain.path, plain.decompressed = want.path, true
				c.expect(index, plain)
			}
			shipped[stem] = true
		} else if _, listed := shipped[stem]; !listed {
			shipped[stem] = isInside(want.path) && c.skips(want.path, false)
		}
		for _, sum := range want.sums {
			byHash := want
			byHash.path = path.Join(path.Dir(want.path), byHashFolder, strings.Replace(strings.ToUpper(sum.algorithm), "MD5", "MD5Sum", 1), sum.hex)
			if c.tree.has(byHash.path) {
				c.expect(index, byHash)
			}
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
	if err := c.requireIndex(index); err != nil {
		return err
	}
	root, rootKnown := archiveRoot(index)
	return c.readStanzas(index, func(s stanza) error {
		if s["package"] == "" {
			return errors.New("a stanza has no Package field")
		}
		expectations, err := s.packageFiles()
		if err != nil {
			return fmt.Errorf("package %.100q: %w", s["package"], err)
		}
		for _, want := range expectations {
			if !rootKnown {
				root, rootKnown = c.flatRoot(index, want.path), true
			}
			want.path = path.Join(root, want.path)
			c.expectForApt(index, want)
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
	want := expectation{path: s["filename"], size: size}
	for _, field := range binaryHashes {
		want.addSum(field.algorithm, s[field.name])
	}
	return []expectation{want}, err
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
