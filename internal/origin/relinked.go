package origin

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
)

// maxRelinked bounds the paths that one publish's symlinks are followed through.
const maxRelinked = 16 << 20

// relinks reports whether a change may make other files appear at its path and beneath it.
func relinks(c manifest.Change) bool {
	isLink := c.Old.Kind == manifest.Symlink || c.New.Kind == manifest.Symlink
	return isLink && c.Old.Kind != manifest.Absent && c.New.Kind != manifest.Absent
}

// checkRelinkedDates is [publication.checkIndexDate] for the files that readers reach
// through a symlink, if the publish changes that or what it leads to.
func (p *publication) checkRelinkedDates(ctx context.Context, before manifest.Tree, after object.ID) error {
	r := relinked{publication: p, before: before, after: manifest.Tree{Nodes: before.Nodes, Root: after}, compared: map[[2]object.ID]bool{}}
	if err := r.compare(ctx, "", before.Root, after); err != nil || !p.otherDateFell {
		return err
	}
	// Nothing lists the symlinks that lead to a file, so only this rare case pays for a search.
	for item, err := range r.after.Walk(ctx, "") {
		if err == nil {
			err = r.count()
		}
		if err == nil && item.Kind == manifest.Symlink && isRelease(item.Path) {
			err = r.follow(ctx, item.Path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

type relinked struct {
	*publication
	before, after manifest.Tree
	compared      map[[2]object.ID]bool // pairs of folders, since symlinks can make a loop
	paths         int
}

func (r *relinked) count() error {
	r.paths++
	if r.paths > maxRelinked {
		return fail.As(errOlderIndex, "nothing was published: there are too many paths to check the dates of apt's indexes through symlinks; add --allow-older-index")
	}
	return nil
}

func (r *relinked) compare(ctx context.Context, dir string, from, to object.ID) error {
	if r.compared[[2]object.ID{from, to}] {
		return nil
	}
	r.compared[[2]object.ID{from, to}] = true
	for c, err := range manifest.Diff(ctx, r.before.Nodes, from, to) {
		if err != nil {
			return err
		}
		if err := r.count(); err != nil {
			return err
		}
		c.Path = manifest.Join(dir, c.Path)
		if relinks(c) {
			err = r.follow(ctx, c.Path)
		} else if dir != "" {
			err = r.checkIndexDate(ctx, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *relinked) follow(ctx context.Context, link string) error {
	before, oldErr := resolveOwn(ctx, r.before, link)
	after, newErr := resolveOwn(ctx, r.after, link)
	if err := errors.Join(oldErr, newErr); err != nil {
		return err
	}
	if before.Kind == manifest.Dir && after.Kind == manifest.Dir {
		return r.compare(ctx, link, before.Tree, after.Tree)
	}
	return r.checkIndexDate(ctx, manifest.Change{Path: link, Old: before, New: after})
}

// resolveOwn returns what a path leads to, with its own stamp, or else an absent entry.
func resolveOwn(ctx context.Context, tree manifest.Tree, path string) (manifest.Entry, error) {
	resolved, _, err := tree.Resolve(ctx, path)
	if _, nowhere := errors.AsType[*manifest.NoPathError](err); nowhere {
		return manifest.Entry{}, nil
	} else if err != nil {
		return manifest.Entry{}, err
	}
	return tree.Find(ctx, resolved)
}
