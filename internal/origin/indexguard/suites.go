package indexguard

import (
	"context"
	"iter"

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
func (s *Step) ChangedSuites(ctx context.Context) iter.Seq[Suite] {
	return func(yield func(Suite) bool) {
		if s.before.layout == s.after.layout {
			return
		}
		seen := map[string]bool{}
		for _, v := range []view{s.after, s.before} {
			for _, e := range v.entryPoints {
				folder := manifest.Parent(e.path)
				if e.format != indexfile.Release || seen[folder] {
					continue
				}
				seen[folder] = true
				taken := Suite{folder, s.before.firstOf(ctx, folder, "InRelease", "Release"), s.after.firstOf(ctx, folder, "InRelease", "Release"), false}
				if taken.Before.Sum != taken.After.Sum && !yield(taken) {
					return
				}
				plain := Suite{folder, s.before.firstOf(ctx, folder, "Release"), s.after.firstOf(ctx, folder, "Release"), true}
				if plain.After.Path != taken.After.Path && plain.Before.Sum != plain.After.Sum && !yield(plain) {
					return
				}
			}
		}
	}
}

// firstOf returns the first of some entry points that a folder has, and that has not been taken down.
func (v view) firstOf(ctx context.Context, folder string, names ...string) manifest.Item {
	for _, name := range names {
		readAt := manifest.Join(folder, name)
		if file, found := v.entryPointAt[readAt]; found && !v.isWithdrawn(ctx, file) {
			return manifest.Item{Path: readAt, Entry: file.Entry}
		}
	}
	return manifest.Item{}
}
