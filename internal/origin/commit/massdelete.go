package commit

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

// noMassDelete refuses a publish that deletes over half of the entries that it
// covers, or of the files, unless that is a handful and a file is left.
// Entries alone would let folders that stay outweigh files that go.
func noMassDelete(t *transaction) rule {
	if t.AllowMassDelete || t.Undoes != "" { // a revert names what it undoes, so it is no accident
		return rule{}
	}
	g := massDeleteGuard{head: t.before, covers: covered(t.Grant, t.Scope), ignored: t.Unguarded}
	var renames control.HashRenames
	return rule{
		ownOnly: true,
		changed: func(_ context.Context, c manifest.Change) error {
			renames.Note(c)
			g.bringsFile = g.bringsFile || isLeaf(c.New)
			return nil
		},
		deleted: g.note,
		last: func(ctx context.Context) error {
			g.head, g.count = t.withStaged, t.stagedCount
			return g.check(ctx, t.result.Deleted, renames.Count())
		},
		moved: func(ctx context.Context, m move) error {
			shrunk, err := g.shrinks(ctx, m)
			if err != nil {
				return err
			}
			if !shrunk {
				return nil
			}
			later := g
			later.head, later.count = m.to, m.count
			return later.check(ctx, t.result.Deleted, renames.Count())
		},
	}
}

type massDeleteGuard struct {
	head    manifest.Tree
	count   uint64 // of the head's entries
	covers  []control.Path
	ignored control.Deletion

	files      uint64 // deleted so far, symlinks included
	bringsFile bool
}

func (g *massDeleteGuard) note(ctx context.Context, deleted manifest.Item) error {
	files, err := g.countFiles(ctx, deleted.Entry, math.MaxUint64)
	g.files += files
	return err
}

// shrinks reports whether a move leaves fewer entries or files among those covered.
func (g *massDeleteGuard) shrinks(ctx context.Context, m move) (bool, error) {
	var entries, files int
	count := func(e manifest.Entry, n int) {
		if e.Kind != manifest.Absent {
			entries += n
		}
		if isLeaf(e) {
			files += n
		}
	}
	for c, err := range m.changes(ctx) {
		if err != nil {
			return false, err
		}
		if slices.Contains(g.covers, control.Path(c.Path)) {
			return true, nil
		}
		if slices.ContainsFunc(g.covers, func(dir control.Path) bool { return manifest.Within(c.Path, string(dir)) }) {
			count(c.Old, -1)
			count(c.New, +1)
		}
	}
	return entries < 0 || files < 0, nil
}

// check judges a publish that deleted so many entries. Of its files, some are excused.
func (g *massDeleteGuard) check(ctx context.Context, entries, excused uint64) error {
	entries -= excused
	files := g.files - excused
	few := control.Deletion{Files: files, Entries: entries}.Within(g.ignored)
	if few && (files == 0 || g.bringsFile) {
		return nil
	}
	var coveredEntries, coveredFiles uint64
	for _, dir := range g.covers {
		top, err := g.head.Lookup(ctx, string(dir))
		if _, absent := errors.AsType[*manifest.NoPathError](err); absent {
			continue
		} else if err != nil {
			return err
		}
		if dir == "" { // the top folder has no entry to hold its count
			top.Count = g.count
		}
		coveredEntries += top.Count
		found, err := g.countFiles(ctx, top, 2*files-coveredFiles) // so the work follows the change
		if err != nil {
			return err
		}
		coveredFiles += found
	}
	switch {
	case few && files < coveredFiles: // an empty source, as when a disk isn't mounted, leaves none
		return nil
	case entries > coveredEntries/2:
		return massDelete(entries, coveredEntries, "entries")
	case files > coveredFiles/2:
		return massDelete(files, coveredFiles, "files")
	}
	return nil
}

func massDelete(deleted, covered uint64, what string) error {
	return refuse(control.ErrMassDelete, "this would delete %d of the %d %s that it covers; if that is meant, add --allow-mass-delete", deleted, covered, what)
}

// countFiles counts the files and symlinks at or beneath an entry, up to a limit.
func (g *massDeleteGuard) countFiles(ctx context.Context, top manifest.Entry, limit uint64) (files uint64, _ error) {
	if top.Kind != manifest.Dir || limit == 0 {
		return min(1, limit), nil
	}
	for item, err := range (manifest.Tree{Nodes: g.head.Nodes, Root: top.Tree}).Walk(ctx, "") {
		if err != nil {
			return 0, err
		}
		if item.Kind != manifest.Dir {
			files++
		}
		if files == limit {
			break
		}
	}
	return files, nil
}
