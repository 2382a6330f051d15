package workcopy

import (
	"context"
	"errors"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/session"
)

// clears reports whether a step must remove what is there: a rename replaces
// only a file or symlink by another.
func (e Edit) clears() bool {
	renamedOver := isLeaf(e.Old) && isLeaf(e.New)
	return e.Old.Kind != manifest.Absent && !e.Old.Same(e.New) && !renamedOver
}

func (e Edit) downloads() bool { return e.New.Kind != manifest.Absent && !e.Old.Same(e.New) }

// write carries out a checkout's steps, durably, and notes what to record. The respelled
// paths are new ones that take the place of a name in another case.
func (c *Copy) write(ctx context.Context, v Version, steps *Edits, respelled []string, results *Edits, tally *Tally) error {
	if steps.Empty() {
		return nil
	}
	root, err := openRoot(c.Tree)
	if err != nil {
		return err
	}
	defer root.release()
	if err := clearWay(ctx, root, steps, results); err != nil {
		return err
	}
	if err := awaitForgotten(ctx, root, respelled); err != nil {
		return err
	}
	if _, err := refuseCaseClashes(c.Tree, steps, true); err != nil {
		return err
	}

	var replacing sync.Map // the steps in flight, by path, that replace a file or symlink
	items := func(yield func(manifest.Item, error) bool) {
		for step, err := range steps.all {
			if step.downloads() && isLeaf(step.Old) && !step.clears() {
				replacing.Store(step.Path, step)
			}
			if (err != nil || step.downloads()) && !yield(manifest.Item{Path: step.Path, Entry: step.New}, err) {
				return
			}
		}
	}
	var newest fingerprint
	err = v.Download(ctx, c.Tree, items, session.Hooks{
		Before: func(item manifest.Item, dirfd int, name string) error {
			step := Edit{Change: manifest.Change{Path: item.Path}}
			if stored, ok := replacing.LoadAndDelete(item.Path); ok {
				step = stored.(Edit)
			}
			return checkUnedited(ctx, &folder{root: c.Tree, path: path.Dir(item.Path), fd: dirfd}, name, step)
		},
		Done: func(item manifest.Item, st *unix.Stat_t) error {
			result := Edit{Change: manifest.Change{Path: item.Path, New: item.Entry}}
			// Another time or size is somebody's write, just after the rename.
			if item.Kind == manifest.File && st.Mtim.Nano() == item.Stamp*1e9 && uint64(st.Size) == item.Size {
				result.seen = fingerprintOf(st)
				if result.seen[0] > newest[0] {
					newest = result.seen
				}
			}
			tally.Paths.Add(1)
			tally.Bytes.Add(item.Size)
			return results.add(result)
		},
	})
	if errors.Is(err, session.ErrCaseClash) {
		return fail.As(ErrRefused, "conflict: %w; remove one of them with publish --delete PATH --base N and no tree, and run checkout", err)
	} else if err != nil {
		return err
	}
	newest.settle() // so that any edit made after this checkout shows
	return syncFileSystem(root.fd)
}

// checkUnedited looks once more, at the last moment, at what a step overwrites.
func checkUnedited(ctx context.Context, dir *folder, name string, step Edit) error {
	now, err := dir.stat(name)
	if err != nil || (fileState{Entry: step.Old, seen: step.seen}).provesUnchanged(now) {
		return err
	}
	if now.Kind == manifest.File {
		if now, err = discardingHasher(new(atomic.Uint64)).read(ctx, dir, now); err != nil {
			return err
		}
	}
	var blocked conflicts
	if !now.Same(step.Old) {
		blocked.add(step.Path)
	}
	return blocked.err(inTheWay)
}

// salvage records the steps that an interrupted checkout had done, so that they
// are neither fetched again nor taken for local edits.
func (c *Copy) salvage(ctx context.Context, steps *Edits) error {
	done := c.NewEdits()
	defer done.Close()
	if err := c.findDone(ctx, steps, done); err != nil {
		return err
	}
	return c.recordEdits(done, nil)
}

func (c *Copy) findDone(ctx context.Context, steps, done *Edits) error {
	rec, err := readRecord(c.file(recordName))
	if err != nil {
		return err
	}
	defer rec.close()
	root, err := openRoot(c.Tree)
	if err != nil {
		return err
	}
	defer root.release()
	if err := removePartials(root, rec, steps); err != nil {
		return err
	}
	local, err := c.localEdits(ctx, rec, steps, nil, new(Tally))
	if err != nil {
		return err
	}
	defer local.Close()
	for pair, err := range align(steps, local) {
		step := pair.left
		found := pair.right
		switch {
		case step == nil || found == nil:
		case step.explains(*found):
			err = done.add(*found)
		case step.mayUnderlie(*found):
			err = done.add(Edit{Change: manifest.Change{Path: found.Path, New: unknownFile}})
		}
		if err != nil {
			return err
		}
	}
	return syncFileSystem(root.fd)
}

// explains reports whether a difference between record and disk is the step's work.
func (e Edit) explains(found Edit) bool {
	halfway := found.New.Kind == manifest.Absent && e.clears() && e.Old.Same(found.Old)
	// A power cut can keep a file's name and time, and lose its content.
	torn := found.New.Kind == manifest.File && e.New.Kind == manifest.File && found.New.Size < e.New.Size &&
		found.seen[1] == uint64(time.Unix(e.New.Stamp, 0).UnixNano()) && !found.New.Same(e.Old)
	return found.New.Same(e.New) || halfway || torn
}

// mayUnderlie reports whether an edit that the step doesn't explain may have been made on what the step
// wrote. Nothing then says which content it replaces, so it has to be a conflict.
func (e Edit) mayUnderlie(found Edit) bool {
	recordKeepsFolder := found.Old.Kind == manifest.Dir && (!isLeaf(e.New) || !isLeaf(found.New)) // it may have entries beneath it
	return found.changes() && !found.New.Same(e.Old) && !found.Old.Same(e.New) && !recordKeepsFolder
}

// removePartials removes a killed download's temporary files.
func removePartials(root *folder, rec record, steps *Edits) (err error) {
	entries := rec.cursor()
	defer func() { err = errors.Join(err, entries.close()) }()
	var swept []string // the directories above the last step that are done
	for step, err := range steps.all {
		if err != nil {
			return err
		} else if !step.downloads() || !isLeaf(step.New) {
			continue
		}
		parent, _ := path.Split(step.Path)
		for len(swept) > 0 && !strings.HasPrefix(parent, swept[len(swept)-1]) {
			swept = swept[:len(swept)-1]
		}
		if len(swept) == 0 || swept[len(swept)-1] != parent {
			swept = append(swept, parent)
			if err := removePartialsBeside(root, entries, step.Path); err != nil {
				return err
			}
		}
	}
	return nil
}

func removePartialsBeside(root *folder, entries *cursor, file string) error {
	dir, err := root.parentOf(file)
	if err != nil {
		return err
	}
	defer dir.release()
	for buffer := make([]byte, 8<<10); ; {
		names, err := dir.names(buffer)
		if len(names) == 0 {
			return err
		}
		for _, name := range names {
			if session.IsPartial(name) && entries.get(manifest.Join(dir.path, name)).Kind == manifest.Absent {
				if err := unix.Unlinkat(dir.fd, name, 0); err != nil {
					return dir.errorf(name, "cannot be removed: %v", err)
				}
			}
		}
	}
}
