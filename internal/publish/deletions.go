package publish

import (
	"context"
	"errors"
	"path"
	"slices"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/pathlist"
	"github.com/harborline/slipway/internal/session"
	"github.com/harborline/slipway/internal/workcopy"
)

// A deletion that comes from no record says nothing of what it deletes. This file looks that up in the head.

// deletes reports whether a path is at or beneath one that the user has named for deletion.
func (p *Publisher) deletes(path string) bool {
	return slices.ContainsFunc(p.Delete, func(deleted string) bool { return manifest.Within(path, deleted) })
}

// withHead calls use with the ticket's version, unless the repository is empty.
func (p *Publisher) withHead(ctx context.Context, in input, use func(*session.Session) error) error {
	ticket, err := in.ticket()
	if err != nil || ticket.Version == 0 {
		return err
	}
	head, err := p.Reader.At(ctx, ticket.Version)
	if err != nil {
		return err
	}
	defer head.Close()
	return use(head)
}

// withScope is withHead, and also gives that version's folder for the prefix.
func (p *Publisher) withScope(ctx context.Context, in input, use func(*session.Session, manifest.Tree) error) error {
	return p.withHead(ctx, in, func(head *session.Session) error {
		top, err := head.Tree().Folder(ctx, string(p.Request.Scope))
		if err != nil {
			return err
		}
		return use(head, manifest.Tree{Nodes: head, Root: top})
	})
}

// checkDeletions refuses a path to delete that leads through a symlink. The origin would find nothing there to delete.
// Any other path that the head lacks gets only a warning, since a job that is run again names what it has deleted.
func (p *Publisher) checkDeletions(ctx context.Context, in input) error {
	if len(p.Delete) == 0 {
		return nil
	}
	return p.withHead(ctx, in, func(head *session.Session) error {
		for _, deleted := range p.Delete {
			if dir := path.Dir(deleted); dir != "." && p.deletes(dir) {
				continue
			}
			name := manifest.Join(string(p.Request.Scope), deleted)
			if err := refuseSymlinkAbove(ctx, head.Tree(), name); err != nil {
				return err
			}
			if e, err := head.Tree().Find(ctx, name); err != nil {
				return err
			} else if e.Kind == manifest.Absent {
				p.Logger.Warn("the repository has no such path to delete", "path", name)
			}
		}
		return nil
	})
}

func refuseSymlinkAbove(ctx context.Context, tree manifest.Tree, name string) error {
	for dir := path.Dir(name); dir != "."; dir = path.Dir(dir) {
		e, err := tree.Find(ctx, dir)
		switch {
		case err != nil || e.Kind == manifest.Dir:
			return err
		case e.Kind == manifest.Symlink:
			return fail.As(fail.ErrUsage, "%q leads through %q, which is a symlink to %q; give the real path", name, dir, e.Target)
		}
	}
	return nil
}

