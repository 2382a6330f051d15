package filename

import (
	"path"
	"regexp"
)

// builtArchive matches the packages of pacman, and conda's older kind.
var builtArchive = regexp.MustCompile(`\.pkg\.tar(\.\w+)?$|(^|/)(noarch|(linux|osx|win)-\w+)/[^/]+\.tar\.bz2$`)

// IsBuilt reports whether a package manager's tools wrote a file. An archive that merely has a number in its name may be anyone's.
func IsBuilt(file string) bool {
	_, isPackage := cutExtension(path.Base(file), packages)
	return isPackage || builtArchive.MatchString(file) || IsRewritten(file) || KindOf(file) == HashedIndex
}
