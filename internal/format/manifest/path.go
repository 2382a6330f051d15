package manifest

import (
	"cmp"
	"fmt"
	"strings"
)

// Limits on names, in bytes.
const (
	MaxName = 255
	MaxPath = 4096
)

// CheckPath refuses anything but a clean, relative path within the limits. The
// root, "", is not the path of an entry.
func CheckPath(path string) error {
	if len(path) > MaxPath {
		return fmt.Errorf("path %.60q... is %d bytes long; the limit is %d", path, len(path), MaxPath)
	}
	if strings.HasPrefix(path, "/") {
		return fmt.Errorf("path %q is absolute; it must be inside the tree", path)
	}
	for name := range strings.SplitSeq(path, "/") {
		if fault := nameFault(name); fault != "" {
			return fmt.Errorf("path %q %s", path, fault)
		}
	}
	return nil
}

// nameFault says what is wrong with a name, if anything.
func nameFault(name string) string {
	switch {
	case name == "..":
		return `leaves the tree through ".."`
	case name == "" || name == ".":
		return `has an empty or "." component`
	case len(name) > MaxName:
		return fmt.Sprintf("has a name of %d bytes; the limit is %d", len(name), MaxName)
	case strings.IndexByte(name, 0) >= 0 || strings.IndexByte(name, '/') >= 0:
		return "has a NUL or a slash in a name"
	}
	return ""
}

// ComparePaths gives tree order: a directory, then everything beneath it, then
// its next sibling, with siblings in byte order.
func ComparePaths(a, b string) int {
	for i := range min(len(a), len(b)) {
		switch {
		case a[i] == b[i]:
		case a[i] == '/':
			return -1
		case b[i] == '/':
			return +1
		default:
			return cmp.Compare(a[i], b[i])
		}
	}
	return cmp.Compare(len(a), len(b))
}

// Join returns the path of name in dir, where "" is the root.
func Join(dir, name string) string {
	if dir == "" || name == "" {
		return dir + name
	}
	return dir + "/" + name
}

// Split cuts a clean path at its last slash.
func Split(path string) (dir, name string) {
	slash := strings.LastIndexByte(path, '/')
	return path[:max(slash, 0)], path[slash+1:]
}

// Parent returns the folder that a clean path is in, where "" is the root.
func Parent(path string) string {
	dir, _ := Split(path)
	return dir
}

// Within reports whether path is dir or lies beneath it.
func Within(path, dir string) bool {
	rest, ok := strings.CutPrefix(path, dir)
	return ok && (dir == "" || rest == "" || rest[0] == '/')
}
