package workcopy

import (
	"cmp"
	"errors"
	"iter"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/pathlist"
)

// enter opens a subdirectory for a scan.
func (f *folder) enter(name string) (*folder, error) {
	outer, err := f.rules()
	if err != nil {
		return nil, err
	}
	sub, err := f.open(name)
	if err != nil {
		return nil, err
	}
	sub.exclusions.rules = outer
	return sub, nil
}

// exclusions are a folder's rules. Until read is done they lack its own ignore
// file, which a scan never needs in a folder of unchanged files.
type exclusions struct {
	read  sync.Once
	rules *pathlist.Rules
	err   error
}

func (f *folder) rules() (*pathlist.Rules, error) {
	x := &f.exclusions
	x.read.Do(func() { x.rules, x.err = f.readIgnoreFile(x.rules) })
	return x.rules, x.err
}

// readIgnoreFile adds the folder's ignore file, if it has one, to the rules.
func (f *folder) readIgnoreFile(rules *pathlist.Rules) (*pathlist.Rules, error) {
	if rules == nil || f.fd < 0 {
		return rules, nil
	}
	fd, err := unix.Openat(f.fd, pathlist.IgnoreFile, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	switch {
	case errors.Is(err, unix.ENOENT):
		return rules, nil
	case errors.Is(err, unix.ELOOP):
		return nil, f.errorf(pathlist.IgnoreFile, "is a symlink; make it a file")
	case err != nil:
		return nil, f.errorf(pathlist.IgnoreFile, "cannot be read: %w", err)
	}
	file := os.NewFile(uintptr(fd), pathlist.IgnoreFile)
	defer file.Close()
	return rules.With(f.path, file)
}

// examine is stat for a scan, given the name's record. It reports whether the
// name needs no more attention, since it is unchanged or is left out.
func (f *folder) examine(old *fileState) (now fileState, skip bool, _ error) {
	now, statErr := f.stat(old.Name)
	if statErr == nil && old.provesUnchanged(now) {
		return now, true, nil
	}
	rules, err := f.rules()
	if err != nil {
		return now, false, err
	}
	kind := cmp.Or(now.Kind, old.Kind)
	if rules.Excludes(f.path, now.Name, kind == manifest.Dir) {
		return now, true, nil
	}
	return now, false, statErr
}

// Filter returns what a scan of a tree leaves out, whether or not it is on disk.
func Filter(tree string, rules *pathlist.Rules) *pathlist.Filter {
	return &pathlist.Filter{Rules: rules, Enter: func(path string, rules *pathlist.Rules) (*pathlist.Rules, error) {
		root, err := openRoot(tree)
		if err != nil {
			return nil, err
		}
		defer root.release()
		dir, err := root.parentOf(manifest.Join(path, pathlist.IgnoreFile))
		if err != nil {
			return nil, err
		}
		defer dir.release()
		return dir.readIgnoreFile(rules)
	}}
}

// withoutLocalExcluded hides from a checkout the excluded paths that exist only on
// disk, so that it never discards them: nothing else has a copy.
func withoutLocalExcluded(pairs iter.Seq2[pairing, error], filter *pathlist.Filter) iter.Seq2[pairing, error] {
	return func(yield func(pairing, error) bool) {
		for pair, err := range pairs {
			excluded := false
			incoming := pair.left
			local := pair.right
			if err == nil && incoming == nil && local.Old.Kind == manifest.Absent {
				excluded, err = filter.Excludes(local.Path, local.New.Kind == manifest.Dir)
			}
			if (err != nil || !excluded) && !yield(pair, err) {
				return
			}
		}
	}
}
