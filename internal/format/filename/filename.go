// Package filename is the one table of what files are, by the conventions of their names. It goes by the path alone, so an answer never changes.
package filename

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

// A Kind is what a path's name says that its file is.
type Kind int

const (
	// Other is any that the table doesn't know, such as latest.iso. Its content may change.
	Other Kind = iota
	// EntryPoint is an index that a package manager asks for without having read its name in another.
	EntryPoint
	// Index is any other file that a repository's update gives new bytes, signatures included.
	Index
	// Checks is a signature, a list of hashes or the like, of files that are neither indexes nor packages.
	Checks
	// HashedIndex is an index that is named for its content.
	HashedIndex
	// Package is one, or any other file whose name has a version or a hash.
	Package
	// PackageSignature is that of a Package.
	PackageSignature
)

var (
	signatures  = []string{".sig", ".asc", ".gpg", ".sig2"}
	compressors = []string{".gz", ".bz2", ".xz", ".zst", ".lzma", ".lz", ".lz4", ".lzo", ".lrz", ".Z"}

	// These lack any compressor's extension. pacman's databases have free names, and end in one of databases.
	entryPoints = []string{"InRelease", "Release", "repomd.xml", "repodata.json", "current_repodata.json", "repodata_shards.msgpack", "APKINDEX.tar"}
	indexes     = []string{"Packages", "Sources", "repodata_from_packages.json", "repodata_shards_from_packages.msgpack", "run_exports.json", "channeldata.json", "repodata.jlap"}
	databases   = []string{".db", ".files"}
	// suiteIndexes begin the names of the other files that a Release lists.
	suiteIndexes = []string{"Contents-", "Translation-", "Components-", "CID-Index-", "icons-", "Commands-", "Index"}
	checks       = regexp.MustCompile(`^(?i:packages|sources|contents-|repodata|index|checksum)|SUMS`)

	// packages are extensions that no index has.
	packages = []string{".deb", ".udeb", ".ddeb", ".dsc", ".rpm", ".drpm", ".apk", ".ipk", ".conda", ".xbps", ".whl", ".gem", ".crate", ".nupkg"}
	// archives are packages only if their names have a version.
	archives = []string{".tar", ".tgz", ".tbz", ".txz", ".zip", ".diff", ".pkg", ".jar"}
	version  = regexp.MustCompile(`^\d+$|[-_]v?\d`)
	machine  = regexp.MustCompile(`(?i)x86[-_]64([-_]v\d)?|[-_](32|64)-?bit`)
	// hash matches an MD5 or anything longer, in hex or base 32.
	hash = regexp.MustCompile(`[0-9a-z]{32,}|[0-9A-F]{32,}`)
)

// KindOf takes a clean path from the top of the tree.
func KindOf(file string) Kind {
	folder, name := path.Split(file)
	signed := name
	for found := true; found; { // repo-add keeps core.db.tar.gz.old.sig
		if signed, found = cutExtension(signed, signatures); !found {
			signed, found = strings.CutSuffix(signed, ".old")
		}
	}
	stem, _ := cutExtension(signed, compressors)
	hashed := len(name) >= 32 && strings.ContainsAny(hash.FindString(name), "0123456789")
	inRepodata := path.Base(folder) == "repodata"
	_, isDatabase := cutExtension(strings.TrimSuffix(stem, ".tar"), databases)
	_, isSignature := cutExtension(name, signatures)
	switch {
	case inRepodata && hashed && strings.Contains(name, "-"):
		return HashedIndex
	case signed == name && (slices.Contains(entryPoints, stem) || slices.Contains(databases, path.Ext(name))):
		return EntryPoint
	case inRepodata, isDatabase, slices.Contains(entryPoints, stem), slices.Contains(indexes, stem),
		isBeneath(folder, "dists") && slices.ContainsFunc(suiteIndexes, func(start string) bool { return strings.HasPrefix(name, start) }):
		return Index
	case hashed && (isBeneath(folder, "by-hash") || strings.HasSuffix(name, ".msgpack.zst")):
		return HashedIndex
	case (hashed || isPackage(name)) && isSignature:
		return PackageSignature
	case hashed || isPackage(name):
		return Package
	case isSignature, checks.MatchString(stem):
		return Checks
	}
	return Other
}

func isPackage(name string) bool {
	name, _ = cutExtension(name, signatures)
	name, _ = cutExtension(name, compressors)
	if _, found := cutExtension(name, packages); found {
		return true
	}
	name, isArchive := cutExtension(name, archives)
	return isArchive && version.MatchString(machine.ReplaceAllString(name, ""))
}

// IsVersioned reports whether a tool learns a path from an index, and new content gets a new name.
func IsVersioned(file string) bool {
	kind := KindOf(file)
	return kind == HashedIndex || kind == Package || kind == PackageSignature
}

// IsRewritten reports whether a repository's update gives a path other bytes. No such path [IsVersioned].
func IsRewritten(file string) bool {
	kind := KindOf(file)
	return kind == EntryPoint || kind == Index
}

// InSuite reports whether a path is among the files that an apt Release may list, whatever its name.
func InSuite(file string) bool { return isBeneath(file, "dists") }

func isBeneath(file, folder string) bool {
	return strings.HasPrefix(file, folder+"/") || strings.Contains(file, "/"+folder+"/")
}

func cutExtension(name string, extensions []string) (rest string, found bool) {
	if extension := path.Ext(name); slices.Contains(extensions, extension) {
		return strings.TrimSuffix(name, extension), true
	}
	return name, false
}
