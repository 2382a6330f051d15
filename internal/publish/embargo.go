package publish

import (
	"context"
	"errors"
	"strings"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// addUnlessLanding adds those of a list's waiting changes that aren't in the revisions which this request lands.
func (p *Publisher) addUnlessLanding(ctx context.Context, list workcopy.StagedList, waiting, into *workcopy.Edits) error {
	landing := workcopy.NewEdits(p.StateDir)
	defer landing.Close()
	if p.Request.FromStage.Name != "" && waiting.Changed() {
		err := p.Origin.ReadStage(ctx, p.Request.FromStage, func(_ control.Stage, staged changes) error {
			return addBeneath(landing, list.Prefix, staged)
		})
		if err != nil {
			return err
		}
	}
	return errors.Join(addAll(into, "", waiting.Without(landing)), addAll(into, "", waiting.Superseded(landing)))
}

// addBeneath adds the changes inside a folder, with paths that are relative to it.
func addBeneath(into *workcopy.Edits, folder string, all changes) error {
	for c, err := range all {
		if err != nil {
			return err
		}
		if c.Path == folder || !manifest.Within(c.Path, folder) {
			continue
		}
		c.Path = strings.TrimPrefix(c.Path, folder+"/")
		if err := into.Add(c); err != nil {
			return err
		}
	}
	return nil
}

// disclosing yields the edits to embargoed paths, and then the new folders that would hold nothing but for those paths.
func disclosing(edits, embargoed *workcopy.Edits) changes {
	return func(yield func(manifest.Change, error) bool) {
		for c, err := range edits.Shared(embargoed) {
			if !yield(c, err) {
				return
			}
		}
		empty, err := foldersWithoutFiles(edits)
		if err != nil {
			yield(manifest.Change{}, err)
			return
		}
		for c, err := range embargoed.Changes("") {
			if err != nil {
				yield(c, err)
				return
			}
			for dir := manifest.Parent(c.Path); dir != ""; dir = manifest.Parent(dir) {
				if folder, found := empty[dir]; found && !yield(folder, nil) {
					return
				}
				delete(empty, dir)
			}
		}
	}
}

// foldersWithoutFiles returns, by path, the new folders beneath which the edits put no file or symlink.
func foldersWithoutFiles(edits *workcopy.Edits) (map[string]manifest.Change, error) {
	empty := map[string]manifest.Change{}
	for c, err := range edits.Changes("") {
		switch {
		case err != nil:
			return nil, err
		case c.New.Kind == manifest.Dir && c.Old.Kind != manifest.Dir:
			empty[c.Path] = c
		case c.New.Kind == manifest.File, c.New.Kind == manifest.Symlink:
			for dir := manifest.Parent(c.Path); dir != ""; dir = manifest.Parent(dir) {
				delete(empty, dir)
			}
		}
	}
	return empty, nil
}
