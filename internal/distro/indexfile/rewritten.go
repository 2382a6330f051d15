package indexfile

import (
	"path"
	"slices"
	"strings"
)

// companions end the names of an index's detached signatures, and of the copies that repo-add keeps.
var companions = []string{PacmanSignature, ".asc", ".gpg", ".old"}

// aptExtras begin the names of the other files that a Release lists.
var aptExtras = []string{"Contents-", "Translation-", "Components-", "CID-Index-", "icons-", "Commands-", "Index"}

// IsRewritten reports whether a path is one that a repository's update gives other bytes: an index, or what goes with one.
// It goes by the name alone, so the answer for a path never changes.
func IsRewritten(name string) bool {
	for slices.Contains(companions, path.Ext(name)) {
		name = strings.TrimSuffix(name, path.Ext(name))
	}
	base := path.Base(name)
	if path.Base(path.Dir(name)) == "repodata" {
		return !strings.Contains(base, "-") // the others begin with their hash
	}
	if _, inDists := ArchiveRoot(name); inDists && slices.ContainsFunc(aptExtras, func(extra string) bool { return strings.HasPrefix(base, extra) }) {
		return true
	}
	return HasIndexName(base)
}
