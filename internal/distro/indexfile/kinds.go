// Package indexfile tells lists of packages and packages by their names, and finds out whether an index names a lost file.
package indexfile

import (
	"path"
	"slices"
	"strings"
)

// stem takes off a compressor's extension.
func stem(name string) string {
	if ext := path.Ext(name); slices.Contains([]string{".gz", ".bz2", ".xz", ".zst"}, ext) {
		return strings.TrimSuffix(name, ext)
	}
	return name
}

// IsList reports whether a path is that of apt's, dnf's or pacman's list of packages.
func IsList(name string) bool {
	name = stem(path.Base(name))
	ext := path.Ext(strings.TrimSuffix(name, ".tar"))
	return name == "Packages" || name == "Sources" || IsPrimary(name) || ext == ".db" || ext == ".files"
}

// IsPrimary reports whether a path is that of dnf's list, which takes a new name each time that it is made.
func IsPrimary(name string) bool { return strings.HasSuffix(stem(name), "primary.xml") }

// IsPackage reports whether a path is of a kind that such a list names.
func IsPackage(name string) bool {
	return slices.Contains([]string{".deb", ".udeb", ".ddeb", ".dsc", ".diff", ".rpm", ".tar"}, path.Ext(stem(name))) && !IsList(name)
}

// archiveOf returns the folder beneath which a list's packages lie: the one that holds its dists or repodata, or else its own.
func archiveOf(list string) string {
	for dir := path.Dir(list); dir != "."; dir = path.Dir(dir) {
		if name := path.Base(dir); name == "dists" || name == "repodata" {
			return path.Dir(dir)
		}
	}
	return path.Dir(list)
}
