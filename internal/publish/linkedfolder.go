package publish

import (
	"context"
	"errors"
	"path"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/session"
	"github.com/harborline/slipway/internal/workcopy"
)

// refuseLinkedFolders is for a source that is sent whole. Readers go through a symlink to a folder, so a build that adds
// to that folder has a real one in its place. Publishing that would hide all that the symlink led to.
// Recorded, unless nil, are a working copy's edits, which may show that its user has replaced the symlink.
func (p *Publisher) refuseLinkedFolders(ctx context.Context, in input, recorded *workcopy.Edits) error {
	if p.Request.Base == 0 && !p.Request.Overwrite { // it only adds
		return nil
	}
	folders, err := p.sourceFolders(in.edits)
	if err != nil {
		return err
	}
	defer folders.Close()
	if folders.Empty() {
		return nil
	}
	// The origin is asked first, so that the usual publish waits for no mirror or public port.
	request := control.Request{Scope: p.Request.Scope, Overwrite: true, AllowMassDelete: true, AllowOlderIndex: true}
	outcome, err := p.ask(ctx, request, folders.Changes(""))
	if errors.Is(err, fail.ErrUnavailable) || (err == nil && outcome.Changed+outcome.Deleted == 0) {
		return err
	}
	err = p.withHead(ctx, in, func(head *session.Session) error {
		if err := refuseSymlinkAbove(ctx, head.Tree(), string(p.Request.Scope)); err != nil {
			return err
		}
		return lookUpAll(ctx, head.Tree(), folders.Changes(""), func(c manifest.Change) error {
			if c.Old.Kind != manifest.Symlink {
				return nil
			}
			if meant, err := p.replacesSymlink(recorded, c.Path); meant || err != nil {
				return err
			}
			target, e, err := head.Tree().Resolve(ctx, c.Path)
			switch {
			case errors.Is(err, fail.ErrNotFound):
				return nil
			case err != nil || e.Kind != manifest.Dir:
				return err
			}
			return fail.As(fail.ErrUsage, "nothing was published: %q is a symlink to the folder %q; publish to that real path, or delete the symlink with --delete", c.Path, target)
		})
	})
	if errors.Is(err, fail.ErrUsage) {
		if repeated, err := p.idHasLanded(ctx); repeated || err != nil {
			return err // the request will get the earlier one's outcome
		}
	}
	return err
}

func (p *Publisher) replacesSymlink(recorded *workcopy.Edits, name string) (bool, error) {
	if recorded == nil {
		return false, nil
	}
	for c, err := range recorded.Changes(string(p.Request.Scope)) {
		if err != nil || c.Path == name {
			return c.Old.Kind == manifest.Symlink, err
		}
	}
	return false, nil
}

// sourceFolders returns the prefix and the folders that edits name or lead through, by their paths in the repository.
// It leaves out those that the request is meant to replace.
func (p *Publisher) sourceFolders(edits *workcopy.Edits) (*workcopy.Edits, error) {
	folders := workcopy.NewEdits(p.StateDir)
	add := func(dir string) error {
		name := path.Join(string(p.Request.Scope), dir)
		if name == "" || p.deletes(dir) {
			return nil
		}
		return folders.Add(manifest.Change{Path: name, New: manifest.Entry{Kind: manifest.Dir}})
	}
	err := add("")
	last := "" // the folders above this path have been added
	for c, readErr := range edits.Changes("") {
		if err = errors.Join(err, readErr); err != nil || p.Request.Sync {
			break
		}
		if c.New.Kind == manifest.Absent {
			continue
		}
		dir := c.Path
		if c.New.Kind != manifest.Dir {
			dir = path.Dir(dir)
		}
		for ; err == nil && dir != "." && !manifest.Within(last, dir); dir = path.Dir(dir) {
			err = add(dir)
		}
		last = c.Path
	}
	if err != nil {
		folders.Close()
		return nil, err
	}
	return folders, nil
}
