package indexfile

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/bzip2"
	"errors"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/harborline/slipway/internal/base/fail"
)

// The origin searches what any publisher sends, so one search has bounds. Past them a list counts as naming a lost package.
const (
	maxSearched = 2 << 30 // bytes, once decompressed: forty of Debian's lists
	maxWindow   = 8 << 20
	maxLost     = 100_000
	maxFollowed = 1_000_000 // paths
)

// minName is the length below which a word is too likely to be a file's name by chance.
const minName = 4

// ErrUnsearchable marks the refusal of a list that may name a lost file, or may not.
var ErrUnsearchable = errors.New("can't be searched")

// Lost is the files that have gone or changed since some indexes were made. The zero value has none.
type Lost struct {
	// Follow, if set, returns where a path's symlinks lead, even if nothing is there.
	Follow func(path string) string
	// Exists, if set, reports whether a real path has a file.
	Exists func(path string) bool

	paths     map[string]bool
	lastNames map[string]bool  // of the packages
	beneath   map[place]string // one of the packages
	replaced  map[string]replacement
	followed  int
	overflow  bool
}

type replacement struct{ old, now string }

// A place is a folder, and the last name of something beneath it or "" for any.
type place struct{ dir, lastName string }

// Add takes a file. Other bytes under one name matter only for a package, whose hash its list has.
func (l *Lost) Add(name string, deleted bool) {
	if l.paths == nil {
		l.paths, l.lastNames, l.beneath = map[string]bool{}, map[string]bool{}, map[place]string{}
	}
	switch isPackage := IsPackage(name); {
	case isPackage && len(l.beneath) >= 4*maxLost:
		l.overflow = true
	case isPackage:
		name = strings.Clone(name)
		l.paths[name], l.lastNames[path.Base(name)] = true, true
		for dir := name; dir != "."; {
			dir = path.Dir(dir)
			l.beneath[place{dir, ""}], l.beneath[place{dir, path.Base(name)}] = name, name
		}
	case deleted && len(l.paths) < maxLost:
		l.paths[strings.Clone(name)] = true
	}
}

// Replace takes a file that now has another SHA-256. A list may name it if it has the new one, and not the old.
func (l *Lost) Replace(name, oldSum, newSum string) {
	l.Add(name, false)
	if l.replaced == nil {
		l.replaced = map[string]replacement{}
	}
	if l.paths[name] {
		l.replaced[strings.Clone(name)] = replacement{oldSum, newSum}
	}
}

// Check returns a [fail.ErrConflict] that ends with the advice, if one of some files names a lost one.
// It knows no format, but looks at each word: as a path from a folder above the file, or in apt's Sources as a package's last name.
func (l *Lost) Check(files []string, open func(string) (io.ReadCloser, error), advice string) error {
	left := int64(maxSearched)
	searched := map[string]bool{} // by name without compression, since one form of an index speaks for all
	var unsearched []string
	for _, name := range files {
		if len(l.paths) == 0 || searched[stem(name)] || (IsList(name) && len(l.lastNames) == 0) {
			continue
		}
		file, err := open(name)
		if err != nil {
			return err
		}
		found, err := l.search(name, file, &left)
		_ = file.Close() // it was only read
		switch {
		case found != "":
			return fail.As(fail.ErrConflict, "nothing was published: %q names %q, which has since been deleted or replaced; %s", name, found, advice)
		case err == nil && !l.overflow:
			searched[stem(name)] = true
		case IsList(name):
			unsearched = append(unsearched, name)
		}
	}
	for _, name := range unsearched {
		if example := l.beneath[place{archiveOf(name), ""}]; example != "" && !searched[stem(name)] {
			return fail.As(fail.ErrConflict, "nothing was published: %q %w, and may name a package that has since been deleted or replaced, such as %q; %s", name, ErrUnsearchable, example, advice)
		}
	}
	return nil
}