// addUnknown adds the deletions of the listed paths that are neither on disk nor in a record, and spares what
// is excluded. If the repository has such a path, and no base says that the publisher knew so, that is a conflict.
func (p *Publisher) addUnknown(ctx context.Context, in input, tree treeSource, unknown *workcopy.Edits) error {
	if unknown.Empty() {
		return nil
	}
	filter := workcopy.Filter(tree.dir, p.Exclude)
	warned := tree.recorded                                                      // which has a warning of its own
	held, absent := workcopy.NewEdits(p.StateDir), workcopy.NewEdits(p.StateDir) // deletions, by what the head has
	defer held.Close()
	defer absent.Close()
	lacking := workcopy.NewEdits(p.StateDir) // like absent, with the excluded ones
	defer lacking.Close()
	err := p.withScope(ctx, in, func(head *session.Session, scope manifest.Tree) error {
		err := lookUpAll(ctx, scope, unknown.Changes(""), func(c manifest.Change) error {
			deletions := held
			if c.Old.Kind == manifest.Absent {
				deletions = absent
				if err := refuseSymlinkAbove(ctx, head.Tree(), manifest.Join(string(p.Request.Scope), c.Path)); err != nil {
					return err
				}
				if err := lacking.Add(manifest.Change{Path: c.Path}); err != nil {
					return err
				}
				if !warned {
					p.Logger.Warn("listed paths are neither in the tree nor in the repository", "example", c.Path)
					warned = true
				}
			}
			excluded, err := filter.Excludes(c.Path, false)
			if err == nil && !excluded {
				err = p.gone.Add(manifest.Change{Path: c.Path})
			}
			if err != nil {
				return err
			}
			return deleteUnlessExcluded(ctx, head, c.Path, c.Old, filter, deletions)
		})
		if err != nil {
			return err
		}
		return refuseMisspelt(ctx, scope, tree.name, lacking.Without(tree.deleted))
	})
	if err != nil {
		return err
	} else if p.Request.Name != "" { // an id says for itself whether this is a retry
		return errors.Join(addAll(in.edits, "", held.Changes("")), addAll(in.edits, "", absent.Changes("")))
	}
	if err := addAll(in.edits, "", held.Without(tree.deleted)); err != nil {
		return err
	}
	// Unless this is plainly the retry of a deletion whose path has come back, it may also be a new job, which wants the opposite.
	if !tree.retry || in.edits.Changed() {
		err := workcopy.Refuse(held.Shared(tree.deleted), anyChange,
			"nothing was published, because an interrupted run deleted these paths, and they have been published again; "+
				"give a new --id to delete them again, or leave them out of the list")
		if err != nil {
			return err
		}
	}
	return addAll(in.edits, "", absent.Without(tree.deleted))
}

// refuseMisspelt is [pathlist.CheckSpelling] for deletions, whose paths only the repository still has.
func refuseMisspelt(ctx context.Context, published manifest.Tree, tree string, listed changes) error {
	for c, err := range listed {
		if err != nil {
			return err
		}
		for _, meant := range pathlist.OtherSpellings(tree, c.Path) {
			if e, err := published.Find(ctx, meant); err != nil {
				return err
			} else if e.Kind != manifest.Absent {
				return fail.As(fail.ErrUsage, "the list has %q, which is neither in %q nor in the repository; did it mean %q?", c.Path, tree, meant)
			}
		}
	}
	return nil
}

