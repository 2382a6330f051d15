package indexguard

import (
	"cmp"
	"context"
	"iter"
	"path"
	"slices"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
)

// A Suite is a folder in which apt finds a Release or InRelease, by the path that it reads.
type Suite struct {
	Folder string
	// Before and After are the file that apt takes there in each tree, by that path. Either may be absent.
	Before, After manifest.Item
	// Hidden says that they are instead a Release that lies beside an InRelease.
	Hidden bool
}

// ChangedSuites yields those in which apt would take another file. It also yields each hidden Release that changes.
func (s *Step) ChangedSuites(ctx context.Context) iter.Seq2[Suite, error] {
	return func(yield func(Suite, error) bool) {
		before, after, seen := s.before.finder(ctx), s.after.finder(ctx), map[string]bool{}
		for name := range s.touched.all {
			if indexfile.FormatOf(name) != indexfile.Release {
				continue
			}
			for _, at := range s.pathsTo(name) {
				folder := manifest.Parent(at)
				if seen[folder] {
					continue
				}
				seen[folder] = true
				taken, err := suiteIn(before, after, folder, "InRelease", "Release")
				if (err != nil || taken.Before.Sum != taken.After.Sum) && !yield(taken, err) {
					return
				}
				plain, err := suiteIn(before, after, folder, "Release")
				if plain.Hidden = true; (err != nil || (plain.After.Path != taken.After.Path && plain.Before.Sum != plain.After.Sum)) && !yield(plain, err) {
					return
				}
			}
		}
	}
}

func suiteIn(before, after *finder, folder string, names ...string) (Suite, error) {
	was, oldErr := before.firstOf(folder, names...)
	is, newErr := after.firstOf(folder, names...)
	return Suite{Folder: folder, Before: was, After: is}, cmp.Or(oldErr, newErr)
}

// pathsTo returns those that lead to a real one in either tree.
func (s *Step) pathsTo(name string) []string {
	paths := indexfile.Links(s.after.linksTo).Paths(name)
	if len(s.links) > 0 {
		paths = append(paths, indexfile.Links(s.before.linksTo).Paths(name)...)
		slices.Sort(paths[1:])
	}
	return slices.Compact(paths)
}

// firstOf returns the first of some files that a folder has, by the path that a reader gives.
func (f *finder) firstOf(folder string, names ...string) (manifest.Item, error) {
	for _, name := range names {
		at := path.Join(folder, name)
		if file, err := f.find(at); file.Kind == manifest.File || err != nil {
			return manifest.Item{Path: at, Entry: file.Entry}, err
		}
	}
	return manifest.Item{}, nil
}
