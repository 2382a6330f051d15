// Package indexfile tells the indexes of apt, dnf, pacman and conda by their names, and parses them as streams.
// The origin and check-indexes both read indexes through it.
package indexfile

import (
	"path"
	"slices"
	"strings"
)

// A Format is a kind of index.
type Format uint8

// The formats. A Primary has no fixed name: only a Repomd says which file it is.
const (
	None    Format = iota
	Release        // or InRelease
	AptList        // Packages or Sources
	Repomd
	Primary
	Pacman
	Conda
)

// Tool names the family of indexes that a format belongs to.
func (f Format) Tool() string {
	return [...]string{Release: "apt", AptList: "apt", Repomd: "rpm", Primary: "rpm", Pacman: "pacman", Conda: "conda"}[f]
}

// PartialFile has patterns for the paths that an archive lacks on purpose, although its indexes name them.
const PartialFile = ".slipwaypartial"

// ByHashFolder has copies of indexes, which clients ask for only by hash. aptly keeps symlinks of its own there.
const ByHashFolder = "by-hash"

// Compressions are the extensions of the usual forms, quickest first.
var Compressions = []string{".zst", ".gz", ".xz", ".bz2"}

// unreadCompressions are the others that apt or pacman accept, which check-indexes can't decompress.
var unreadCompressions = []string{".lz4", ".lzma", ".lz", ".lzo", ".lrz", ".Z"}

// HasUnreadCompression goes by a name's extension.
func HasUnreadCompression(name string) bool {
	return slices.Contains(unreadCompressions, path.Ext(name))
}

// Stem takes off a compressor's extension.
func Stem(name string) string {
	if ext := path.Ext(name); slices.Contains(Compressions, ext) || HasUnreadCompression(name) {
		return strings.TrimSuffix(name, ext)
	}
	return name
}

// FormatOf goes by the path at which clients read a file, and returns None for most.
func FormatOf(name string) Format {
	format := formatOfName(path.Base(name))
	if format == None {
		return None
	}
	dir := path.Dir(name)
	if path.Base(path.Dir(dir)) == ByHashFolder || (format == Repomd && path.Base(dir) != "repodata") {
		return None
	}
	return format
}

// HasIndexName reports whether a file would be an index in the right folder, to which a symlink may lead.
func HasIndexName(name string) bool { return formatOfName(path.Base(name)) != None }

func formatOfName(base string) Format {
	switch base {
	case "Release", "InRelease":
		return Release
	case "repomd.xml":
		return Repomd
	}
	stem := Stem(base)
	switch stem {
	case "Packages", "Sources":
		return AptList
	case "repodata.json", "current_repodata.json":
		return Conda
	}
	if database, isTar := strings.CutSuffix(stem, ".tar"); isTar {
		base = database
	}
	if ext := path.Ext(base); ext == ".db" || ext == ".files" {
		return Pacman
	}
	return None
}

// ArchiveRoot returns the folder that holds the "dists" above a file, if there is one. The top folder is ".".
func ArchiveRoot(name string) (root string, inDists bool) {
	for dir := path.Dir(name); dir != "." && dir != "/"; dir = path.Dir(dir) {
		if path.Base(dir) == "dists" {
			return path.Dir(dir), true
		}
	}
	return "", false
}

// Base returns the folder from which the names in an index start. A Primary has its Repomd's.
// Only a user's sources.list says that for a flat repository, where it may also be any folder above.
func Base(format Format, index string) (dir string, flat bool) {
	switch format {
	case Repomd:
		return path.Dir(path.Dir(index)), false
	case AptList:
		if root, inDists := ArchiveRoot(index); inDists {
			return root, false
		}
		return path.Dir(index), true
	default:
		return path.Dir(index), false
	}
}

// SignatureOf returns where clients look for an index's detached signature, or "" if it has none.
func SignatureOf(format Format, index string) string {
	switch {
	case format == Release && path.Base(index) == "Release":
		return index + ".gpg"
	case format == Repomd:
		return index + ".asc"
	case format == Pacman:
		return index + PacmanSignature
	}
	return ""
}

// IsMetadata reports whether a path is that of an index, its signature or a hidden file.
func IsMetadata(name string) bool {
	return strings.HasPrefix(path.Base(name), ".") || HasIndexName(strings.TrimSuffix(name, path.Ext(name))) || HasIndexName(name)
}
