package commit

import (
	"context"
	"errors"
	"path"
	"strings"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
)

// maxRelinked bounds the paths that one publish's symlinks are followed through.
const maxRelinked = 16 << 20

// relinks reports whether a change may make other files appear at its path and beneath it.
func relinks(c manifest.Change) bool {
	isLink := c.Old.Kind == manifest.Symlink || c.New.Kind == manifest.Symlink
	return isLink && c.Old.Kind != manifest.Absent && c.New.Kind != manifest.Absent
}

// checkRelinkedDates is [transaction.checkIndexDate] for the files that readers reach
// through a symlink, if the publish changes that or what it leads to.
func (t *transaction) checkRelinkedDates(ctx context.Context) error {
	r := relinked{transaction: t, compared: map[[2]object.ID]bool{}, followed: map[[2]string]bool{}, exitless: map[object.ID]bool{}}
	if err := r.compare(ctx, "", t.before.Root, t.after.Root); err != nil {
		return err
	}
	if t.otherDateFell {
		r.toSearch = append(r.toSearch, manifest.Item{Entry: manifest.Entry{Kind: manifest.Dir, Tree: t.after.Root}})
	}
	for _, dir := range r.toSearch {
		if err := r.search(ctx, dir); err != nil {
			return err
		}
	}
	return nil
}

type relinked struct {
	*transaction
	compared map[[2]object.ID]bool // pairs of folders, since symlinks can make a loop
	followed map[[2]string]bool    // the same, by their real paths
	exitless map[object.ID]bool    // the folders in which followExits has found nothing
	paths    int
	toSearch []manifest.Item // folders, by the paths that readers use
}

func (r *relinked) count() error {
	r.paths++
	if r.paths > maxRelinked {
		return refuse(errOlderIndex, "nothing was published: there are too many paths to check the dates of apt's indexes through symlinks; add --allow-older-index")
	}
	return nil
}

func (r *relinked) compare(ctx context.Context, dir string, from, to object.ID) error {
	if r.compared[[2]object.ID{from, to}] {
		return nil
	}
	r.compared[[2]object.ID{from, to}] = true
	checked := dir
	for c, err := range manifest.Diff(ctx, r.before.Nodes, from, to) {
		if err != nil {
			return err
		}
		if err := r.count(); err != nil {
			return err
		}
		c.Path = manifest.Join(dir, c.Path)
		if folder := path.Dir(c.Path); dir != "" && folder != checked && c.Old.Kind != manifest.Absent && c.New.Kind != manifest.Absent {
			checked = folder
			if err := r.checkReleasesIn(ctx, folder); err != nil {
				return err
			}
		}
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
	c, places, err := r.resolveBoth(ctx, link)
	if err != nil {
		return err
	}
	if c.Old.Kind != manifest.Dir || c.New.Kind != manifest.Dir {
		return r.checkIndexDate(ctx, c)
	}
	if r.followed[places] {
		return nil
	}
	r.followed[places] = true
	if err := r.checkReleasesIn(ctx, link); err != nil {
		return err
	}
	folder := manifest.Item{Path: link, Entry: c.New}
	if sameParent(places[0], places[1]) {
		r.toSearch = append(r.toSearch, folder) // what leads out of either comes to the same place
	} else if err := r.followExits(ctx, folder); err != nil {
		return err
	}
	return r.compare(ctx, link, c.Old.Tree, c.New.Tree)
}

func sameParent(a, b string) bool {
	return a == b || (a != "" && b != "" && path.Dir(a) == path.Dir(b))
}

// followExits reads all that lies beneath a folder, for symlinks that may lead out of it.
// The folder that it replaces may have the same ones, and from there they lead elsewhere.
func (r *relinked) followExits(ctx context.Context, dir manifest.Item) error {
	if r.exitless[dir.Tree] {
		return nil
	}
	exitless := true
	for e, err := range r.after.List(ctx, dir.Entry, "") {
		if err == nil {
			err = r.count()
		}
		switch {
		case err != nil:
		case e.Kind == manifest.Dir:
			err = r.followExits(ctx, manifest.Item{Path: manifest.Join(dir.Path, e.Name), Entry: e})
			exitless = exitless && r.exitless[e.Tree]
		case e.Kind == manifest.Symlink && (isRelease(e.Name) || strings.Contains(e.Target, "..")):
			err = r.followIfDifferent(ctx, manifest.Join(dir.Path, e.Name))
			exitless = false
		}
		if err != nil {
			return err
		}
	}
	r.exitless[dir.Tree] = exitless
	return nil
}

func (r *relinked) followIfDifferent(ctx context.Context, link string) error {
	c, _, err := r.resolveBoth(ctx, link)
	if err != nil {
		return err
	}
	if c.New.Kind == manifest.File && c.Old.Same(c.New) {
		return nil
	}
	return r.follow(ctx, link)
}

// search checks what each symlink with an index's name leads to, beneath a folder. Nothing lists those.
func (r *relinked) search(ctx context.Context, dir manifest.Item) error {
	if r.linkless[dir.Tree] {
		return nil
	}
	linkless := true
	for e, err := range r.after.List(ctx, dir.Entry, "") {
		if err == nil {
			err = r.count()
		}
		switch {
		case err != nil:
		case e.Kind == manifest.Dir:
			err = r.search(ctx, manifest.Item{Path: manifest.Join(dir.Path, e.Name), Entry: e})
			linkless = linkless && r.linkless[e.Tree]
		case e.Kind == manifest.Symlink && isRelease(e.Name):
			err = r.checkReleasesIn(ctx, dir.Path)
			linkless = false
		}
		if err != nil {
			return err
		}
	}
	r.linkless[dir.Tree] = linkless
	return nil
}

// checkReleasesIn checks a folder's indexes as a reader finds them. Two symlinks that are
// spelled alike are no difference between two folders, and yet may lead to different files.
func (r *relinked) checkReleasesIn(ctx context.Context, folder string) error {
	for _, name := range releaseNames {
		c, _, err := r.resolveBoth(ctx, manifest.Join(folder, name))
		if err == nil {
			err = r.checkIndexDate(ctx, c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// resolveBoth returns what a path leads to before and after, and their real paths.
func (r *relinked) resolveBoth(ctx context.Context, path string) (_ manifest.Change, places [2]string, _ error) {
	before, _, oldErr := r.resolveVisible(ctx, r.before, path)
	after, _, newErr := r.resolveVisible(ctx, r.after, path) // the landing checks what is embargoed
	return manifest.Change{Path: path, Old: before.Entry, New: after.Entry}, [2]string{before.Path, after.Path}, errors.Join(oldErr, newErr)
}
