package indexcheck

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/origin/indexguard"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// maxLinks is as many symlinks as Linux follows in one path.
const maxLinks = 40

var (
	errOutside  = errors.New("leads out of the tree")
	errNotAFile = errors.New("is not a file")
)

// A tree is a folder as it would be published.
type tree struct {
	dir      string
	excluded *pathlist.Filter
	partial  *indexguard.Exemptions
	folders  map[string]bool // that are known to be published, and no symlinks
}

func openTree(dir string, exclude *pathlist.Rules) (*tree, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(dir + "/."); err != nil {
		return nil, fail.As(fail.ErrUsage, "%q is not a folder: %w", dir, errors.Unwrap(err))
	}
	t := &tree{dir: dir, excluded: workcopy.Filter(dir, exclude), folders: map[string]bool{".": true}}
	t.partial = indexguard.NewExemptions(t.copyStart)
	return t, nil
}

// copyStart copies nothing of a file that it can't open, so that what is missing is reported.
func (t *tree) copyStart(name string, to io.Writer, most int64) error {
	file, err := t.open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	_, err = io.Copy(to, io.LimitReader(file, most))
	return err
}

func isInside(name string) bool {
	return name != ".." && !strings.HasPrefix(name, "../") && !path.IsAbs(name)
}

// list returns a folder's entries by name. Package io/fs would refuse a name that isn't UTF-8.
func (t *tree) list(dir string) ([]fs.DirEntry, error) {
	folder, err := os.Open(filepath.Join(t.dir, dir))
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	entries, err := folder.ReadDir(-1)
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return cmp.Compare(a.Name(), b.Name()) })
	return entries, err
}

// resolve returns the path of the regular file that a name leads to.
func (t *tree) resolve(name string) (string, error) {
	at, mode, err := t.follow(name)
	if err != nil {
		return at, err
	}
	if !mode.IsRegular() {
		return "", errNotAFile
	}
	return at, nil
}

// follow returns the path and mode of what a name leads to, if every step on the way would be published.
func (t *tree) follow(name string) (string, fs.FileMode, error) {
	if path.IsAbs(name) {
		return "", 0, errOutside
	}
	at, rest, links := ".", strings.Split(name, "/"), 0
	mode := fs.ModeDir
	for len(rest) > 0 {
		next := path.Join(at, rest[0])
		rest = rest[1:]
		if !isInside(next) {
			return "", 0, errOutside
		}
		if t.folders[next] {
			at, mode = next, fs.ModeDir
			continue
		}
		info, err := os.Lstat(filepath.Join(t.dir, next))
		if err != nil {
			return "", 0, err
		}
		if err := t.checkPublished(next, info.IsDir()); err != nil {
			return "", 0, err
		}
		if mode = info.Mode(); mode.Type() != fs.ModeSymlink {
			at = next
			if mode.IsDir() {
				t.folders[next] = true
			}
			continue
		}
		target, err := os.Readlink(filepath.Join(t.dir, next))
		links++
		switch {
		case err != nil:
			return "", 0, err
		case path.IsAbs(target):
			return "", 0, errOutside
		case links > maxLinks:
			return "", 0, errors.New("leads through a loop of symlinks")
		}
		rest = append(strings.Split(target, "/"), rest...)
	}
	return at, mode, nil
}

func (t *tree) checkPublished(name string, isDir bool) error {
	excluded, err := t.excluded.Excludes(name, isDir)
	if err != nil {
		return err
	}
	if excluded {
		return fmt.Errorf("would not be published, since %q is excluded", name)
	}
	return nil
}

func (t *tree) open(name string) (*os.File, error) {
	resolved, err := t.resolve(name)
	if err != nil {
		return nil, err
	}
	return os.Open(filepath.Join(t.dir, resolved))
}

// has reports whether anything is at a path, be it wrong.
func (t *tree) has(name string) bool {
	_, err := t.resolve(name)
	return !errors.Is(err, fs.ErrNotExist)
}

// read calls parse with the content of an index, which may be compressed.
func (c *checker) read(index string, parse func(*indexfile.Plain) error) error {
	file, err := c.tree.open(index)
	if errors.Is(err, errNotAFile) { // such as a symlink to an rpm repository's folder "Packages"
		return errNoIndex
	}
	if err != nil {
		return err
	}
	defer file.Close()
	return parse(c.decompress(file))
}

func (c *checker) decompress(content io.Reader) *indexfile.Plain {
	return indexfile.Open(content, indexfile.NewMeter(c.ctx, nil))
}
