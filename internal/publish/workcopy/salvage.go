package workcopy

import (
	"cmp"
	"context"
	"errors"
	"path"
	"strings"
	"time"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/read/session/download"
)

// salvage records the steps that an interrupted checkout had done, so that they
// are neither fetched again nor taken for local edits.
func (c *Copy) salvage(ctx context.Context, steps *Edits) error {
	done := c.NewEdits()
	defer done.Close()
	if err := c.findDone(ctx, steps, done); err != nil {
		return err
	}
	return c.recordFetched(done, nil)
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
	removed := c.NewEdits()
	defer removed.Close()
	placed := c.NewEdits()
	defer placed.Close()
	sealed, err := c.readStepLog(root, removed, placed) // while its witnesses are still there
	if err != nil {
		return err
	}
	if !sealed {
		if err := c.relabel(func(l *label) { l.Stale = cmp.Or(l.Stale, cutOff) }); err != nil {
			return err
		}
	}
	if err := removePartials(root, rec, steps); err != nil {
		return err
	}
	local, err := c.localEdits(ctx, rec, steps, nil, new(Tally))
	if err != nil {
		return err
	}
	defer local.Close()
	if err := findUndone(root, rec, steps, local, removed, placed, sealed, done); err != nil { // first, since a path's first edit counts
		return err
	}
	noModes := c.keepsNoModes()
	for pair, err := range align(steps, local) {
		step := pair.left
		found := pair.right
		if noModes && step != nil && found != nil && found.New.Sum == step.New.Sum {
			found.New.Exec = step.New.Exec
		}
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
	return durable.SyncFileSystem(root.fd)
}

// findUndone marks as unknown each path at which a logged step has been undone, so that it is a conflict.
func findUndone(root *folder, rec record, steps, local, removedSet, placedSet *Edits, sealed bool, into *Edits) (err error) {
	removed := newQueue(removedSet)
	defer removed.stop()
	placed := newQueue(placedSet)
	defer placed.stop()
	entries := rec.cursor()
	defer func() { err = errors.Join(err, removed.err, placed.err, entries.close()) }()

	var unlinked map[uint64]bool
	if !sealed {
		if unlinked, err = findUnlinked(steps, local); err != nil {
			return err
		}
	}

	missingDir := "" // the last new directory that the disk lacks; a record has no entry without its parents
	for pair, err := range align(steps, local) {
		if err != nil {
			return err
		}
		step := pair.left
		if step == nil || (missingDir != "" && manifest.Within(step.Path, missingDir)) {
			continue
		}
		recorded := entries.get(step.Path).Entry
		onDisk := recorded
		if pair.right != nil {
			onDisk = pair.right.New
		}
		if recorded.Same(step.New) { // undoing a discard makes a plain edit
			continue
		}
		if onDisk.Kind == manifest.Dir {
			if step.Old.Kind == manifest.Dir && removed.seek(step.Path) {
				if err := markIfEmpty(root, step.Path, into); err != nil {
					return err
				}
			}
			continue
		}
		if step.New.Kind == manifest.Dir {
			missingDir = step.Path
		}
		wasPlaced := placed.seek(step.Path)
		deleted := wasPlaced && onDisk.Kind == manifest.Absent
		mayBeUnlogged := !sealed && pair.right != nil && step.rewritten(*pair.right) &&
			(!unlinked[step.seen.inode()] || !step.seen.sameButForLinks(pair.right.seen))
		restored := onDisk.Same(step.Old) && (wasPlaced || removed.seek(step.Path) || mayBeUnlogged)
		if deleted || restored {
			if err := into.Add(manifest.Change{Path: step.Path, New: unknownFile}); err != nil {
				return err
			}
		}
	}
	return nil
}

// rewritten reports whether a file that the step was to change has been written since the step was planned.
// It goes by the change time alone, since some disks number their inodes anew at each mount.
func (e Edit) rewritten(found Edit) bool {
	return !e.Old.Same(e.New) && e.seen[0] != 0 && found.seen[0] != e.seen[0]
}

// findUnlinked returns the inodes that have left one step's path, and are still at another's with a new
// change time. Taking a hard link away gives the others that, so it doesn't show that anybody wrote to them.
func findUnlinked(steps, local *Edits) (map[uint64]bool, error) {
	unlinked := map[uint64]bool{}
	for pair, err := range align(steps, local) {
		if err != nil {
			return nil, err
		}
		if step, found := pair.left, pair.right; step != nil && found != nil && step.rewritten(*found) && step.seen.sameButForLinks(found.seen) {
			unlinked[step.seen.inode()] = false
		}
	}
	for pair, err := range align(steps, local) {
		if err != nil {
			return nil, err
		}
		if step, found := pair.left, pair.right; step != nil && found != nil && !found.New.Same(step.Old) {
			if _, elsewhere := unlinked[step.seen.inode()]; elsewhere {
				unlinked[step.seen.inode()] = true
			}
		}
	}
	return unlinked, nil
}

// markIfEmpty marks a folder that has been made again. One that holds something shows through that,
// and has to stay a folder in the record.
func markIfEmpty(root *folder, name string, into *Edits) error {
	dir, err := root.parentOf(name + "/.")
	if err != nil {
		return err
	}
	defer dir.release()
	empty, err := dir.empty()
	if err != nil {
		return err
	}
	if !empty {
		return nil
	}
	return into.Add(manifest.Change{Path: name, New: unknownFile})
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
		} else if !step.downloads() {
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
			if download.IsPartial(name) && entries.get(manifest.Join(dir.path, name)).Kind == manifest.Absent {
				if err := download.RemovePartial(dir.fd, name); err != nil {
					return dir.errorf(name, "cannot be removed: %v", err)
				}
			}
		}
	}
}
