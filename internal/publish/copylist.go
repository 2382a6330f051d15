package publish

import (
	"errors"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

// ParseCopy reads SOURCE=DEST or, for paths that hold "=", the two with a tab between them.
func ParseCopy(prefix, text string) (control.Copy, error) {
	separator := "="
	if strings.Contains(text, "\t") {
		separator = "\t"
	}
	source, dest, found := strings.Cut(text, separator)
	if !found || strings.Contains(dest, separator) {
		return control.Copy{}, fail.As(fail.ErrUsage, `%.200q is not SOURCE=DEST; if a path holds "=", put one tab between the two instead`, text)
	}
	if strings.TrimSpace(dest) != dest { // a stray space in SOURCE names nothing, but here it would be published
		return control.Copy{}, fail.As(fail.ErrUsage, "DEST %.200q starts or ends with a space", dest)
	}
	return NewCopy(prefix, source, dest)
}

// NewCopy takes two paths as a user gave them: relative to a prefix, unless they start with "/".
func NewCopy(prefix, source, dest string) (c control.Copy, err error) {
	if c.Source, err = fromRoot(prefix, source); err != nil {
		return c, fail.As(fail.ErrUsage, "SOURCE: %w", err)
	}
	if c.Source == "" {
		return c, fail.As(fail.ErrUsage, "SOURCE can't be the root")
	}
	if c.Dest, err = fromRoot(prefix, dest); err != nil {
		return c, fail.As(fail.ErrUsage, "DEST: %w", err)
	}
	c.Folder, c.Into = namesFolder(source), namesFolder(dest)
	return c, nil
}

func namesFolder(path string) bool {
	return strings.HasSuffix(path, "/") || strings.HasSuffix("/"+path, "/.")
}

func fromRoot(prefix, path string) (string, error) {
	if path == "" {
		return "", errors.New("the path is empty")
	}
	if strings.HasPrefix(path, "/") {
		prefix, path = "", "."+path
	}
	clean, err := pathlist.Clean(path)
	if err != nil {
		return "", err
	}
	return pathlist.Clean(manifest.Join(prefix, clean)) // which may now be too long
}
