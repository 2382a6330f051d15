package indexguard

import (
	"context"
	"errors"
	"io"
	"path"
	"strings"

	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
)

// What can be wrong with a name.
const (
	missing    = "would be missing"
	otherBytes = "would have another size or hash"
)

// A lookup finds the files of one list in one tree.
type lookup struct {
	view
	ctx     context.Context
	base    string
	folders map[string]manifest.Entry
	// forms is set for a Release, which lists forms of an index that the archive doesn't ship. It has their names, by their stem.
	forms map[string][]string
}

func (v view) newLookup(ctx context.Context, format indexfile.Format, base string, list *indexfile.List) *lookup {
	l := &lookup{view: v, ctx: ctx, base: base, folders: map[string]manifest.Entry{"": {Kind: manifest.Dir, Tree: v.root}}}
	if format == indexfile.Release {
		l.forms = map[string][]string{}
		for r := range list.Records() {
			l.forms[indexfile.Stem(r.Name)] = append(l.forms[indexfile.Stem(r.Name)], r.Name)
		}
	}
	return l
}

// judge returns the path that a record leads to, and what is wrong with it, if anything.
func (l *lookup) judge(r indexfile.Record) (name, wrong string, _ error) {
	name = path.Join(l.base, r.Name)
	file, err := l.find(name)
	switch {
	case err != nil:
		return name, "", err
	case file.Kind != manifest.File && l.forms != nil:
		return l.judgeOtherForms(indexfile.Stem(r.Name))
	case file.Kind != manifest.File && r.Signature != indexfile.NoSignature:
		lacked, err := l.lacksSignature(name)
		if lacked && r.Signature == indexfile.Signed {
			wrong = missing
		}
		return name, wrong, err
	case file.Kind != manifest.File:
		return name, missing, nil
	case r.Contradicts(file.Sum), r.Size != indexfile.UnknownSize && uint64(r.Size) != file.Size:
		return name, otherBytes, nil
	}
	return name, "", nil
}

// lacksSignature reports whether a pacman package is there, and its signature isn't.
func (l *lookup) lacksSignature(name string) (bool, error) {
	if signature, err := l.find(name); err != nil || signature.Kind == manifest.File {
		return false, err
	}
	signed, err := l.find(strings.TrimSuffix(name, indexfile.PacmanSignature))
	return signed.Kind == manifest.File, err
}

func (l *lookup) judgeOtherForms(stem string) (name, wrong string, _ error) {
	for _, other := range l.forms[stem] {
		if file, err := l.find(path.Join(l.base, other)); file.Kind == manifest.File || err != nil {
			return path.Join(l.base, stem), "", err
		}
	}
	return path.Join(l.base, stem), missing, nil
}

// find returns what a reader gets at a clean path. That is nothing if it has been taken down.
func (l *lookup) find(name string) (manifest.Entry, error) {
	entry, err := l.follow(name)
	if entry.Kind == manifest.File && l.Withdrawn(entry) {
		return manifest.Entry{}, err
	}
	return entry, err
}

func (l *lookup) follow(name string) (_ manifest.Entry, err error) {
	if len(name) > manifest.MaxPath {
		return manifest.Entry{}, nil
	}
	dir, last := manifest.Split(name)
	folder, known := l.folders[dir]
	if !known {
		if folder, err = l.follow(dir); err != nil {
			return manifest.Entry{}, err
		}
		l.folders[dir] = folder
	}
	if folder.Kind != manifest.Dir {
		return manifest.Entry{}, nil
	}
	entry, err := l.tree().Child(l.ctx, folder, last)
	if err != nil || entry.Kind != manifest.Symlink {
		return entry, err
	}
	end, err := resolve(l.ctx, l.tree(), name)
	return end.Entry, err
}

// exemptions are the paths that a tree's [indexfile.PartialFile] files match.
type exemptions struct{ filter pathlist.Filter }

func (v view) newExemptions(ctx context.Context) *exemptions {
	budget := &pathlist.Budget{}
	rules, _ := budget.NewRules(nil) // no pattern is malformed
	enter := func(dir string, above *pathlist.Rules) (*pathlist.Rules, error) {
		name := manifest.Join(dir, indexfile.PartialFile)
		file, err := resolve(ctx, v.tree(), name)
		if err != nil || file.Kind != manifest.File || v.Withdrawn(file.Entry) {
			return above, err
		}
		content := v.open(ctx, file.Entry)
		defer content.stop()
		var text strings.Builder
		if _, err := io.Copy(&text, io.LimitReader(content, pathlist.MaxPatternBytes+1)); err != nil {
			return nil, &UnavailableError{Path: name, Err: err}
		}
		rules, err := budget.With(above, dir, text.String())
		if err != nil {
			return nil, faultf("correct it", "%q can't be read: %v", name, err)
		}
		return rules, nil
	}
	return &exemptions{pathlist.Filter{Rules: rules, Enter: enter, Budget: budget}}
}

func (e *exemptions) has(name string) (bool, error) {
	if manifest.CheckPath(name) != nil {
		return false, nil //nolint:nilerr // no pattern matches a path outside the tree
	}
	exempt, err := e.filter.Excludes(name, false)
	if errors.Is(err, pathlist.ErrTooCostly) {
		return false, faultf("use fewer", "the patterns in %s take too long to match", indexfile.PartialFile)
	}
	return exempt, err
}
