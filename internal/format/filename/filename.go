// Package filename tells, by convention, the files whose names stand for one content.
package filename

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

var (
	signatures  = []string{".sig", ".asc", ".gpg", ".sig2"}
	compressors = []string{".gz", ".bz2", ".xz", ".zst", ".lzma", ".lz", ".lz4", ".lzo", ".lrz", ".Z"}
	// packages are extensions that no index has.
	packages = []string{".deb", ".udeb", ".ddeb", ".dsc", ".rpm", ".drpm", ".apk", ".ipk", ".conda", ".xbps", ".whl", ".gem", ".crate", ".nupkg"}
	// archives may be indexes too, such as APKINDEX.tar.gz, but those have no version in their names.
	archives = []string{".tar", ".tgz", ".tbz", ".txz", ".zip", ".diff", ".pkg", ".jar"}

	version = regexp.MustCompile(`^\d+$|[-_]v?\d`)
	// hash matches an MD5 or anything longer, in hex or base 32.
	hash = regexp.MustCompile(`[0-9a-z]{32,}|[0-9A-F]{32,}`)
)

// IsVersioned reports whether a path is that of a package, a package's signature, or a file that is named for its hash.
// A tool learns such a name from an index, and new content gets a new name.
func IsVersioned(file string) bool {
	name := path.Base(file)
	if strings.ContainsAny(hash.FindString(name), "0123456789") {
		return true
	}
	name, _ = cutExtension(name, signatures)
	name, _ = cutExtension(name, compressors)
	if _, isPackage := cutExtension(name, packages); isPackage {
		return true
	}
	name, isArchive := cutExtension(name, archives)
	_, isDatabase := cutExtension(name, []string{".db", ".files"}) // pacman's, whose names are free
	return isArchive && !isDatabase && version.MatchString(name)
}

func cutExtension(name string, extensions []string) (rest string, found bool) {
	if extension := path.Ext(name); slices.Contains(extensions, extension) {
		return strings.TrimSuffix(name, extension), true
	}
	return name, false
}
