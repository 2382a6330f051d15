package workcopy

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
)

// A Place is what a tree's name stands for.
type Place struct {
	Tree   string // the real path
	Prefix string
	// Known says that the name or the directory has been opened as a working copy.
	Known bool

	name string
	uses map[string]string // see usesOf
}

// Locate resolves a tree's name and chooses its prefix. It writes nothing.
func Locate(o Options) (p Place, err error) {
	if err := checkTree(o); err != nil {
		return p, err
	}
	if p.name, err = absoluteName(o.Tree); err != nil {
		return p, err
	}
	if p.Tree, err = realPath(o.Tree); err != nil {
		return p, err
	}
	if p.uses, err = usesOf(o, p.name); err != nil {
		return p, err
	}
	p.Known = len(p.uses) > 0 || exists(o.stateFor("copies", p.Tree))
	p.Prefix, err = p.choosePrefix(o)
	return p, err
}

func checkTree(o Options) error {
	if info, err := os.Stat(o.Tree); err != nil {
		return err
	} else if !info.IsDir() {
		return fail.As(fail.ErrUsage, "%q is not a directory", o.Tree)
	}
	return CheckOutside(o.Tree, "the state folder", o.StateDir)
}

// recordDir names the folder of a directory's record under a prefix.
func (o Options) recordDir(tree, prefix string) string {
	return filepath.Join(o.stateFor("copies", tree), ShortHash(prefix))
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
	if err != nil {
		return err
	}
	if realTree == "/" || manifest.Within(target, realTree) {
		return fail.As(fail.ErrUsage, "%s %q is inside %q, and would be published; keep it elsewhere", what, path, tree)
	}
	return nil
}

// realPath resolves the symlinks in as much of a path as exists.
func realPath(path string) (string, error) {
	resolved, err := filepath.EvalSymlinks(path)
	if parent := filepath.Dir(filepath.Clean(path)); errors.Is(err, fs.ErrNotExist) && parent != path {
		resolved, err = realPath(parent)
		return filepath.Join(resolved, filepath.Base(path)), err
	}
	if err != nil {
		return resolved, err
	}
	if filepath.IsAbs(resolved) {
		return resolved, nil
	}
	here, err := syscall.Getwd() // unlike os.Getwd, never through a symlink
	return filepath.Join(here, resolved), err
}

// addLabels maps each prefix for which a directory has a label to that directory.
func addLabels(uses map[string]string, o Options, tree string) error {
	home := o.stateFor("copies", tree)
	copies, err := os.ReadDir(home)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range copies {
		dir := filepath.Join(home, entry.Name())
		if !inUse(dir) && !exists(filepath.Join(dir, labelName)) {
			continue
		}
		l, err := readLabel(dir)
		if err != nil {
			return err
		}
		uses[string(l.Prefix)] = tree
	}
	return nil
}

// inUse reports whether a record's folder has a record, or work that may make one.
func inUse(dir string) bool {
	return exists(filepath.Join(dir, recordName)) || exists(filepath.Join(dir, pendingName))
}

// prefixUsed reports whether a record's folder stands for more than a publish that was refused.
func prefixUsed(dir string) bool { return inUse(dir) || exists(filepath.Join(dir, stagedName)) }

// choosePrefix takes the prefix from the options, the name or the directory, in that order.
func (p Place) choosePrefix(o Options) (string, error) {
	if o.Prefix != nil {
		return *o.Prefix, nil
	}
	uses := p.uses
	if len(uses) == 0 {
		uses = map[string]string{}
		if err := addLabels(uses, o, p.Tree); err != nil {
			return "", err
		}
	}
	if len(uses) == 0 {
		return "", cmp.Or(refuseIfMoved(o, p.Tree), refuseIfInsideCopy(o, p.Tree))
	}
	all := slices.Sorted(maps.Keys(uses))
	if len(all) == 1 {
		return all[0], nil
	}
	// A publish that was refused leaves a label and no record.
	used := slices.DeleteFunc(slices.Clone(all), func(prefix string) bool { return !prefixUsed(o.recordDir(uses[prefix], prefix)) })
	if len(used) == 1 {
		return used[0], nil
	}
	all[0] = cmp.Or(all[0], ".")
	return "", fail.As(fail.ErrUsage, "%q has been used with the prefixes %q; choose with --prefix", o.Tree, all)
}

// refuseIfInsideCopy keeps a folder of a working copy from being taken for the repository's root.
func refuseIfInsideCopy(o Options, tree string) error {
	for dir := filepath.Dir(tree); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		copies, _ := os.ReadDir(o.stateFor("copies", dir)) // most have none
		for _, entry := range copies {
			if prefixUsed(filepath.Join(o.stateFor("copies", dir), entry.Name())) {
				return fail.As(fail.ErrUsage, "%q lies inside the working copy %q; give that as the tree, or give --prefix, which is . for the root", o.Tree, dir)
			}
		}
	}
	return nil
}
