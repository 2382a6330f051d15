package workcopy

import (
	"cmp"
	"iter"

	"github.com/harborline/slipway/internal/format/manifest"
)

// AfterOverlay returns the edits that keep the record true when the tree is published with no use
// of it. Sent is a scan against no record. Deletes says whether the publish deletes a recorded
// path that the scan doesn't name.
func (c *Copy) AfterOverlay(sent *Edits, deletes func(path string, isDir bool) (bool, error)) (_ *Edits, err error) {
	rec, err := readRecord(c.file(recordName))
	if err != nil {
		return nil, err
	}
	defer rec.close()
	recorded := c.NewEdits()
	defer recorded.Close()
	entries := rec.cursor()
	for path, e := range entries.entries {
		err = cmp.Or(err, recorded.add(Edit{Change: manifest.Change{Path: path, New: e.Entry}, seen: e.seen}))
	}
	if err := cmp.Or(err, entries.close()); err != nil {
		return nil, err
	}
	edits := c.NewEdits()
	if err := c.addOverlaid(edits, align(recorded, sent), deletes); err != nil {
		edits.Close()
		return nil, err
	}
	return edits, nil
}

func (c *Copy) addOverlaid(into *Edits, pairs iter.Seq2[pairing, error], deletes func(string, bool) (bool, error)) error {
	gone := "" // the last directory to be deleted or replaced
	for pair, err := range pairs {
		if err != nil {
			return err
		}
		var recorded, e Edit
		if pair.left != nil {
			recorded = *pair.left
		}
		switch {
		case pair.right != nil:
			e = *pair.right
		case gone != "" && manifest.Within(recorded.Path, gone):
			e.Path = recorded.Path
		default:
			deleted, err := deletes(recorded.Path, recorded.New.Kind == manifest.Dir)
			if err != nil {
				return err
			}
			if !deleted {
				c.clearsStale = notStale // the tree may still be out of date here
				continue
			}
			e.Path = recorded.Path
		}
		e.Old = recorded.New
		if e.Old.Kind == manifest.Dir && e.New.Kind != manifest.Dir && (gone == "" || !manifest.Within(e.Path, gone)) {
			gone = e.Path
		}
		if !e.Old.Same(e.New) || e.seen != recorded.seen {
			if err := into.add(e); err != nil {
				return err
			}
		}
	}
	return nil
}
