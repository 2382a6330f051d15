package publish

import (
	"maps"
	"path"
	"slices"

	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// This file puts into a request what the user meant beyond its changes, for the origin to judge by.

// newDraft starts one attempt's request.
func (p *Publisher) newDraft() *draft {
	d := &draft{request: p.Request, edits: workcopy.NewEdits(p.StateDir)}
	d.request.Intent = &control.Intent{Copies: p.Copies}
	slices.Sort(p.Delete) // for [Publisher.deletes]
	for _, deleted := range p.Delete {
		d.request.Intent.Delete = append(d.request.Intent.Delete, d.inScope(deleted))
		d.noteSpellings("/", deleted) // it is in no tree
	}
	for _, dependency := range p.Depends {
		full := d.inScope(dependency.Path)
		if dependency.FromRoot {
			full = control.Path(dependency.Path)
		}
		d.request.Intent.Depends = append(d.request.Intent.Depends, full)
	}
	if d.request.Sync && d.request.Overwrite && len(p.Depends) == 0 && d.request.Stage == "" { // nothing needs the base, which may have expired
		d.request.Base = 0
	}
	return d
}

// inScope returns the repository's path for one of the source's.
func (d *draft) inScope(name string) control.Path {
	return control.Path(manifest.Join(string(d.request.Scope), name))
}

// dependsOnExclusions reports whether exclusions decide what the request deletes.
func (d *draft) dependsOnExclusions() bool { return d.request.Sync || d.deletesListed }

// noteUnlinked lists the symlinks that a working copy's edits replace by folders.
func (d *draft) noteUnlinked(recorded *workcopy.Edits) error {
	for c, err := range recorded.Changes("") {
		if err != nil {
			return err
		}
		if c.Old.Kind == manifest.Symlink && c.New.Kind == manifest.Dir {
			d.request.Intent.Unlink = append(d.request.Intent.Unlink, d.inScope(c.Path))
		}
	}
	return nil
}

// maxSpellings is enough to show a list that is mistyped throughout.
const maxSpellings = 250

// noteSpellings lists what a listed path may be a mistake for.
func (d *draft) noteSpellings(tree, listed string) {
	intent := d.request.Intent
	if len(intent.Spellings) >= maxSpellings {
		return
	}
	for _, meant := range pathlist.OtherSpellings(tree, listed) {
		intent.Spellings = append(intent.Spellings, control.Spelling{Listed: d.inScope(listed), Meant: d.inScope(meant)})
	}
}

// noteExclusions adds the rules that the source was read by. Unless the request speaks for
// all of its scope, only the ignore files above its changes can matter.
func (d *draft) noteExclusions(obeyed *pathlist.Transcript) error {
	if obeyed == nil {
		return nil
	}
	skipped := d.skippedBy(obeyed)
	files := obeyed.Files()
	unneeded := maps.Clone(files)
	delete(unneeded, "")
	if r := d.request; r.Sync || r.Intact || r.Expect != nil || len(d.exclusionsChanged) > 0 {
		clear(unneeded)
	}
	if err := dropParents(unneeded, d.edits); err != nil {
		return err
	}
	exclusions := &control.Exclusions{Patterns: obeyed.CommandLine, Changed: d.exclusionsChanged, Skipped: skipped}
	exclusions.Unremembered = len(obeyed.CommandLine) > 0 && !d.knowsLastExclusions && !d.request.Sync
	for _, dir := range slices.Sorted(maps.Keys(files)) {
		if _, skip := unneeded[dir]; !skip {
			exclusions.Files = append(exclusions.Files, control.IgnoreFile{Dir: control.Path(dir), Text: control.Path(files[dir])})
		}
	}
	d.request.Intent.Exclusions = exclusions
	return nil
}

// skippedBy returns [control.Exclusions.Skipped]. If there are too many, it has the origin search all of the scope.
func (d *draft) skippedBy(obeyed *pathlist.Transcript) (skipped []control.Path) {
	if d.knowsLastExclusions || d.request.Sync {
		return nil
	}
	paths, complete := obeyed.Skipped()
	if !complete {
		d.exclusionsChanged = []control.Path{""}
		return nil
	}
	for _, path := range paths {
		skipped = append(skipped, control.Path(path))
	}
	return skipped
}

// dropParents deletes the folders that have a change beneath them.
func dropParents(dirs map[string]string, edits *workcopy.Edits) error {
	if len(dirs) == 0 {
		return nil
	}
	for c, err := range edits.Changes("") {
		if err != nil {
			return err
		}
		for dir := path.Dir(c.Path); dir != "."; dir = path.Dir(dir) {
			delete(dirs, dir)
		}
	}
	return nil
}

// showNotes warns of what the origin has noted.
func (p *Publisher) showNotes(notes *control.Notes) {
	if notes == nil {
		return
	}
	warn := func(message string, list control.PathList) {
		for _, name := range list.Paths {
			p.Logger.Warn(message, "path", string(name))
		}
		if more := list.Total - len(list.Paths); more > 0 {
			p.Logger.Warn(message, "more_paths", more)
		}
	}
	warn("the repository has no such path to delete", notes.Absent)
	warn("an excluded path is still public; to remove it, run slipway publish --delete PATH --base N, with no tree", notes.StillPublic)
	warn("a symlink leads nowhere from its new place", notes.Dangling)
	warn("this index names packages of which the tree has none; publish them, or if another server has them list their folder in a .slipwaypartial", notes.NoPool)
	warn("another stage got this file first, and may publish it despite this embargo; look for it with slipway stage show", notes.StagedBefore)
	if notes.Unsearched {
		p.Logger.Warn("excluded paths may still be public: there are too many patterns to search for them, or the origin is busy with another such search; look with slipway ls -R")
	}
}
