package commit

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// newlyExcludedPathsAreNamed is for a user who excludes a published file, and may think it withdrawn.
// It notes each path that stays public though the source excludes it, unless a published ignore file already did.
//
// A sync says that the scope is to equal the source. So it is refused if the
// ignore file that it brings would keep a path that it would otherwise delete.
func newlyExcludedPathsAreNamed(t *transaction) rule {
	if t.intent.Exclusions == nil {
		return rule{}
	}
	s := &exclusionSearch{transaction: t, given: *t.intent.Exclusions, edited: pathSet{}}
	s.already = t.newFilter(&s.budget, control.Exclusions{}, t.before)
	s.commandLine = t.newFilter(&s.budget, control.Exclusions{Patterns: s.given.Patterns}, manifest.Tree{})
	if t.Sync { // which comes to every excluded path anyway
		t.exclusions.kept = s.note
		return rule{ownOnly: true, changed: s.noteEdit, last: s.refuseSync, moved: s.moved}
	}
	return rule{ownOnly: true, changed: s.noteEdit, last: s.search, moved: s.moved}
}

// An exclusionSearch looks for the published paths that a source has newly excluded.
type exclusionSearch struct {
	*transaction
	given                control.Exclusions
	budget               pathlist.Budget
	already, commandLine *filter
	// edited are the folders whose ignore file the request adds or changes.
	edited pathSet
	// byFiles are the noted paths that the command line doesn't exclude.
	byFiles control.PathList
}

// moved has the request judged again if its new rules exclude a path that somebody has added.
func (s *exclusionSearch) moved(ctx context.Context, m move) error {
	return m.overlaps(ctx, func(ctx context.Context, c manifest.Change) (bool, error) {
		if c.Old.Kind == c.New.Kind || !s.edited.covers(c.Path) {
			return false, nil
		}
		excluded, err := s.exclusions.bySource(ctx, c.Path, c.New.Kind == manifest.Dir)
		return excluded == c.Path, err
	})
}

func (s *exclusionSearch) noteEdit(_ context.Context, c manifest.Change) error {
	// The source has no more files than it gives, which bounds the set.
	if c.New.Kind == manifest.File && path.Base(c.Path) == pathlist.IgnoreFile && len(s.edited) < len(s.given.Files) {
		s.edited[manifest.Parent(c.Path)] = true
	}
	return nil
}

// note takes an outermost excluded path that stays.
func (s *exclusionSearch) note(ctx context.Context, item manifest.Item) error {
	isDir := item.Kind == manifest.Dir
	excluded, err := s.already.outermost(ctx, item.Path, isDir)
	if err != nil {
		return err
	}
	if excluded != "" {
		return nil
	}
	s.result.Notes.StillPublic.Add(item.Path)
	if excluded, err = s.commandLine.outermost(ctx, item.Path, isDir); err != nil {
		return err
	}
	if excluded == "" {
		s.byFiles.Add(item.Path)
	}
	return nil
}

func (s *exclusionSearch) refuseSync(context.Context) error {
	paths := slices.DeleteFunc(s.byFiles.Paths, func(path control.Path) bool { return !s.edited.covers(string(path)) })
	if len(paths) == 0 {
		return nil
	}
	const shown = 100 // a log entry has room for so many of the longest
	return refuse(fail.ErrUsage, "nothing was published: the source's ignore files newly exclude published paths, which would stay public: %q; "+
		"remove each with publish --delete PATH --base N and no tree or, to keep it, name it with --exclude this once", paths[:min(len(paths), shown)])
}

func (s *exclusionSearch) search(ctx context.Context) error {
	err := s.searchAll(ctx)
	s.result.Notes.Unsearched = s.unsearched
	if errors.Is(err, pathlist.ErrTooCostly) { // which is no reason to refuse a publish that deletes nothing
		s.result.Notes.Unsearched = true
		return nil
	}
	return err
}

// searchAll goes through the folders whose rules have changed, the paths that the source has skipped, and those of [Commit.FindExcluded].
func (s *exclusionSearch) searchAll(ctx context.Context) error {
	for _, dir := range s.given.Changed {
		s.edited[manifest.Join(string(s.Scope), string(dir))] = true
	}
	folders := slices.SortedFunc(maps.Keys(s.edited), manifest.ComparePaths)
	folders = slices.DeleteFunc(folders, func(dir string) bool { return dir != "" && s.edited.covers(manifest.Parent(dir)) })
	source := s.newFilter(&s.budget, s.given, s.before)
	for _, dir := range folders {
		if err := s.searchFolder(ctx, source, dir); err != nil {
			return err
		}
	}
	paths := slices.Clone(s.excluded)
	for _, skipped := range s.given.Skipped {
		paths = append(paths, manifest.Join(string(s.Scope), string(skipped)))
	}
	slices.SortFunc(paths, manifest.ComparePaths)
	for _, path := range slices.Compact(paths) {
		held, err := s.before.Find(ctx, path)
		if err != nil {
			return err
		}
		if held.Kind == manifest.Absent || s.edited.covers(path) {
			continue
		}
		if err := s.visit(ctx, source, manifest.Item{Path: path, Entry: held}); err != nil {
			return err
		}
	}
	return nil
}

func (s *exclusionSearch) searchFolder(ctx context.Context, source *filter, dir string) error {
	folder, err := s.before.Folder(ctx, dir)
	if err != nil {
		return err
	}
	for c, err := range manifest.Diff(ctx, s.nodes, object.ID{}, folder) {
		if err != nil {
			return err
		}
		if err := s.visit(ctx, source, manifest.Item{Path: manifest.Join(dir, c.Path), Entry: c.New}); err != nil {
			return err
		}
	}
	return nil
}

func (s *exclusionSearch) visit(ctx context.Context, source *filter, item manifest.Item) error {
	excluded, err := source.outermost(ctx, item.Path, item.Kind == manifest.Dir)
	if err != nil {
		return err
	}
	if excluded != item.Path {
		return nil
	}
	stays, err := s.after.Find(ctx, item.Path)
	if err != nil {
		return err
	}
	if !stays.Same(item.Entry) {
		return nil
	}
	return s.note(ctx, item)
}
