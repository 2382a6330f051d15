package workcopy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/harborline/slipway/internal/durable"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
)

// locate returns a tree's real path, and the folder for its records.
func locate(o Options) (tree, home string, err error) {
	if info, err := os.Stat(o.Tree); err != nil {
		return "", "", err
	} else if !info.IsDir() {
		return "", "", fail.As(fail.ErrUsage, "%q is not a directory", o.Tree)
	}
	if err := CheckOutside(o.Tree, "the state folder", o.StateDir); err != nil {
		return "", "", err
	}
	tree, err = realPath(o.Tree)
	return tree, o.stateFor("copies", tree), err
}

// stateFor names what a part of the state folder holds about a path.
func (o Options) stateFor(part, path string) string {
	return filepath.Join(o.StateDir, part, ShortHash(o.Repo.RootKey+"\x00"+path))
}

// CheckOutside refuses a tree that holds something which must not be published.
func CheckOutside(tree, what, path string) error {
	realTree, treeErr := realPath(tree)
	target, err := realPath(path)
	err = errors.Join(treeErr, err)
	if err == nil && (realTree == "/" || manifest.Within(target, realTree)) {
		return fail.As(fail.ErrUsage, "%s %q is inside %q, and would be published; keep it elsewhere", what, path, tree)
	}
	return err
}

// realPath resolves the symlinks in as much of a path as exists.
func realPath(path string) (string, error) {
	resolved, err := filepath.EvalSymlinks(path)
	if parent := filepath.Dir(filepath.Clean(path)); errors.Is(err, fs.ErrNotExist) && parent != path {
		resolved, err = realPath(parent)
		return filepath.Join(resolved, filepath.Base(path)), err
	} else if err != nil || filepath.IsAbs(resolved) {
		return resolved, err
	}
	here, err := syscall.Getwd() // unlike os.Getwd, never through a symlink
	return filepath.Join(here, resolved), err
}

// Prefix checks a tree's place, and returns the folder that it stands for.
func Prefix(o Options) (string, error) {
	tree, home, err := locate(o)
	if err != nil {
		return "", err
	}
	used, err := usedPrefixes(home)
	if err != nil {
		return "", err
	}
	if len(used) == 0 {
		_, former, err := formerTarget(o, tree)
		if err != nil {
			return "", err
		}
		home = o.stateFor("copies", former)
	}
	return choosePrefix(home, o)
}

// usedPrefixes returns the prefixes for which a tree has a record.
func usedPrefixes(home string) (used []string, _ error) {
	copies, err := os.ReadDir(home)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range copies {
		dir := filepath.Join(home, entry.Name())
		if !exists(filepath.Join(dir, recordName)) && !exists(filepath.Join(dir, pendingName)) {
			continue
		}
		var l label
		if err := durable.ReadJSON(filepath.Join(dir, labelName), &l); err != nil {
			return nil, err
		}
		if l.Format != formatVersion {
			return nil, fmt.Errorf("the record in %s has format %d, which this slipway cannot read", dir, l.Format)
		}
		used = append(used, string(l.Prefix))
	}
	return used, nil
}

func choosePrefix(home string, o Options) (string, error) {
	used, err := usedPrefixes(home)
	switch {
	case err != nil:
		return "", err
	case o.Prefix != nil:
		return *o.Prefix, nil
	case len(used) == 0 || slices.Contains(used, ""):
		return "", nil
	case len(used) == 1:
		return used[0], nil
	}
	return "", fail.As(fail.ErrUsage, "%q has been used with the prefixes %q; choose with --prefix", o.Tree, used)
}
