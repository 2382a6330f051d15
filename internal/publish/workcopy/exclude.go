package workcopy

import (
	"cmp"
	"errors"
	"os"
	"path"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
)

// enter opens a subdirectory for a scan.
func (f *folder) enter(name string) (*folder, error) {
	sub, err := f.open(name)
	if err != nil {
		return nil, err
	}
	if err := f.passRules(sub); err != nil {
		sub.release()
		return nil, err
	}
	return sub, nil
}

// passRules gives a subdirectory, on disk or not, the rules that hold above it.
func (f *folder) passRules(sub *folder) (err error) {
	if sub.exclusions.all, err = f.excludes(path.Base(sub.path), manifest.Dir); err != nil {
		return err
	}
	if sub.exclusions.all {
		return nil
	}
	sub.exclusions.rules, err = f.rules()
	return err
}

// exclusions are a folder's rules. Until read is done they lack its own ignore
// file, which a scan never needs in a folder of unchanged files.
type exclusions struct {
	read  sync.Once
	rules *pathlist.Rules
	err   error
	// all says that the folder itself is excluded.
	all bool
	// staying, in a folder that has left the disk, holds the recorded directories at and
	// beneath it that hold something excluded.
	staying map[string]bool
}

func (f *folder) excludes(name string, kind manifest.Kind) (bool, error) {
	rules, err := f.rules()
	return f.exclusions.all || rules.Excludes(f.path, name, kind == manifest.Dir), err
}

// stays reports whether a folder that has left the disk must stay published.
func (f *folder) stays() bool { return f.exclusions.staying[f.path] }

// enterGone stands in for a recorded directory whose place is now empty, or taken by a file or symlink.
func (w *worker) enterGone(dir *folder, now fileState) (*folder, error) {
	gone := dir.missing(now.Name)
	if err := dir.passRules(gone); err != nil {
		return gone, err
	}
	if w.Exclude == nil || w.wanted != nil {
		return gone, nil
	}
	gone.exclusions.staying = dir.exclusions.staying
	if gone.exclusions.staying == nil {
		gone.exclusions.staying = w.findStaying(gone)
	}
	if gone.stays() && now.Kind != manifest.Absent {
		return nil, dir.errorf(now.Name, "is now a %s, but is published as a folder with excluded paths, which would be lost; "+
			"remove that folder with publish --delete PATH --base N, with no TREE, and run checkout", now.Kind)
	}
	return gone, nil
}

func (w *worker) findStaying(gone *folder) map[string]bool {
	staying := map[string]bool{}
	for recorded, e := range w.record.beneath(gone.path) {
		dir := path.Dir(recorded)
		if !gone.exclusions.all && !gone.exclusions.rules.Excludes(dir, path.Base(recorded), e.Kind == manifest.Dir) {
			continue
		}
		for ; manifest.Within(dir, gone.path) && !staying[dir]; dir = path.Dir(dir) {
			staying[dir] = true
		}
	}
	return staying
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
func (w *worker) examine(dir *folder, old *fileState) (now fileState, skip bool, _ error) {
	if old.Name == pathlist.TokenDir && dir.path == "" { // a nested copy's is excluded, and so keeps its folder on disk
		return now, true, nil
	}
	now, statErr := w.statExactly(dir, old)
	if w.noModes && dir.fileSystem == w.top {
		now.takeMode(old.Entry)
	}
	if statErr == nil && old.provesUnchanged(now) {
		return now, true, nil
	}
	excluded, err := dir.excludes(now.Name, cmp.Or(now.Kind, old.Kind))
	if err != nil {
		return now, false, err
	}
	if !excluded {
		return now, false, statErr
	}
	if w.wanted == nil {
		// A pattern may match what has taken a recorded entry's place, and not that entry.
		kept, err := dir.excludes(now.Name, old.Kind)
		return fileState{Entry: manifest.Entry{Name: now.Name}}, kept || old.Kind == manifest.Absent, err
	}
	name := manifest.Join(dir.path, now.Name)
	if old.Kind != manifest.Absent || w.wanted[name] {
		return now, false, statErr
	}
	if now.Kind == manifest.Absent && statErr == nil {
		return now, true, nil
	}
	unread := unknownFile
	if now.Kind == manifest.Dir {
		unread = manifest.Entry{Kind: manifest.Dir}
	}
	return now, true, w.Into.Add(manifest.Change{Path: name, New: unread})
}

// Filter returns what a scan of a tree leaves out, whether or not it is on disk.
func Filter(tree string, rules *pathlist.Rules) *pathlist.Filter {
	opened := trail{}
	return &pathlist.Filter{Rules: rules, Enter: func(path string, rules *pathlist.Rules) (*pathlist.Rules, error) {
		root, err := openRoot(tree)
		if err != nil {
			return nil, err
		}
		defer root.release()
		dir, err := opened.open(root, path)
		if err != nil {
			return nil, err
		}
		defer dir.release()
		return dir.readIgnoreFile(rules)
	}}
}
