package redirector

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/format/trust"
	"github.com/harborline/slipway/internal/read/session"
)

// recordReplaced puts on record the files that each new version replaces, until ctx ends.
// Another redirector may have given them, though nobody asked this one.
func (r *Redirector) recordReplaced(ctx context.Context) {
	var last trust.SignedRoot
	for ctx.Err() == nil {
		t := r.table.Load()
		if t.version() > last.Version {
			err := r.recordChanges(ctx, last, t)
			if err == nil || errors.Is(err, fail.ErrExpired) {
				last = t.session.Root()
			}
		}
		select {
		case <-t.replaced:
		case <-ctx.Done():
		}
	}
}

func (r *Redirector) recordChanges(ctx context.Context, from trust.SignedRoot, to *table) error {
	if from.Version == 0 {
		return nil
	}
	old, err := r.reader.At(ctx, from.Version)
	if err != nil {
		return err
	}
	defer old.Close()
	newer := manifest.Tree{Nodes: old, Root: to.session.Root().Tree}
	links, err := r.recordBeneath(ctx, old, "", from.Tree, newer.Root)
	if err != nil {
		return err
	}
	for _, link := range links {
		if err := r.recordBehindLink(ctx, old, newer, link); err != nil {
			return err
		}
	}
	return nil
}

// recordBeneath records what a folder gave at each path that has changed in it, and returns those that were symlinks.
func (r *Redirector) recordBeneath(ctx context.Context, old *session.Session, folder string, was, now object.ID) (links []string, _ error) {
	for change, err := range old.DiffTrees(ctx, was, now) {
		if err != nil {
			return nil, err
		}
		if change.Old.Kind == manifest.Absent {
			continue
		}
		path := manifest.Join(folder, change.Path)
		if _, _, err := r.record(ctx, old, path); err != nil && !errors.Is(err, errNoSuchFile) {
			return nil, err
		}
		if change.Old.Kind == manifest.Symlink {
			links = append(links, path)
		}
	}
	return links, nil
}

// recordBehindLink compares the folders that a changed symlink led to and leads to. It follows
// no symlinks in those, since they can give a file endless paths.
func (r *Redirector) recordBehindLink(ctx context.Context, old *session.Session, newer manifest.Tree, link string) error {
	was, err := folderAt(ctx, old.Tree(), link)
	if was.IsZero() {
		return err
	}
	now, err := folderAt(ctx, newer, link)
	if err != nil {
		return err
	}
	_, err = r.recordBeneath(ctx, old, link, was, now)
	return err
}

// folderAt returns the tree of the folder that a path leads to, or zero.
func folderAt(ctx context.Context, tree manifest.Tree, path string) (object.ID, error) {
	_, entry, err := tree.Resolve(ctx, path)
	if _, absent := errors.AsType[*manifest.NoPathError](err); absent {
		return object.ID{}, nil
	}
	if entry.Kind != manifest.Dir {
		return object.ID{}, err
	}
	return entry.Tree, nil
}
