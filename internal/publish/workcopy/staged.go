package workcopy

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

// Staged remembers the changes that a tree has sent to stages, whether or not it has a record.
//
// The state folder has a list of them for each stage and prefix, at staged/TREE/STAGE@PREFIX. Its first change has
// only the prefix as its path. In the others, Old is what the tree's record had, so that it shows when a checkout has moved on.
type Staged struct {
	place   Place
	options Options
}

// A StagedList is what a tree has sent to one stage, with paths that are relative to Prefix.
type StagedList struct {
	Stage, Prefix string
	// Refused says that the stage didn't take them.
	Refused bool
	Changes iter.Seq2[manifest.Change, error]
}

// Staged returns the tree's.
func (p Place) Staged(o Options) Staged { return Staged{p, o} }

// folders has one for the tree's name too, since that may be a symlink which is pointed at the next snapshot.
func (s Staged) folders() []string {
	return slices.Compact([]string{s.options.stateFor("staged", s.place.Tree), s.options.stateFor("staged", s.place.name)})
}

// add notes the files and symlinks among some edits in a list, and copies what that had to before, unless it is nil.
// It forgets the earlier ones that have left the tree, unless they are kept for its record.
func (s Staged) add(ctx context.Context, path string, edits *Edits, forRecord bool, before *Edits) error {
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return s.rewrite(ctx, path, func(earlier StagedList, recorded *cursor, into *Edits) error {
		for c, err := range edits.Changes("") {
			if err != nil {
				return err
			}
			if c.New.Kind == manifest.Dir {
				continue
			}
			c.Old = recorded.get(c.Path).Entry
			if err := into.Add(c); err != nil {
				return err
			}
		}
		for c, err := range earlier.Changes {
			if err == nil && before != nil {
				err = before.Add(c)
			}
			if err == nil && (forRecord || c.New.Kind == manifest.Absent || exists(filepath.Join(s.place.Tree, c.Path))) {
				err = into.Add(c)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// Each shows every list.
func (s Staged) Each(ctx context.Context, visit func(StagedList) error) error {
	return s.eachFile(nil, func(path string) error {
		return s.open(ctx, path, func(list StagedList, _ *cursor) error { return visit(list) })
	})
}

// Sift shows each list but those of some stages, and forgets the changes that sift doesn't keep, unless it fails.
func (s Staged) Sift(ctx context.Context, except []string, sift func(_ StagedList, keep *Edits) error) error {
	return s.eachFile(except, func(path string) error {
		return s.rewrite(ctx, path, func(list StagedList, _ *cursor, into *Edits) error { return sift(list, into) })
	})
}

func (s Staged) eachFile(except []string, visit func(path string) error) error {
	for _, folder := range s.folders() {
		files, err := os.ReadDir(folder)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for _, file := range files {
			if stage, _, isList := strings.Cut(file.Name(), "@"); !isList || slices.Contains(except, stage) {
				continue
			}
			if err := visit(filepath.Join(folder, file.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}

// rewrite replaces a list.
func (s Staged) rewrite(ctx context.Context, path string, fill func(_ StagedList, recorded *cursor, into *Edits) error) error {
	return s.open(ctx, path, func(list StagedList, recorded *cursor) error {
		next := NewEdits(s.options.StateDir)
		defer next.Close()
		if err := cmp.Or(fill(list, recorded, next), recorded.err); err != nil {
			return err
		}
		if !next.Changed() {
			return errors.Join(os.RemoveAll(requestFile(path)), os.RemoveAll(path))
		}
		return writeStagedList(path, list.Prefix, next)
	})
}

// open locks a list, which need not exist. use sees those of its changes at whose paths the record is as it was.
func (s Staged) open(ctx context.Context, path string, use func(_ StagedList, recorded *cursor) error) error {
	lock, err := Lock(ctx, filepath.Join(filepath.Dir(path), "lock"), s.options.Patience)
	if err != nil {
		return err
	}
	defer lock.Close()
	list := StagedList{Prefix: s.place.Prefix}
	list.Stage, _, _ = strings.Cut(filepath.Base(path), "@")
	list.Stage, list.Refused = strings.CutSuffix(list.Stage, refusedSuffix)
	in := bufio.NewReader(strings.NewReader(""))
	if file, err := os.Open(path); err == nil {
		defer file.Close()
		in.Reset(file)
		first, err := manifest.ReadChange(in)
		if err != nil {
			return &fs.PathError{Op: "read", Path: path, Err: err}
		}
		list.Prefix = first.Path
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}

	rec, err := readRecord(filepath.Join(s.options.recordDir(s.place.Tree, list.Prefix), recordName))
	if err != nil {
		return err
	}
	defer rec.close()
	recorded := rec.cursor()
	list.Changes = func(yield func(manifest.Change, error) bool) {
		for c, err := range control.Stream(in, manifest.ReadChange) {
			if (err != nil || recorded.get(c.Path).Same(c.Old)) && !yield(c, err) {
				return
			}
		}
	}
	return cmp.Or(use(list, recorded), recorded.close())
}

func writeStagedList(path, prefix string, edits *Edits) error {
	temp, err := os.Create(filepath.Join(filepath.Dir(path), "next"))
	if err != nil {
		return err
	}
	_, err = temp.Write(manifest.AppendChange(nil, manifest.Change{Path: prefix}))
	if err := errors.Join(err, control.WriteChanges(temp, edits.Changes("")), temp.Sync(), temp.Close()); err != nil {
		return err
	}
	if err := os.Rename(temp.Name(), path); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}
