package publish

import (
	"context"
	"path"
	"strings"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/pathlist"
	"github.com/harborline/slipway/internal/session"
	"github.com/harborline/slipway/internal/workcopy"
)

// An ignore file leaves the disk with its folder, and its rules with it. The published one still
// says which paths the repository may have the only copy of.

const lostIgnoreFile = "nothing was published, because it would delete a published ignore file along with these paths, which that excludes; " +
	"keep that file, or first remove them with --delete PATH --base N and no tree"

// refuseLosingIgnoreFiles is for a working copy's edits.
func (p *Publisher) refuseLosingIgnoreFiles(ctx context.Context, in input) error {
	deleted := workcopy.NewEdits(p.StateDir)
	defer deleted.Close()
	for c, err := range in.edits.Changes("") {
		if err == nil && c.New.Kind == manifest.Absent && path.Base(c.Path) == pathlist.IgnoreFile {
			err = deleted.Add(c)
		}
		if err != nil {
			return err
		}
	}
	if deleted.Empty() {
		return nil
	}
	return p.withHead(ctx, in, func(head *session.Session) error {
		guarded, err := p.guardedBy(ctx, head, deleted.Changes(""))
		if err != nil {
			return err
		}
		defer guarded.Close()
		return workcopy.Refuse(in.edits.Shared(guarded), func(c manifest.Change) bool { return c.New.Kind == manifest.Absent }, lostIgnoreFile)
	})
}

// guardedBy returns what a version has that some of its own ignore files exclude.
func (p *Publisher) guardedBy(ctx context.Context, version *session.Session, ignoreFiles changes) (*workcopy.Edits, error) {
	guarded := workcopy.NewEdits(p.StateDir)
	for c, err := range ignoreFiles {
		if err == nil {
			dir, _ := path.Split(c.Path)
			err = p.addGuarded(ctx, version, strings.TrimSuffix(dir, "/"), guarded)
		}
		if err != nil {
			guarded.Close()
			return nil, err
		}
	}
	return guarded, nil
}

func (p *Publisher) addGuarded(ctx context.Context, version *session.Session, dir string, into *workcopy.Edits) error {
	published := manifest.Join(string(p.Request.Scope), dir)
	folder, err := version.Tree().Folder(ctx, published)
	if err != nil {
		return err
	}
	filter := workcopy.VersionFilter(ctx, version, published, folder)
	for c, err := range version.DiffTrees(ctx, object.ID{}, folder) {
		excluded := false
		if err == nil && path.Base(c.Path) != pathlist.IgnoreFile {
			excluded, err = filter.Excludes(c.Path, c.New.Kind == manifest.Dir)
		}
		if err == nil && excluded {
			c.Path = manifest.Join(dir, c.Path)
			err = into.Add(c)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
