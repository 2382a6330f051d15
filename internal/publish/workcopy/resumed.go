package workcopy

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

// Any command may be the one to learn that an interrupted publish had landed, and the record then takes its edits.
// Its retry may come later, and is known by having the same list of paths. Two things are kept for that:
//
//   - its outcome, until the record takes other changes;
//   - a list's deletions, until that list succeeds. Nothing else is left of those paths, so naming one again would ask for a new deletion.

// These stand in for the digest of a list.
const (
	noList  = "none"
	anyList = "any" // release 0.4.0 didn't say
)

type resumedOutcome struct {
	List    string          `json:"list"`
	Outcome control.Outcome `json:"outcome"`
}

// SetList says which paths this publish looks at, unless that is all of them.
func (c *Copy) SetList(paths *Edits) error {
	if paths == nil {
		return nil
	}
	hash := sha256.New()
	for e, err := range paths.all {
		if err != nil {
			return err
		}
		hash.Write(append([]byte(e.Path), 0))
	}
	c.list = hex.EncodeToString(hash.Sum(nil)[:16])
	return nil
}

func (c *Copy) hasList(list string) bool { return list == c.list || list == anyList }

func (c *Copy) keepResumed(p pending, outcome control.Outcome, landed *Edits) error {
	list := cmp.Or(p.List, anyList)
	deletions := c.NewEdits()
	defer deletions.Close()
	for e, err := range landed.all {
		if err != nil {
			return err
		}
		if e.New.Kind == manifest.Absent && list != noList {
			if err := deletions.Add(manifest.Change{Path: e.Path}); err != nil {
				return err
			}
		}
	}
	if !deletions.Empty() {
		if err := deletions.sorter.Save(c.file(deletedName + "." + ShortHash(p.Request) + "." + list)); err != nil {
			return err
		}
	}
	if !outcome.Made {
		return durable.SyncDir(c.dir)
	}
	return durable.WriteJSON(c.file(outcomeName), resumedOutcome{list, outcome})
}

// ResumedOutcome returns the outcome of the interrupted publish that this one may be a retry of, or nil.
func (c *Copy) ResumedOutcome() (*control.Outcome, error) {
	var kept resumedOutcome
	err := durable.ReadJSON(c.file(outcomeName), &kept)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if !c.hasList(kept.List) {
		return nil, nil
	}
	return &kept.Outcome, nil
}

func (c *Copy) forgetOutcome() error { return os.RemoveAll(c.file(outcomeName)) }

func (c *Copy) deletionFiles() ([]string, error) { return fs.Glob(os.DirFS(c.dir), deletedName+".*") }

// ResumedDeletions adds the paths that interrupted lists turned out to have deleted.
func (c *Copy) ResumedDeletions(into *Edits) error {
	names, err := c.deletionFiles()
	for _, name := range names {
		err = errors.Join(err, c.addSaved(name, into))
	}
	return err
}

func (c *Copy) addSaved(name string, into *Edits) error {
	saved, err := c.load(stage(name))
	if err != nil {
		return err
	}
	defer saved.Close()
	for e, err := range saved.all {
		if err == nil {
			err = into.add(e)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ForgetResumed follows a publish that has succeeded, and drops what was kept for it.
func (c *Copy) ForgetResumed() error {
	names, err := c.deletionFiles()
	for _, name := range names {
		if c.hasList(path.Ext(name)[1:]) {
			err = errors.Join(err, os.Remove(c.file(name)))
		}
	}
	if err != nil {
		return err
	}
	if outcome, err := c.ResumedOutcome(); outcome == nil {
		return err
	}
	return c.forgetOutcome()
}
