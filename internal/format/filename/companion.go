package filename

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

var (
	// proof matches the end of a name such as sha256sums.txt, Fedora-CHECKSUM or tool.minisig.
	proof = regexp.MustCompile(`(?i)(^|[-_.])((check|sha|b[23])?sums?\d*|(md5|sha-?\d+|blake\d\w?)(sums?)?|hash(es)?|digests?|manifest|sfv|\w*sig|sign|signatures?|sigstore|p7s)(\.txt|\.json)?$`)
	// wrapper matches the extension of a download that has been packed, encrypted, signed within or split, and isn't known otherwise.
	wrapper = regexp.MustCompile(`^\.(7z|rar|zstd|enc|age|signed|(part)?\d+|a[a-z]|part[a-z]{2})$`)
	// images are downloads that are neither packages nor archives.
	images = []string{".iso", ".img", ".raw", ".qcow2", ".vmdk", ".vhd", ".vhdx", ".ova", ".box", ".wsl", ".squashfs", ".efi", ".bin", ".exe", ".msi", ".dmg", ".AppImage"}
)

// MayDescribeAnother reports whether a file may have to agree with a download: its name ends as a signature's or a list of hashes' does,
// or is a download's with something added, as latest.iso.zsync is. It takes in more than [Checks], for callers that lose little by a mistake.
func MayDescribeAnother(file string) bool {
	name := path.Base(file)
	added := path.Ext(name)
	return proof.MatchString(name) || !endsADownload(added) && !wrapper.MatchString(added) && endsADownload(path.Ext(name[:len(name)-len(added)]))
}

func endsADownload(extension string) bool {
	return slices.Contains(images, extension) || slices.Contains(compressors, extension) || slices.Contains(archives, extension) || slices.Contains(packages, extension)
}

// UnlessPacmans reports whether a file passes for pacman's database, or its signature, only by an extension that others have too,
// as geoip.db does. It returns what that file is otherwise.
func UnlessPacmans(file string) (_ Kind, may bool) {
	if signed, isSignature := cutExtension(file, signatures); isSignature {
		return Checks, slices.Contains(databases, path.Ext(signed))
	}
	return Other, slices.Contains(databases, path.Ext(file))
}

// IsPacmans reports whether a name is that of a package of pacman's, or of an archive that repo-add has made.
func IsPacmans(name string) bool {
	return strings.Contains(name, ".pkg.tar") || strings.Contains(name, ".files.tar")
}