func (l *Lost) search(name string, content io.Reader, left *int64) (found string, _ error) {
	limited, err := openWithin(content, *left)
	if err != nil {
		return "", err
	}
	defer func() { *left = limited.N }()
	isList, isSources := IsList(name), stem(path.Base(name)) == "Sources"
	words := bufio.NewScanner(limited)
	words.Split(splitWords)
	listed := map[string]bool{} // whether the file has each hash of a replaced package
	for _, sums := range l.replaced {
		listed[sums.old], listed[sums.now] = false, false
	}
	replaced := map[string]bool{} // those that it names
	note := func(lost string) {
		if _, isThere := l.replaced[lost]; isThere {
			replaced[lost] = true
		} else {
			found = cmp.Or(found, lost)
		}
	}
	source := stanza{Lost: l, list: name, note: note, names: map[string]bool{}}
	for found == "" && words.Scan() {
		word := words.Bytes()
		if _, matters := listed[string(word)]; matters {
			listed[string(word)] = true
		}
		switch {
		case isSources:
			source.add(word)
		case isList && !l.lastNames[string(word[bytes.LastIndexByte(word, '/')+1:])]:
		case !isList && !utf8.Valid(word): // it is no text
			return "", nil
		case len(word) >= minName:
			note(l.resolve(name, string(word)))
		}
	}
	if limited.N <= 0 {
		return found, ErrUnsearchable
	}
	source.end()
	for _, pkg := range slices.Sorted(maps.Keys(replaced)) {
		if sums := l.replaced[pkg]; listed[sums.old] || !listed[sums.now] {
			found = cmp.Or(found, pkg)
		}
	}
	return found, words.Err()
}

// A stanza is one package of apt's Sources, which gives its files' last names and their folder apart.
type stanza struct {
	*Lost
	list string
	note func(lost string)

	names       map[string]bool // those that lost files have
	directory   string
	atDirectory bool
}

func (s *stanza) add(word []byte) {
	switch {
	case len(word) == 0:
		return
	case s.atDirectory:
		s.directory = string(word)
	case string(word) == "Package:":
		s.end()
	case s.lastNames[string(word)]:
		s.names[string(word)] = true
	}
	s.atDirectory = string(word) == "Directory:"
}

func (s *stanza) end() {
	archive := archiveOf(s.list)
	for name := range s.names {
		if s.directory != "" {
			s.note(s.resolve(s.list, s.directory+"/"+name))
		} else {
			s.note(cmp.Or(s.beneath[place{archive, name}], s.beneath[place{s.follow(path.Join(archive, "pool")), name}]))
		}
	}
	clear(s.names)
	s.directory = ""
}

// resolve returns the lost file that a word leads to from some folder above a file, if any.
// A bare name must be beside the file, or within a list's archive.
func (l *Lost) resolve(name, word string) string {
	isList := IsList(name)
	for dir := name; dir != "."; {
		dir = path.Dir(dir)
		named := path.Join(dir, word)
		if isList && !l.paths[named] {
			named = l.follow(named)
		}
		if l.paths[named] {
			return named
		}
		if inLostFolder := l.beneath[place{named, path.Base(word)}]; isList && inLostFolder != "" {
			return inLostFolder
		}
		if isList && !l.overflow && l.Exists != nil && l.Exists(named) { // an archive may lie in another
			break
		}
		if !strings.Contains(word, "/") && (!isList || dir == archiveOf(name)) {
			break
		}
	}
	return ""
}

func (l *Lost) follow(name string) string {
	l.followed++
	l.overflow = l.overflow || l.followed > maxFollowed
	if l.Follow == nil || l.overflow {
		return name
	}
	return l.Follow(name)
}

func splitWords(data []byte, atEnd bool) (advance int, word []byte, _ error) {
	for i, b := range data {
		if b <= ' ' || b == '"' || b == '\'' || b == '<' || b == '>' || b == ',' {
			return i + 1, data[:i], nil
		}
	}
	if atEnd && len(data) > 0 {
		return len(data), data, nil
	}
	return 0, nil, nil
}

// openWithin returns a file's plain bytes. They are cut short once its N is no longer positive.
func openWithin(content io.Reader, budget int64) (_ *io.LimitedReader, err error) {
	if budget <= 0 {
		return nil, ErrUnsearchable
	}
	limited := &io.LimitedReader{N: budget}
	limited.R, err = decompress(content, &limited.N)
	return limited, err
}

const xzMagic = "\xfd7zX"

func decompress(content io.Reader, left *int64) (io.Reader, error) {
	raw := bufio.NewReader(content)
	start, err := raw.Peek(4)
	switch magic := string(start); {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case strings.HasPrefix(magic, "\x1f\x8b"):
		return gzip.NewReader(raw)
	case strings.HasPrefix(magic, "BZh"):
		return bzip2.NewReader(raw), nil
	case magic == "\x28\xb5\x2f\xfd":
		return zstd.NewReader(raw, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxWindow))
	case magic == xzMagic:
		return openXZ(raw, left)
	}
	return raw, nil
}
