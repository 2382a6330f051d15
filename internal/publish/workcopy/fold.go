package workcopy

import (
	"cmp"
	"iter"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

// Fold shortens a scan's edits by the copies that it found. [Edits.Folded] then
// returns the short form.
func (c *Copy) Fold(edits *Edits, copies *Copies) (err error) {
	rec, err := readRecord(c.file(recordName))
	if err != nil {
		return err
	}
	defer rec.close()
	record := rec.cursor()
	defer func() { err = cmp.Or(err, record.close()) }()

	folds, err := c.chooseFolds(edits, copies, record)
	if err != nil {
		return err
	}
	if len(folds) == 0 {
		return nil
	}
	listed := c.NewEdits()
	edits.listed = listed
	if err := addUnfolded(listed, edits, folds, record); err != nil {
		return err
	}
	folding := new(control.Folding)
	for _, f := range folds {
		fold := control.Fold{Path: control.Path(manifest.Join(c.Prefix, f.path))}
		if f.copyOf != "" {
			fold.CopyOf = control.Path(manifest.Join(c.Prefix, f.copyOf))
		}
		folding.Folds = append(folding.Folds, fold)
	}
	folding.Digest, err = control.DigestChanges(edits.Changes(c.Prefix))
	edits.folding = folding
	return err
}

// Folded returns a folding and the changes that go with it, or nil if there is none.
func (s *Edits) Folded(prefix string) (*control.Folding, iter.Seq2[manifest.Change, error]) {
	if s.folding == nil {
		return nil, nil
	}
	return s.folding, s.listed.Changes(prefix)
}

// A fold is a [control.Fold] with paths relative to the working copy.
type fold struct {
	path, copyOf string
	// lacking counts the original's entries that have yet to be seen in the copy.
	lacking uint64
}

func (f *fold) covers(path string) bool { return path != f.path && manifest.Within(path, f.path) }

// original returns what the record has at the original of a path in the copy.
func (f *fold) original(record *cursor, path string) fileState {
	return record.get(f.copyOf + path[len(f.path):])
}

// chooseFolds returns a fold for each copy that has all of its original's paths,
// and for each original that is deleted.
func (c *Copy) chooseFolds(edits *Edits, copies *Copies, record *cursor) ([]fold, error) {
	originals := map[string]bool{}
	for _, original := range copies.originals {
		originals[original.path] = true
	}
	var folds []fold
	for c, err := range edits.Changes("") {
		if err != nil {
			return nil, err
		}
		if last := len(folds) - 1; last >= 0 && folds[last].covers(c.Path) {
			if f := &folds[last]; f.copyOf != "" && f.original(record, c.Path).Kind != manifest.Absent {
				f.lacking--
			}
		} else if original, ok := copies.originals[c.Path]; ok {
			folds = append(folds, fold{path: c.Path, copyOf: original.path, lacking: original.count})
		} else if originals[c.Path] && c.New.Kind == manifest.Absent {
			folds = append(folds, fold{path: c.Path})
		}
	}
	folds = slices.DeleteFunc(folds, func(f fold) bool {
		return f.lacking > 0 || len(c.Prefix)+max(len(f.path), len(f.copyOf)) >= control.MaxFoldPath
	})
	return folds[:min(len(folds), control.MaxFolds)], nil
}

// addUnfolded adds the changes that no fold stands for.
func addUnfolded(into, edits *Edits, folds []fold, record *cursor) error {
	for c, err := range edits.Changes("") {
		if err != nil {
			return err
		}
		i := slices.IndexFunc(folds, func(f fold) bool { return f.covers(c.Path) })
		if i >= 0 && (folds[i].copyOf == "" || folds[i].original(record, c.Path).Same(c.New)) {
			continue
		}
		if err := into.Add(c); err != nil {
			return err
		}
	}
	return nil
}
