package writeonce

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"maps"
	"math"
	"path"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
)

// markName is the name of a deleted folder's mark, which no file or doubt can have.
func markName(folder string) string { return folder + "//" }

// folderMarks returns the marks of the deleted folders, if there is room beside so many other tombstones.
func (l *Ledger) folderMarks(size uint64, others int) (marks []checkpoint.Tombstone) {
	for _, folder := range slices.Compact(slices.Sorted(slices.Values(l.folders))) {
		if _, known := l.past.Tombstone(markName(folder)); !known {
			marks = append(marks, checkpoint.Tombstone{Path: checkpoint.HashPath(markName(folder))})
		}
	}
	if !fits(len(marks)+others, size, filesSize) {
		return nil
	}
	return marks
}

// unmarkedPaths is how far a version's other symlinks are followed, in about 20 ms. A folder has no mark if 0.8.0 deleted it.
const unmarkedPaths = 10_000

// CheckLinks follows the last change. It fails with a [RewriteError] if a new symlink, in the place of a
// folder that has been deleted, leads a write-once path to other bytes, or may come to. mayChange says which paths are the publisher's.
func (l *Ledger) CheckLinks(ctx context.Context, after manifest.Tree, mayChange func(path string) bool) error {
	if len(l.links) == 0 {
		return nil
	}
	gone := map[string]bool{}
	for _, folder := range l.folders {
		gone[folder] = true
	}
	deleted := slices.Sorted(maps.Keys(l.deleted))
	room := unmarkedPaths
	for _, link := range l.links {
		if !l.wasFolder(link, gone) {
			if err := l.checkGiven(ctx, manifest.Tree{Nodes: after.Nodes}, after, link, &room); err != nil {
				return err
			}
			continue
		}
		first, _ := slices.BinarySearch(deleted, link+"/")
		end, _ := slices.BinarySearch(deleted, link+"0") // which follows "/"
		if err := l.checkReplaced(ctx, after, link, deleted[first:end], mayChange); err != nil {
			return err
		}
		if err := l.checkGiven(ctx, manifest.Tree{Nodes: after.Nodes}, after, link, new(math.MaxInt)); err != nil {
			return err
		}
	}
	return nil
}

func (l *Ledger) wasFolder(path string, gone map[string]bool) bool {
	for ; path != ""; path = manifest.Parent(path) {
		if _, marked := l.past.Tombstone(markName(path)); marked || gone[path] {
			return true
		}
	}
	return false
}

// checkReplaced checks the write-once paths that a link has taken the place of. Each must lead straight
// to its file, or to nothing. No other file may then come there either.
func (l *Ledger) checkReplaced(ctx context.Context, tree manifest.Tree, link string, deleted []string, mayChange func(string) bool) error {
	if len(deleted) == 0 {
		return nil
	}
	entry, err := tree.Find(ctx, link)
	if err != nil {
		return err
	}
	folder := strings.TrimPrefix(path.Join("/", manifest.Parent(link), entry.Target), "/")
	if found, _, err := resolve(ctx, tree, link); err != nil {
		return err
	} else if found != "" && found != folder { // another symlink is on the way, and may be repointed
		return &RewriteError{Path: deleted[0], Through: link}
	}
	for _, name := range deleted {
		behind := manifest.Join(folder, strings.TrimPrefix(name, link+"/"))
		found, there, err := resolve(ctx, tree, name)
		if err != nil {
			return err
		}
		sum := l.deleted[name]
		if there.Kind != manifest.Absent {
			if found != behind || there.Sum != sum {
				return &RewriteError{Path: name, Through: link}
			}
			continue
		}
		if _, known := l.tombstone(behind); known || !l.patterns.Binds(behind) {
			continue
		}
		if !mayChange(behind) {
			return &RewriteError{Path: name, Through: link}
		}
		l.deleted[behind] = sum
	}
	return nil
}

// CheckBehind fails with a [RewriteError] if a change gives other bytes to a deleted write-once path, whose folder is now a symlink.
// It takes the paths of the symlinks that lead to the change.
func CheckBehind(ctx context.Context, before, after manifest.Tree, past Tombstones, links iter.Seq[string]) error {
	l := NewLedger(Patterns{}, past)
	unmarked := unmarkedPaths
	for link := range links {
		room := &unmarked
		if l.wasFolder(link, nil) {
			room = new(math.MaxInt)
		}
		if err := l.checkGiven(ctx, before, after, link, room); err != nil {
			return err
		}
	}
	return nil
}

// checkGiven checks the paths at which a link gives something new. They may have been deleted long ago. It takes from room, and stops when that is used up.
func (l *Ledger) checkGiven(ctx context.Context, before, after manifest.Tree, link string, room *int) error {
	checkFile := func(name string, was, is manifest.Entry) error {
		if is.Kind != manifest.File || (was.Kind == manifest.File && was.Sum == is.Sum) {
			return nil
		}
		if sum, known := l.tombstone(name); known && is.Sum != sum {
			return &RewriteError{Path: name, Through: link}
		}
		return nil
	}
	entered := map[string]bool{} // the real folders, since symlinks may go round in circles
	for links := []string{link}; len(links) > 0 && *room > 0; links = links[1:] {
		*room--
		_, was, oldErr := resolve(ctx, before, links[0])
		folder, is, newErr := resolve(ctx, after, links[0])
		if err := cmp.Or(oldErr, newErr, checkFile(links[0], was, is)); err != nil {
			return err
		}
		if is.Kind != manifest.Dir || entered[folder] {
			continue
		}
		if entered[folder] = true; was.Kind != manifest.Dir {
			was = manifest.Entry{}
		}
		for c, err := range manifest.Diff(ctx, after.Nodes, was.Tree, is.Tree) {
			name := manifest.Join(links[0], c.Path)
			if err := cmp.Or(err, checkFile(name, c.Old, c.New)); err != nil {
				return err
			}
			if *room--; *room <= 0 {
				return nil
			}
			if c.New.Kind == manifest.Symlink {
				links = append(links, name)
			}
		}
	}
	return nil
}

// resolve is [manifest.Tree.Resolve] that gives an absent entry for a path which leads nowhere.
func resolve(ctx context.Context, tree manifest.Tree, path string) (string, manifest.Entry, error) {
	found, entry, err := tree.Resolve(ctx, path)
	if _, nowhere := errors.AsType[*manifest.NoPathError](err); nowhere {
		return "", manifest.Entry{}, nil
	}
	return found, entry, err
}
