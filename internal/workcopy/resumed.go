package workcopy

import (
	"errors"
	"io/fs"
	"os"

	"github.com/harborline/slipway/internal/manifest"
)

// Once a deletion is in the record, nothing is left of its path, and a list that names it again asks for a new one.
// So the deletions of an interrupted publish that had landed are kept until the next publish succeeds.

func (c *Copy) keepResumedDeletions(landed *Edits) error {
	deletions := c.NewEdits()
	defer deletions.Close()
	for e, err := range landed.all {
		if err == nil && e.New.Kind == manifest.Absent {
			err = deletions.Add(manifest.Change{Path: e.Path})
		}
		if err != nil {
			return err
		}
	}
	if deletions.Empty() {
		return nil
	}
	return deletions.sorter.Save(c.file(resumedName))
}

// ResumedDeletions returns what an interrupted publish turned out to have deleted, if none has succeeded since.
func (c *Copy) ResumedDeletions() (*Edits, error) {
	deletions, err := c.load(resumedName)
	if errors.Is(err, fs.ErrNotExist) {
		return c.NewEdits(), nil
	}
	return deletions, err
}

// ForgetResumed follows a publish that has succeeded.
func (c *Copy) ForgetResumed() error { return os.RemoveAll(c.file(resumedName)) }
