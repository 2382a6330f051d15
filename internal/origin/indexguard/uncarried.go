package indexguard

import (
	"context"
	"path"
	"strings"

	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
)

// Some archives have their packages on another server, and many leave an architecture out.
// An index may name what its archive plainly doesn't carry, since no client could have read that here before either.

// hasNoPool reports whether none of the trees has a folder of a list's packages. The list must be new, or replace one of the same kind.
// Only apt's and pacman's lists get the benefit of that doubt. The other formats say so when their packages are elsewhere.
func (s *Step) hasNoPool(ctx context.Context, index *index, list *indexfile.List) (bool, error) {
	if index.format != indexfile.AptList && index.format != indexfile.Pacman {
		return false, nil
	}
	trees := []manifest.Tree{s.after.tree(), s.before.tree()}
	if s.Base != nil {
		trees = append(trees, manifest.Tree{Nodes: s.before.Nodes, Root: *s.Base})
	}
	absent := map[string]bool{}
	for r := range list.Records() {
		pool := poolOf(r.Name)
		for dir := index.base; !absent[pool]; dir = path.Dir(dir) {
			for _, tree := range trees {
				if found, err := hasPool(ctx, tree, dir, pool); found || err != nil {
					return false, err
				}
			}
			absent[pool] = !index.flat || dir == "."
		}
	}
	earlier := s.before.byPlace[index.place]
	if earlier == nil || s.before.isWithdrawn(ctx, earlier.forms[0].Item) {
		return !s.Delayed, nil
	}
	known, err := s.before.summarize(ctx, earlier)
	return err == nil && len(known.names) > 0, ctx.Err()
}

// noteNoPool tells of a list that has passed for want of a pool, unless it is empty or the archive declares that.
func (s *Step) noteNoPool(ctx context.Context, index *index, from form, list *indexfile.List) error {
	for r := range list.Records() {
		declared, err := s.after.newExemptions(ctx).has(path.Join(index.base, r.Name))
		if err == nil && !declared && s.NoPool != nil {
			s.NoPool(from.readAt)
		}
		return err
	}
	return nil
}

// poolOf returns the first folder that a name leads into, or "" if there is none.
func poolOf(name string) string {
	name = strings.TrimPrefix(path.Clean(name), "/")
	up := len(name) - len(strings.TrimLeft(name, "./"))
	up = strings.LastIndexByte(name[:up], '/') + 1
	return name[:up+max(strings.IndexByte(name[up:], '/'), 0)]
}

// hasPool counts even an empty folder or a dangling symlink. Where packages would lie beside their index, it looks for any.
func hasPool(ctx context.Context, tree manifest.Tree, dir, pool string) (bool, error) {
	beside := pool == "" || strings.HasSuffix(pool, "/")
	dir, name := path.Join(dir, pool), ""
	if !beside {
		dir, name = path.Dir(dir), path.Base(dir)
	}
	folder, err := resolve(ctx, tree, dir)
	if err != nil || folder.Kind != manifest.Dir {
		return false, err
	}
	if !beside {
		entry, err := tree.Child(ctx, folder.Entry, name)
		return entry.Kind != manifest.Absent, err
	}
	for entry, err := range tree.List(ctx, folder.Entry, "") {
		if err != nil || (entry.Kind != manifest.Dir && !indexfile.IsMetadata(entry.Name)) {
			return true, err
		}
	}
	return false, nil
}

// forgiveUncarried takes a suite's first Release as saying which lists it carries. It must have some list of packages,
// and each whose folder is there. It may lack any other file.
func (c *check) forgiveUncarried() error {
	folder := manifest.Parent(c.from.readAt)
	if c.index.format != indexfile.Release || c.before.firstOf(c.ctx, folder, "InRelease", "Release").Kind == manifest.File {
		return nil
	}
	carriesAny := c.hasAnyList()
	for name, wrong := range c.broken {
		dir, err := c.now.find(manifest.Parent(name))
		if err != nil {
			return err
		}
		isNeeded := indexfile.FormatOf(name) == indexfile.AptList && (!carriesAny || dir.Kind == manifest.Dir || manifest.Parent(name) == "")
		if wrong == missing && !isNeeded {
			delete(c.broken, name)
		}
	}
	return nil
}

// hasAnyList reports whether one of a Release's lists of packages is there, or is declared to be absent.
func (c *check) hasAnyList() bool {
	for stem := range c.now.forms {
		if indexfile.FormatOf(stem) == indexfile.AptList && c.broken[path.Join(c.now.base, stem)] != missing {
			return true
		}
	}
	return false
}
