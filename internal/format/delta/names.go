package delta

import (
	"path"
	"regexp"
	"slices"
)

var hashPrefix = regexp.MustCompile(`^[0-9a-f]{32,}[-_.]`)

// WithoutHash returns a path less any hash that its last name begins with. That
// is how createrepo_c, for one, names each edition of an index.
func WithoutHash(name string) string {
	dir, base := path.Split(name)
	return dir + hashPrefix.ReplaceAllString(base, "")
}

// Opaque reports whether a file's name shows a compression that no patch but a slow
// one sees through. One edit then changes all the bytes after it.
func Opaque(name string) bool {
	return slices.Contains([]string{".xz", ".lzma", ".lz", ".bz2"}, path.Ext(name))
}
