package commit

import (
	"context"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
)

// deletionsTakeEffect keeps a user who meant to withdraw a file from being told that all went well while it stays.
// A path that is simply not there gets only a note, since a job that is run again names what it has deleted.
func deletionsTakeEffect(t *transaction) rule {
	missed := t.refuseMissedDeletions(&t.withStaged)
	emptied := newPathSet(t.intent.Emptied)
	return rule{first: t.refuseMisspelt, asked: func(ctx context.Context, c manifest.Change) error {
		switch {
		case c.DeletesUnseen() && !t.deletes.covers(manifest.Parent(c.Path)):
			return t.checkPresent(ctx, c.Path)
		case isLeaf(c.New) && t.deletes[c.Path]:
			return t.refusePutBack(ctx, c)
		case emptied[c.Path]:
			return t.refuseFull(ctx, c.Path)
		}
		return missed(ctx, c)
	}}
}

// refuseMissedDeletions returns a hook for changes in tree order. If a folder has been moved and a symlink left
// in its place, a deletion in it finds nothing, and would pass as done while readers still get the file.
func (t *transaction) refuseMissedDeletions(tree *manifest.Tree) hook[manifest.Change] {
	replaced := "" // the changes themselves decide what becomes of any symlink here
	return func(ctx context.Context, c manifest.Change) error {
		if replaced != "" && manifest.Within(c.Path, replaced) {
			return nil
		}
		if c.New.Kind != manifest.Dir {
			replaced = c.Path
		}
		if c.New.Kind != manifest.Absent || c.Old.Kind == manifest.Absent {
			return nil
		}
		link, err := descend(ctx, *tree, c.Path)
		if err != nil {
			return err
		}
		if link.Path == c.Path || link.Kind != manifest.Symlink {
			return nil
		}
		served, _, err := t.resolveVisible(ctx, *tree, c.Path)
		if err != nil {
			return err
		}
		if served.Kind == manifest.Absent {
			return nil
		}
		return refuse(fail.ErrConflict, "conflict: nothing was published, because %q has become a symlink, and %q would still be served through it; "+
			"delete %q first, or give up that deletion", link.Path, c.Path, served.Path)
	}
}

func (t *transaction) checkPresent(ctx context.Context, path string) error {
	found, err := descend(ctx, t.withStaged, path)
	switch {
	case err != nil:
		return err
	case found.Path != path && found.Kind == manifest.Symlink:
		return refuseThroughSymlink(path, found)
	case found.Path != path || found.Kind == manifest.Absent:
		t.result.Notes.Absent.Add(path)
		t.reads.add(found.Path, false)
		t.reads.add(manifest.Parent(found.Path), false) // which goes if any folder above becomes a symlink
	}
	return nil
}

func refuseThroughSymlink(path string, link manifest.Item) error {
	return refuse(fail.ErrUsage, "%q leads through %q, which is a symlink to %q; give the real path", path, link.Path, link.Target)
}

// refusePutBack refuses to delete a file or symlink that the source puts back just as the base has it.
func (t *transaction) refusePutBack(ctx context.Context, c manifest.Change) error {
	seen := t.before
	if t.BaseTree != nil {
		seen.Root = *t.BaseTree
	}
	held, err := seen.Find(ctx, c.Path)
	if err != nil {
		return err
	}
	if held.Same(c.New) {
		return refuse(fail.ErrUsage, "nothing was published: %q is to be deleted, but the source still has it; remove it there, or leave out its --delete", c.Path)
	}
	return nil
}

// refuseFull is for a deleted path that gets an empty folder, since that change leaves what a folder holds.
func (t *transaction) refuseFull(ctx context.Context, path string) error {
	t.reads.add(path, true)
	held, err := t.withStaged.Find(ctx, path)
	if err == nil && held.Kind == manifest.Dir && !held.Tree.IsZero() {
		return refuse(fail.ErrUsage, "%q is both deleted and given as an empty directory; delete what it holds instead", path)
	}
	return err
}

// refuseMisspelt refuses a listed deletion that names nothing, and is plainly a mistake for a path that the head has.
func (t *transaction) refuseMisspelt(ctx context.Context) error {
	for _, spelling := range t.intent.Spellings {
		if t.isEmbargoed(string(spelling.Meant)) {
			continue
		}
		t.reads.add(string(spelling.Listed), false)
		t.reads.add(string(spelling.Meant), false)
		listed, err := t.before.Find(ctx, string(spelling.Listed))
		if err != nil {
			return err
		}
		meant, err := t.before.Find(ctx, string(spelling.Meant))
		if err != nil {
			return err
		}
		if listed.Kind == manifest.Absent && meant.Kind != manifest.Absent {
			return refuse(fail.ErrUsage, "the list has %q, which is neither in the tree nor in the repository; did it mean %q?", spelling.Listed, spelling.Meant)
		}
	}
	return nil
}
