package workcopy

import (
	"context"
	"io/fs"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/sys/unix"
	"golang.org/x/text/unicode/norm"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
)

// A disk that ignores case answers for "pkg" with "Pkg". To a repository those are two paths,
// so a folder holds a name only as its listing spells it.

// spellings are what is known of how a folder spells its names.
type spellings struct {
	exact atomic.Bool // the folder has been seen to tell cases apart
	first []string    // the start of its listing, which in most folders spares the test for that

	list   sync.Once
	listed map[string][]string // by folded name
	err    error
}

// twin returns another spelling that the folder lists in place of a name, or "". In a folder that tells
// cases apart it may miss one. It doesn't look up a name that has a twin, since a FUSE mount would go on
// answering for that name after the twin has gone.
func (s *spellings) twin(f *folder, name string) (string, error) {
	if f.fd < 0 || s.exact.Load() || slices.Contains(s.first, name) {
		return "", nil
	}
	if letter := strings.LastIndexFunc(name, isASCIILetter); letter >= 0 {
		swapped := []byte(name)
		swapped[letter] ^= 'a' - 'A'
		if !f.answersFor(string(swapped)) {
			s.exact.CompareAndSwap(false, f.answersFor(name))
			return "", nil
		}
	} else if utf8.RuneCountInString(name) == len(name) { // it has no other spelling
		return "", nil
	}
	s.list.Do(func() { s.listed, s.err = f.listFolded() })
	twins := s.listed[foldCase(name)]
	if len(twins) == 0 || slices.Contains(twins, name) {
		return "", s.err
	}
	return twins[0], s.err
}

func isASCIILetter(r rune) bool { return r < utf8.RuneSelf && unicode.IsLetter(r) }

func (f *folder) answersFor(name string) bool {
	return unix.Fstatat(f.fd, name, new(unix.Stat_t), unix.AT_SYMLINK_NOFOLLOW) == nil
}

func (f *folder) listFolded() (map[string][]string, error) {
	again, err := f.open(".") // a scan may be part of the way through f's own listing
	if err != nil {
		return nil, err
	}
	defer again.release()
	listed := map[string][]string{}
	for buffer := make([]byte, 8<<10); ; {
		names, err := again.names(buffer)
		if len(names) == 0 {
			return listed, err
		}
		for _, name := range names {
			folded := foldCase(name)
			listed[folded] = append(listed[folded], name)
		}
	}
}

// statExactly is stat, to which a name in another case is absent.
func (w *worker) statExactly(dir *folder, old *fileState) (fileState, error) {
	absent := fileState{Entry: manifest.Entry{Name: old.Name}}
	twin, err := dir.spellings.twin(dir, old.Name)
	if err != nil {
		return absent, err
	}
	if twin == "" {
		return dir.stat(old.Name)
	}
	// With both in the record, the disk could never show both, so it isn't known that either was deleted.
	publishing := w.wanted == nil
	bothRecorded := old.Kind != manifest.Absent && w.record.get(manifest.Join(dir.path, twin)).Kind != manifest.Absent
	if publishing && bothRecorded && dir.answersFor(old.Name) {
		return absent, dir.caseClash(old.Name, twin)
	}
	return absent, nil
}

// A trail opens one folder of a tree after another. It has the spellings of the folders above the last, by path.
type trail map[string]*spellings

func (t trail) twin(dir *folder, name string) (string, error) {
	if t[dir.path] == nil {
		t[dir.path] = new(spellings)
	}
	return t[dir.path].twin(dir, name)
}

// open returns a missing folder unless the disk has a directory with just that path.
func (t trail) open(root *folder, dir string) (*folder, error) {
	maps.DeleteFunc(t, func(above string, _ *spellings) bool { return !manifest.Within(dir, above) })
	here := root.retain()
	for name := range strings.FieldsFuncSeq(dir, func(r rune) bool { return r == '/' }) {
		next := here.missing(name)
		twin, err := t.twin(here, name)
		if err == nil && twin == "" && here.fd >= 0 {
			next, err = here.parentOf(name + "/")
		}
		here.release()
		if err != nil {
			return nil, err
		}
		here = next
	}
	return here, nil
}

func (f *folder) caseClash(name, twin string) error {
	return fail.As(ErrRefused, "conflict: %w", f.errorf(name, "differs only in case from %q, and this disk can't hold both; "+
		"move that aside if it is unpublished, or else remove one of them with publish --delete PATH --base N and no tree, and run checkout", twin))
}

