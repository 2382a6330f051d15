package indexfile

import (
	"bufio"
	"cmp"
	"io"
	"path"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
)

// A Lookup checks each package of some lists, for when nothing says which files have gone.
type Lookup struct {
	Open func(list string) (io.ReadCloser, error)
	// Sum returns a file's SHA-256 in hex, or "" if there is no such file.
	Sum func(path string) (string, error)
}

// maxKept bounds the bytes of one list's paths and hashes, which are kept in memory. It is enough for 400,000 packages.
const maxKept = 64 << 20

// Check returns a [fail.ErrConflict] that ends with the advice, if a list names a package that is absent or has other bytes,
// or has no form that can be read.
func (l Lookup) Check(lists []string, advice string) error {
	left := int64(maxSearched)
	read := map[string]bool{} // by name without compression
	for _, name := range lists {
		if read[stem(name)] {
			continue
		}
		file, err := l.Open(name)
		if err != nil {
			return err
		}
		named, err := readList(file, &left)
		_ = file.Close() // it was only read
		if err != nil {
			continue
		}
		read[stem(name)] = true
		if err := l.checkList(name, named, advice); err != nil {
			return err
		}
	}
	for _, name := range lists {
		if !read[stem(name)] {
			return fail.As(fail.ErrConflict, "nothing was published: %q can't be searched, and may name a package that has since been deleted, replaced or dropped; %s", name, advice)
		}
	}
	return nil
}

func (l Lookup) checkList(name string, named listed, advice string) (err error) {
	for _, pkg := range named.packages {
		sum := ""
		for dir := name; dir != "." && sum == ""; {
			dir = path.Dir(dir)
			if sum, err = l.Sum(path.Join(dir, pkg)); err != nil {
				return err
			}
		}
		if sum == "" || named.hashes >= len(named.packages) && !named.sums[sum] {
			return fail.As(fail.ErrConflict, "nothing was published: %q names %q, which has since been deleted or replaced; %s", name, path.Join(archiveOf(name), pkg), advice)
		}
	}
	return nil
}

// listed is what a list has: its packages' paths, and whatever looks like a SHA-256.
type listed struct {
	packages []string
	sums     map[string]bool
	hashes   int // with repeats
	kept     int // bytes
}

func (l *listed) addPackage(name string) {
	l.packages = append(l.packages, name)
	l.kept += len(name)
}

// readList takes a source package's .dsc for all its files.
func readList(content io.Reader, left *int64) (listed, error) {
	const sha256Digits = 64
	found := listed{sums: map[string]bool{}}
	budget := *left
	limited, err := openWithin(content, budget)
	if err != nil {
		return found, err
	}
	defer func() { *left -= budget - limited.N }()
	words := bufio.NewScanner(limited)
	words.Split(splitWords)
	var last, beforeLast, directory, dsc string
	for found.kept <= maxKept && words.Scan() {
		word := words.Text()
		switch {
		case word == "":
			continue
		case last == "Filename:", last == "%FILENAME%", beforeLast == "location" && last == "href=":
			if IsPackage(word) && !strings.Contains(word, "://") {
				found.addPackage(word)
			}
		case word == "Package:":
			directory, dsc = "", ""
		case last == "Directory:":
			directory = word
		case path.Ext(word) == ".dsc":
			dsc = cmp.Or(dsc, word)
		case len(word) == sha256Digits:
			found.sums[strings.ToLower(word)] = true
			found.hashes++
			found.kept += len(word)
		}
		if directory != "" && dsc != "" {
			found.addPackage(path.Join(directory, dsc))
			directory = ""
		}
		last, beforeLast = word, last
	}
	if limited.N <= 0 || found.kept > maxKept {
		return found, ErrUnsearchable
	}
	return found, words.Err()
}
