package filename

import (
	"path"
	"regexp"
)

// versions match the names of packages. The groups are what a package's next version keeps.
var versions = []*regexp.Regexp{
	regexp.MustCompile(`^([^_]+)_[^_]+(_[^_]+\.[ud]?deb)$`),              // name_version_arch
	regexp.MustCompile(`^(.+)-[^-]+-[^-]+(\.[^.-]+\.rpm)$`),              // name-version-release.arch
	regexp.MustCompile(`^(.+)-[^-]+-[^-]+(-[^-]+\.pkg\.tar(?:\.\w+)?)$`), // name-version-release-arch
	regexp.MustCompile(`^(.+)-[^-]+-[^-]+(\.conda|\.tar\.bz2|\.apk)$`),   // name-version-build
}

// Family returns what a file's path has in common with that of its next version: the path, without a package's version.
func Family(file string) string {
	folder, name := path.Split(file)
	for _, form := range versions {
		if kept := form.FindStringSubmatch(name); kept != nil {
			return folder + kept[1] + "\x00" + kept[2]
		}
	}
	return file
}