// refuseCaseClashes refuses to make a path that the disk would take for another. It runs before a checkout's
// removals, which may take the other away, and again after them, since a folder stays for a file put there meanwhile.
// It returns the new paths that have a twin.
func refuseCaseClashes(tree string, steps *Edits, removalsDone bool) (respelled []string, _ error) {
	root, err := openRoot(tree)
	if err != nil {
		return nil, err
	}
	defer root.release()
	if !removalsDone {
		if err := refuseNewTwins(root, steps); err != nil {
			return nil, err
		}
	}
	twins, err := findTwins(root, steps)
	if err != nil {
		return nil, err
	}
	if len(twins) == 0 {
		return nil, nil
	}
	respelled = slices.Collect(maps.Values(twins))
	if !removalsDone {
		if err := dropRemoved(tree, twins, steps); err != nil {
			return nil, err
		}
	}
	for _, twin := range slices.Sorted(maps.Keys(twins)) {
		if root.answersFor(twins[twin]) {
			return nil, root.caseClash(twins[twin], path.Base(twin))
		}
	}
	return respelled, nil
}

const (
	// forgetTime is well over the second for which a FUSE mount remembers a name by default.
	forgetTime = 5 * time.Second
	forgetPoll = 20 * time.Millisecond
)

// awaitForgotten waits until the disk no longer answers for paths whose twins have been removed. A FUSE
// mount goes on doing so for any spelling that has been looked up, and nothing can be made there meanwhile.
func awaitForgotten(ctx context.Context, root *folder, paths []string) error {
	deadline := time.Now().Add(forgetTime)
	for _, name := range paths {
		for ctx.Err() == nil && root.answersFor(name) && time.Now().Before(deadline) {
			time.Sleep(forgetPoll)
		}
	}
	return ctx.Err()
}

// refuseNewTwins refuses two new names that differ only in case, if the tree's top is seen to ignore case.
// Where it isn't, as in an empty tree, the download finds out.
func refuseNewTwins(root *folder, steps *Edits) error {
	ignores, err := root.ignoresCase()
	if err != nil {
		return err
	}
	if !ignores {
		return nil
	}
	names := map[string]map[string]string{} // by folder above the last step, and then by folded name
	for step, err := range steps.all {
		if err != nil {
			return err
		}
		if !step.downloads() || step.Old.Kind != manifest.Absent {
			continue
		}
		maps.DeleteFunc(names, func(above string, _ map[string]string) bool { return !strings.HasPrefix(step.Path, above) })
		dir, name := path.Split(step.Path)
		if names[dir] == nil {
			names[dir] = map[string]string{}
		}
		folded := foldCase(name)
		if twin := names[dir][folded]; twin != "" {
			return root.caseClash(step.Path, twin)
		}
		names[dir][folded] = name
	}
	return nil
}

// ignoresCase reports whether the folder answers for one of its first names in a case that it doesn't list.
func (f *folder) ignoresCase() (bool, error) {
	again, err := f.open(".")
	if err != nil {
		return false, err
	}
	defer again.release()
	names, err := again.names(make([]byte, 4<<10))
	for _, name := range names {
		other := strings.ToUpper(name)
		if other == name {
			other = strings.ToLower(name)
		}
		if other != name && f.answersFor(other) {
			twin, err := f.spellings.twin(f, other)
			return twin != "", err
		}
	}
	return false, err
}

// dropRemoved deletes from twins each path that the steps remove with all that is beneath it.
func dropRemoved(tree string, twins map[string]string, steps *Edits) error {
	removals := map[string]int{}
	twin := ""
	for step, err := range steps.all {
		if err != nil {
			return err
		}
		if twins[step.Path] != "" {
			twin = step.Path
		}
		if twin != "" && manifest.Within(step.Path, twin) && step.removes() {
			removals[twin]++
		}
	}
	for twin, left := range removals {
		err := filepath.WalkDir(filepath.Join(tree, twin), func(_ string, _ fs.DirEntry, err error) error {
			left--
			return err
		})
		if err != nil {
			return err
		} else if left >= 0 {
			delete(twins, twin)
		}
	}
	return nil
}

// findTwins maps each path on disk that has a twin among the new ones to that twin.
func findTwins(root *folder, steps *Edits) (map[string]string, error) {
	twins := map[string]string{}
	opened := trail{}
	outer := ""
	for step, err := range steps.all {
		if err != nil {
			return nil, err
		}
		if !step.downloads() || step.Old.Kind != manifest.Absent || (outer != "" && manifest.Within(step.Path, outer)) {
			continue
		}
		// A folder that was deleted here is made again on the way, with no step of its own.
		var dir *folder
		var parent, name string
		for above := step.Path; dir == nil || dir.fd < 0; above = strings.TrimSuffix(parent, "/") {
			outer = above
			parent, name = path.Split(outer)
			if dir, err = opened.open(root, strings.TrimSuffix(parent, "/")); err != nil {
				return nil, err
			}
		}
		twin, err := opened.twin(dir, name)
		dir.release()
		if err != nil {
			return nil, err
		}
		if twin != "" {
			twins[parent+twin] = outer
		}
	}
	return twins, nil
}

func foldCase(name string) string { return strings.ToLower(strings.ToUpper(norm.NFD.String(name))) }
