package indexfile

import (
	"bufio"
	"errors"
	"hash/maphash"
	"io"
	"path"
	"slices"
	"strings"
	"unicode/utf8"
)

// minName is the length below which a word is too likely to be a file's name by chance.
const minName = 4

// IsPackage goes by a path's extension. Such a file is no index, so it need not be searched.
func IsPackage(name string) bool {
	return slices.Contains([]string{".deb", ".udeb", ".ddeb", ".ipk", ".dsc", ".diff", ".rpm", ".tar", ".conda"}, path.Ext(Stem(name)))
}

// Search returns the first of some paths that a text of unknown format names, or "".
// It takes each word as a path from a folder above the text. A bare name must be beside it.
func Search(name string, plain io.Reader, paths map[string]bool) string {
	words := bufio.NewScanner(plain)
	words.Split(splitWords)
	for words.Scan() && utf8.Valid(words.Bytes()) { // or it is no text
		word := words.Text()
		for dir := name; dir != "." && len(word) >= minName; {
			dir = path.Dir(dir)
			if named := path.Join(dir, word); paths[named] {
				return named
			}
			if !strings.Contains(word, "/") {
				break
			}
		}
	}
	return ""
}

// maxMentions keeps [Mentions] within about 40 MB.
const maxMentions = 1 << 20

var mentionSeed = maphash.MakeSeed()

// Mentions remembers the last names of the words in some texts, so that they need not be searched in vain.
type Mentions struct {
	hashes     map[uint64]struct{}
	incomplete bool // a text was unreadable, or had too many words
}

// Add reads a text.
func (m *Mentions) Add(plain io.Reader) {
	if m.hashes == nil {
		m.hashes = map[uint64]struct{}{}
	}
	words := bufio.NewScanner(plain)
	words.Split(splitWords)
	for !m.incomplete && words.Scan() && utf8.Valid(words.Bytes()) {
		if word := words.Bytes(); len(word) >= minName {
			m.hashes[hashLastName(string(word))] = struct{}{}
			m.incomplete = len(m.hashes) == maxMentions
		}
	}
	if err := words.Err(); err != nil && !errors.Is(err, bufio.ErrTooLong) { // where Search stops too
		m.incomplete = true
	}
}

// MayName reports whether [Search] could find any of some paths in those texts.
func (m *Mentions) MayName(paths map[string]bool) bool {
	for name := range paths {
		if _, found := m.hashes[hashLastName(name)]; found || m.incomplete {
			return true
		}
	}
	return false
}

func hashLastName(name string) uint64 {
	return maphash.String(mentionSeed, path.Base(path.Clean(name)))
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
