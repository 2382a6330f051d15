package indexfile

import (
	"bufio"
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
