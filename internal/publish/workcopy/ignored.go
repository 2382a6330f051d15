package workcopy

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"maps"
	"path"
	"slices"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// ignoredFiles are the ignored paths that a checkout would otherwise remove or replace. A path
// counts if the ignore files on disk name it, or the version's, or if an interrupted checkout
// left it behind, since that may have changed the ignore files already.
type ignoredFiles struct {
	paths map[string]bool // each stands for all beneath it
	// neededFiles are the ignore files above a path that only the disk's rules name.
	neededFiles map[string]bool
	// holders are the folders above those that the version lacks.
	holders map[string]bool
}

func (f ignoredFiles) covers(p string) bool {
	for ; p != "." && len(f.paths) > 0; p = path.Dir(p) {
		if f.paths[p] {
			return true
		}
	}
	return false
}

// findIgnored looks at every step that would take something off the disk.
func (p *planner) findIgnored(ctx context.Context, pairs iter.Seq2[pairing, error]) error {
	p.ignored = ignoredFiles{paths: map[string]bool{}, neededFiles: map[string]bool{}, holders: map[string]bool{}}
	var earlier []control.Path
	if err := durable.ReadJSON(p.file(leftoversName), &earlier); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, leftover := range earlier {
		p.ignored.paths[string(leftover)] = true
	}
	onDisk := Filter(p.Tree, pathlist.LenientRules())
	inVersion := versionFilter(ctx, p.version, p.Prefix, p.top)
	for pair, err := range pairs {
		if err != nil {
			return err
		}
		step := stepOf(pair)
		if step.Old.Kind == manifest.Absent || step.Old.Same(step.New) {
			continue
		}
		isDir := step.Old.Kind == manifest.Dir
		byDisk, diskErr := onDisk.Outermost(step.Path, isDir)
		byVersion, versionErr := inVersion.Outermost(step.Path, isDir)
		if err := errors.Join(diskErr, versionErr); err != nil {
			return err
		}
		for _, outermost := range []string{byDisk, byVersion} {
			if outermost != "" {
				p.ignored.paths[outermost] = true
			}
		}
		if step.removes() && p.ignored.covers(step.Path) {
			for dir := path.Dir(step.Path); dir != "."; dir = path.Dir(dir) {
				p.ignored.holders[dir] = true
			}
		}
		for dir := byDisk; byVersion == "" && dir != "" && dir != "."; {
			dir = path.Dir(dir)
			p.ignored.neededFiles[path.Join(dir, pathlist.IgnoreFile)] = true
		}
	}
	return nil
}

// versionFilter returns what a version's own ignore files leave out of one of its folders, whose node is top.
func versionFilter(ctx context.Context, v Version, folder string, top object.ID) *pathlist.Filter {
	tree := manifest.Tree{Nodes: v.Tree().Nodes, Root: top}
	return &pathlist.Filter{Rules: pathlist.LenientRules(), Enter: func(dir string, rules *pathlist.Rules) (*pathlist.Rules, error) {
		name := manifest.Join(dir, pathlist.IgnoreFile)
		e, err := tree.Find(ctx, name)
		if err != nil {
			return rules, err
		}
		if e.Kind != manifest.File {
			return rules, nil
		}
		file := v.Open(ctx, manifest.Item{Path: manifest.Join(folder, name), Entry: e})
		defer file.Close()
		inside, err := rules.With(dir, io.NewSectionReader(file, 0, int64(e.Size)))
		if errors.Is(err, fail.ErrUsage) || errors.Is(err, fail.ErrTakenDown) { // nobody can be obeying it
			return rules, nil
		}
		return inside, err
	}}
}

// saveLeftovers keeps the ignored paths for a run that resumes this one.
func (p *planner) saveLeftovers() error {
	if len(p.ignored.paths) == 0 {
		return nil
	}
	var leftovers []control.Path
	for _, name := range slices.Sorted(maps.Keys(p.ignored.paths)) {
		leftovers = append(leftovers, control.Path(name))
	}
	return durable.WriteJSON(p.file(leftoversName), leftovers)
}
