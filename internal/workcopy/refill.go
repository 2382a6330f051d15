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
// had published then looks like local edits, and would go out again after a revert.

// laterRecords returns the folders of other directories' records, under this prefix, that have been used since this one.
func (c *Copy) laterRecords() (later []string, _ error) {
	copies := filepath.Join(c.options.StateDir, "copies")
	records, err := fs.Glob(os.DirFS(copies), "*/"+ShortHash(c.Prefix)+"/"+recordName)
	for _, record := range records {
		dir := filepath.Join(copies, filepath.Dir(record))
		// Of two records only one is the later, so two checkouts don't wait for each other.
		if !usedLater(dir, c.dir) || usedLater(c.dir, dir) {
			continue
		}
		// Another tree's damage is no concern of this one, nor is another repository.
		if l, err := readLabel(dir); err == nil && dir == c.options.recordDir(string(l.Tree), c.Prefix) {
			later = append(later, dir)
		}
	}
	return later, err
}

// refuseCopied names the local edits that another record has too. Each step's Old is what the disk holds.
func (c *Copy) refuseCopied(ctx context.Context, dir string, own record, kept, steps *Edits) error {
	if kept.Empty() {
		return nil
	}
	lock, err := Lock(ctx, filepath.Join(filepath.Dir(dir), "lock"), c.options.Patience)
	if err != nil {
		return err
	}
	defer lock.Close()
	l, err := readLabel(dir)
	if err != nil {
		return err
	}
	rec, err := readRecord(filepath.Join(dir, recordName))
	if err != nil {
		return err
	}
	defer rec.close()
	from, err := rec.base()
	if err != nil {
		return err
	}
	mayLack, err := copiedAbsences(own, rec, from, steps)
	if err != nil {
		return err
	}
	entries := rec.cursor()
	var copied conflicts
	for step, err := range kept.all {
		if err != nil {
			return errors.Join(err, entries.close())
		}
		if entries.get(step.Path).Same(step.Old) && (step.Old.Kind != manifest.Absent || mayLack(step.Path)) {
			copied.addOutermost(step.Path)
		}
	}
	return errors.Join(entries.close(), copied.err("these paths differ from the version, and may be out of date, since they are as the working copy "+
		strconv.Quote(string(l.Tree))+" last had them; move them aside, give --discard PATH, or if the edits are your own publish them without --check"))
}

// copiedAbsences returns a test of whether a path that another record lacks may be missing here through a refill.
func copiedAbsences(own, other record, from base, steps *Edits) (_ func(path string) bool, err error) {
	ownBase, err := own.base()
	if err != nil {
		return nil, err
	}
	// A copy that was never checked out lacks everyone else's paths, and has deleted none of them.
	// One with a later base may have seen any path go.
	if from.Version == 0 || from.Version > ownBase.Version {
		return func(string) bool { return from.Version != 0 }, nil
	}
	entries := other.cursor()
	defer func() { err = errors.Join(err, entries.close()) }()
	for step, err := range steps.all {
		if err != nil {
			return nil, err
		}
		if step.Old.Kind == manifest.Absent && step.New.Kind != manifest.Absent && entries.get(step.Path).Same(step.New) {
			// The disk has yet to get what the other has, so only that one's own deletions count.
			deleted := map[string]bool{}
			marks := other.cursor()
			for path := range marks.marks {
				deleted[path] = true
			}
			return func(path string) bool { return deleted[path] }, marks.close()
		}
	}
	return func(string) bool { return true }, nil
}
