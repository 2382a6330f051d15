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
func (c *Copy) refuseCopied(ctx context.Context, dir string, steps *Edits) error {
	if steps.Empty() {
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
	entries := rec.cursor()
	var copied conflicts
	for step, err := range steps.all {
		if err != nil {
			return errors.Join(err, entries.close())
		}
		// A copy that was never checked out lacks everyone else's paths, and has deleted none of them.
		if entries.get(step.Path).Same(step.Old) && (step.Old.Kind != manifest.Absent || from.Version != 0) {
			copied.addOutermost(step.Path)
		}
	}
	return errors.Join(entries.close(), copied.err("these paths differ from the version, and may be out of date, since they are as the working copy "+
		strconv.Quote(string(l.Tree))+" last had them; move them aside, or give --discard PATH"))
}
