package workcopy

import (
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
func (c *Copy) refuseCopied(tree string, own record, local, kept *Edits) (err error) {
	if kept.Empty() {
		return nil
	}
	other, err := readRecord(filepath.Join(c.options.recordDir(tree, c.Prefix), recordName))
	if err != nil {
		return err
	}
	defer other.close()
	if refilled, err := repeatsChange(local, own, other); err != nil || !refilled {
		return err
	}
	entries := other.cursor()
	defer func() { err = errors.Join(err, entries.close()) }()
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
func repeatsChange(local *Edits, own, other record) (_ bool, err error) {
	ownBase, ownErr := own.base()
	otherBase, otherErr := other.base()
	if err := errors.Join(ownErr, otherErr); err != nil {
		return false, err
	}
	laterBase := ownBase.Version != 0 && otherBase.Version > ownBase.Version
	ours := own.cursor()
	theirs := other.cursor()
	defer func() { err = errors.Join(err, ours.close(), theirs.close()) }()
	for c, err := range local.Changes("") {
		if err != nil {
			return false, err
		}
		if !theirs.get(c.Path).Same(c.New) {
			continue
		}
		// The other has had a path if it has published its deletion, or has gone past a base that held it.
		deleted := c.New.Kind == manifest.Absent && (theirs.marked(c.Path) || (laterBase && !ours.marked(c.Path)))
		if isLeaf(c.New) || deleted {
			return true, nil
		}
	}
	return false, nil
}
