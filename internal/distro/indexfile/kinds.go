// Package indexfile tells the indexes of apt, dnf, pacman and conda by their names, and parses them as streams.
// The origin and check-indexes both read indexes through it.
package indexfile

import (
	"errors"
	"path"
	"slices"
	"strings"
)

// A Format is a kind of index.
type Format uint8

// The formats. A Primary and a PrimaryDatabase have no fixed name: only a Repomd says which files they are.
const (
	None    Format = iota
	Release        // or InRelease
	AptList        // Packages or Sources
	Repomd
	Primary
	Pacman
	Conda
	PrimaryDatabase
	// PacmanFiles is a NAME.files beside its NAME.db. No package is fetched by it, and it is ten times as long, so only its start is read.
	PacmanFiles
	// CondaShards is a list of shards, which alone says which files are a CondaShard.
	CondaShards
	CondaShard
)

// Tool names the family of indexes that a format belongs to.
func (f Format) Tool() string {
	return [...]string{Release: "apt", AptList: "apt", Repomd: "rpm", Primary: "rpm", PrimaryDatabase: "rpm", Pacman: "pacman", PacmanFiles: "pacman", Conda: "conda", CondaShards: "conda", CondaShard: "conda"}[f]
}

// PartialFile has patterns for the paths that an archive lacks on purpose, although its indexes name them.
const PartialFile = ".slipwaypartial"

// ByHashFolder has copies of indexes, which clients ask for only by hash. aptly keeps symlinks of its own there.
const ByHashFolder = "by-hash"

// compressions are the extensions of the forms that are read.
var compressions = []string{".zst", ".gz", ".xz", ".bz2", ".lz4", ".lzma"}

// unreadCompressions are the others that repo-add can make. apt fetches none of them.
var unreadCompressions = []string{".lz", ".lzo", ".lrz", ".Z"}

// HasUnreadCompression goes by a name's extension.
func HasUnreadCompression(name string) bool {
	return slices.Contains(unreadCompressions, path.Ext(name))
}

// Stem takes off a compressor's extension.
func Stem(name string) string {
	if ext := path.Ext(name); slices.Contains(compressions, ext) || HasUnreadCompression(name) {
		return strings.TrimSuffix(name, ext)
	}
	return name
}

// ErrMisnamed is that of an index for which [IsMisnamed] holds.
var ErrMisnamed = errors.New("it isn't compressed as its name says")

// IsMisnamed reports whether clients would choose the wrong decoder for an index. It takes its [Compression]. pacman and dnf go by the content.
func IsMisnamed(format Format, name, compression string, isBlank bool) bool {
	named := name[len(Stem(name)):]
	isLenient := format == AptList && compression == "" && named == ".gz" && !isBlank // as zlib is
	return (format == AptList || format.Tool() == "conda") && compression != named && !isLenient
}

// Forms returns the path of each form that an index may have.
func Forms(name string) (paths []string) {
	for _, ext := range slices.Concat([]string{""}, compressions, unreadCompressions) {
		paths = append(paths, Stem(name)+ext)
	}
	return paths
}

// DatabasesOf returns the paths at which pacman's NAME.files may have its NAME.db, or nil for any other path.
func DatabasesOf(name string) []string {
	stem := strings.TrimSuffix(Stem(name), ".tar")
	if repository, found := strings.CutSuffix(stem, ".files"); found {
		return []string{repository + ".db", repository + ".db" + name[len(stem):]}
	}
	return nil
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

// MayBeRead reports whether the check of indexes may read a file, as far as its own name shows.
func MayBeRead(name string) bool {
	base := path.Base(name)
	return HasIndexName(base) || base == PartialFile || strings.HasSuffix(base, shardExtension) || strings.Contains(base, "primary.xml") || strings.Contains(base, "primary.sqlite")
}

func formatOfName(base string) Format {
	switch base {
	case "Release", "InRelease":
		return Release
	case "repomd.xml":
		return Repomd
	case shardList:
		return CondaShards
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

// SignatureOf returns where clients look for an index's detached signature, or "" if it has none.
func SignatureOf(format Format, index string) string {
	switch {
	case format == Release && path.Base(index) == "Release":
		return index + ".gpg"
	case format == Repomd:
		return index + ".asc"
	case format == Pacman || format == PacmanFiles:
		return index + PacmanSignature
	}
	return ""
}

// ShardsOf returns where clients look for the sharded form of a conda index, or "" if it has none.
func ShardsOf(index string) string {
	if path.Base(Stem(index)) != "repodata.json" {
		return ""
	}
	return path.Join(path.Dir(index), shardList)
}

// IsMetadata reports whether a path is that of an index, its signature or a hidden file.
func IsMetadata(name string) bool {
	return strings.HasPrefix(path.Base(name), ".") || HasIndexName(strings.TrimSuffix(name, path.Ext(name))) || HasIndexName(name)
}
