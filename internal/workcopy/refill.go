package workcopy

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/harborline/slipway/internal/manifest"
)

// A directory may be refilled from another working copy, which outdates its record. What that copy
// had published then looks like local edits, and would go out again after a revert. So once one
// edit repeats a change that a later record has taken, a checkout keeps none that this record has too.

// laterCopies returns the real paths of the other working copies of this prefix whose records have changed since this one's.
func (c *Copy) laterCopies() (trees []string, _ error) {
	copies := filepath.Join(c.options.StateDir, "copies")
	records, err := fs.Glob(os.DirFS(copies), "*/"+ShortHash(c.Prefix)+"/"+recordName)
	for _, record := range records {
		dir := filepath.Join(copies, filepath.Dir(record))
		if dir == c.dir || !usedLater(filepath.Join(copies, record), c.file(recordName)) {
			continue
		}
		// Another tree's damage is no concern of this one, nor is another repository.
		if l, err := readLabel(dir); err == nil && dir == c.options.recordDir(string(l.Tree), c.Prefix) {
			trees = append(trees, string(l.Tree))
		}
	}
	return trees, err
}

// refuseCopied names the kept edits that another working copy's record has too, if this directory
// seems to have been refilled from that one. Each kept step's Old is what the disk holds.
// What can't be read of the other record shows nothing, as if it had been deleted.
func (c *Copy) refuseCopied(tree string, own record, local, kept *Edits) error {
	if kept.Empty() {
		return nil
	}
	other, err := readRecord(filepath.Join(c.options.recordDir(tree, c.Prefix), recordName))
	if errors.Is(err, context.DeadlineExceeded) { // it is locked, not damaged
		return err
	}
	defer other.close()
	if refilled, err := c.repeatsChange(local, own, other); err != nil || !refilled {
		return err
	}
	entries := other.cursor()
	defer func() { _ = entries.close() }()
	var copied conflicts
	for step, err := range kept.all {
		if err != nil {
			return err
		}
		if entries.get(step.Path).Same(step.Old) {
			copied.addOutermost(step.Path)
		}
	}
	return copied.err("these paths differ from the version, and may be out of date, since they are as the working copy " +
		strconv.Quote(tree) + " last had them; move them aside, give --discard PATH, or if the edits are your own publish them without --check")
}

// repeatsChange reports whether a local edit brings a file or symlink that another record has,
// or deletes a path that it has had.
func (c *Copy) repeatsChange(local *Edits, own, other record) (_ bool, err error) {
	ownBase, err := own.base()
	if err != nil {
		return false, err
	}
	otherBase, _ := other.base()
	l, _ := readLabel(c.dir) // a copy with no record has none
	pastOwnPublish := l.Sent > ownBase.Version && otherBase.Version >= l.Sent
	laterBase := ownBase.Version != 0 && otherBase.Version > ownBase.Version
	ours := own.cursor()
	theirs := other.cursor()
	defer func() { err = errors.Join(err, ours.close()) }()
	defer func() { _ = theirs.close() }()
	for change, err := range local.Changes("") {
		if err != nil {
			return false, err
		}
		if !theirs.get(change.Path).Same(change.New) {
			continue
		}
		// The other has had a path if it has published its deletion, or has checked out a version after one that held it.
		deleted := change.New.Kind == manifest.Absent && (theirs.marked(change.Path) || pastOwnPublish || (laterBase && !ours.marked(change.Path)))
		if isLeaf(change.New) || deleted {
			return true, nil
		}
	}
	return false, nil
}
