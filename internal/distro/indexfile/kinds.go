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
	return name == "Packages" || name == "Sources" || IsPrimary(name) || isDatabase(name)
}

// IsPrimary reports whether a path is that of dnf's list, which takes a new name each time that it is made.
func IsPrimary(name string) bool { return strings.HasSuffix(stem(name), "primary.xml") }

// IsPackage reports whether a path is of a kind that such a list names. A source package may have upstream's signature.
func IsPackage(name string) bool {
	name = strings.TrimSuffix(name, ".asc")
	if ext := path.Ext(name); slices.Contains(UnreadCompressions, ext) {
		name = strings.TrimSuffix(name, ext)
	}
	return slices.Contains([]string{".deb", ".udeb", ".ddeb", ".ipk", ".dsc", ".diff", ".rpm", ".tar"}, path.Ext(stem(name))) && !IsList(name)
}

// UnreadCompressions are the extensions that apt or pacman accept, and Slipway can't decompress.
var UnreadCompressions = []string{".lz4", ".lzma", ".lz", ".lzo", ".lrz", ".Z"}

// SignatureOf returns where clients look for an index's detached signature, or "" for any other file.
func SignatureOf(name string) string {
	switch base := path.Base(name); {
	case base == "Release":
		return name + ".gpg"
	case base == "repomd.xml":
		return name + ".asc"
	case isDatabase(base):
		return name + ".sig"
	}
	return ""
}

// isDatabase reports whether a path is that of pacman's list.
func isDatabase(name string) bool {
	ext := path.Ext(strings.TrimSuffix(stem(name), ".tar"))
	return ext == ".db" || ext == ".files"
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