func deleteUnlessExcluded(ctx context.Context, head *session.Session, name string, held manifest.Entry, filter *pathlist.Filter, into *workcopy.Edits) error {
	if excluded, err := filter.Excludes(name, held.Kind == manifest.Dir); excluded || err != nil {
		return err
	}
	holds, err := holdsExcluded(ctx, head, name, held, filter)
	if err != nil {
		return err
	}
	if !holds {
		return into.Add(manifest.Change{Path: name})
	}
	for child, err := range head.Tree().List(ctx, held, "") {
		if err == nil {
			err = deleteUnlessExcluded(ctx, head, manifest.Join(name, child.Name), child, filter, into)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// holdsExcluded reports whether something excluded lies beneath an entry of the head.
func holdsExcluded(ctx context.Context, head *session.Session, name string, held manifest.Entry, filter *pathlist.Filter) (bool, error) {
	if held.Kind != manifest.Dir {
		return false, nil
	}
	for c, err := range head.DiffTrees(ctx, object.ID{}, held.Tree) {
		if err != nil {
			return false, err
		}
		if excluded, err := filter.Excludes(manifest.Join(name, c.Path), c.New.Kind == manifest.Dir); excluded || err != nil {
			return excluded, err
		}
	}
	return false, nil
}

// refuseRemovingExcluded is for edits that will replace whatever the head has. A folder then goes
// with all that is in it, though others may have published excluded paths there, or an ignore file.
func (p *Publisher) refuseRemovingExcluded(ctx context.Context, in input, newFilter func() *pathlist.Filter) error {
	removals, err := p.outermost(in.edits, func(c manifest.Change) bool { return c.New.Kind != manifest.Dir })
	if err != nil {
		return err
	}
	defer removals.Close()
	if removals.Empty() {
		return nil
	}
	if may, err := p.mayBeFolders(ctx, in, removals); !may || err != nil {
		return err
	}
	err = p.withScope(ctx, in, func(head *session.Session, scope manifest.Tree) error {
		filter := newFilter()
		guard := p.guard(ctx, newFilter(), head, scope.Root)
		return lookUpAll(ctx, scope, removals.Changes(""), func(c manifest.Change) error {
			if holds, err := holdsExcluded(ctx, head, c.Path, c.Old, filter); err != nil {
				return err
			} else if holds {
				return fail.As(workcopy.ErrRefused, "conflict: nothing was published, because it would delete the excluded paths that the repository has in %q; "+
					"in a working copy run checkout first, or else name that folder with --delete", c.Path)
			}
			return visitBeneath(ctx, head, c.Path, c.Old, func(name string, kind manifest.Kind) error { return refuseGuarded(guard, name, kind) })
		})
	})
	if errors.Is(err, workcopy.ErrRefused) {
		if repeated, err := p.idHasLanded(ctx); repeated || err != nil {
			return err // the request will get the earlier one's outcome
		}
	}
	return err
}

// mayBeFolders reports false if the head has a filled folder at none of some paths. It asks the origin what symlinks there
// would delete, so that the usual publish waits for no mirror or public port.
func (p *Publisher) mayBeFolders(ctx context.Context, in input, paths *workcopy.Edits) (bool, error) {
	ticket, err := in.ticket()
	if err != nil {
		return false, err
	}
	request := control.Request{Scope: p.Request.Scope, Overwrite: true, AllowMassDelete: true, AllowOlderIndex: true}
	outcome, err := p.ask(ctx, request, func(yield func(manifest.Change, error) bool) {
		for c, err := range paths.Changes(string(p.Request.Scope)) {
			c.New = manifest.Entry{Kind: manifest.Symlink, Target: "."}
			if !yield(c, err) {
				return
			}
		}
	})
	if errors.Is(err, fail.ErrUnavailable) {
		return false, err
	}
	answered := err == nil && outcome.Version >= ticket.Version // the request itself will meet any refusal that matters
	return !answered || outcome.Deleted > 0, nil
}

// outermost returns the paths of the changes that remove something, but for those beneath another and those that the user has named for deletion.
func (p *Publisher) outermost(edits *workcopy.Edits, removes func(manifest.Change) bool) (*workcopy.Edits, error) {
	paths := workcopy.NewEdits(p.StateDir)
	outer := ""
	for c, err := range edits.Changes("") {
		if err == nil && removes(c) && !p.deletes(c.Path) && (outer == "" || !manifest.Within(c.Path, outer)) {
			outer = c.Path
			err = paths.Add(manifest.Change{Path: c.Path})
		}
		if err != nil {
			paths.Close()
			return nil, err
		}
	}
	return paths, nil
}

// visitBeneath visits all that lies beneath an entry of the head.
func visitBeneath(ctx context.Context, head *session.Session, name string, held manifest.Entry, visit func(string, manifest.Kind) error) error {
	if held.Kind != manifest.Dir {
		return nil
	}
	for c, err := range head.DiffTrees(ctx, object.ID{}, held.Tree) {
		if err == nil {
			err = visit(manifest.Join(name, c.Path), c.New.Kind)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// refuseReplacingExcluded is for a source with no record, which only adds unless it has a base or overwrites. Sync names what it keeps.
func (p *Publisher) refuseReplacingExcluded(ctx context.Context, in input, newFilter func() *pathlist.Filter) error {
	if p.Request.Sync || (p.Request.Base == 0 && !p.Request.Overwrite) {
		return nil
	}
	return p.refuseRemovingExcluded(ctx, in, newFilter)
}
