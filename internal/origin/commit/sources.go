package commit

import (
	"context"

	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
)

// copiesAsMeant judges a request's copies and moves by their sources, which their changes don't show.
func copiesAsMeant(t *transaction) rule {
	x := t.Expansion
	if x == nil {
		return rule{}
	}
	return rule{
		first: func(ctx context.Context) error {
			if x.refusal != nil {
				return x.refusal
			}
			return t.checkSources(ctx, x.from.Root, t.before.Root)
		},
		asked: t.refuseFileOverFolder,
		last:  t.noteDangling,
		moved: func(ctx context.Context, m move) error { return t.checkSources(ctx, m.from.Root, m.to.Root) },
	}
}

// isCopy reports whether a change, as it was asked, is to a file that a copy names.
func (t *transaction) isCopy(c manifest.Change) bool { return t.Expansion != nil && c.New.Stamp > 0 }

// checkSources makes it a conflict if a source has changed or gone between two trees, or if one that is
// to be moved has gained something. Overwrite doesn't win those, since a move would then lose that change.
func (t *transaction) checkSources(ctx context.Context, from, to object.ID) error {
	x := t.Expansion
	if len(x.copied.hashes)+len(x.moved.hashes) == 0 {
		return nil
	}
	var conflicts manifest.ConflictError
	for c, err := range manifest.Diff(ctx, x.from.Nodes, from, to) {
		if err != nil {
			return err
		}
		if t.isEmbargoed(c.Path) {
			continue
		}
		if x.moved.has(c.Path) || (c.Old.Kind != manifest.Absent && x.copied.has(c.Path)) {
			conflicts.Add(c.Path)
		}
	}
	if conflicts.Total > 0 {
		return &conflicts
	}
	return nil
}

// refuseFileOverFolder stops a user who meant to put a file into the folder.
func (t *transaction) refuseFileOverFolder(ctx context.Context, c manifest.Change) error {
	if !t.isCopy(c) || t.deletes.covers(c.Path) {
		return nil
	}
	held, err := t.withStaged.Find(ctx, c.Path)
	if err != nil {
		return err
	}
	if held.Kind == manifest.Dir {
		return refuse(fail.ErrUsage, `nothing was published: %q is a folder; to put a file into it, end the destination with "/"`, c.Path)
	}
	return nil
}

// noteDangling names the copied symlinks whose targets can't be reached from their new place.
func (t *transaction) noteDangling(ctx context.Context) error {
	for _, link := range t.Expansion.links {
		target, embargoed, err := t.resolveVisible(ctx, t.after, link)
		if err != nil {
			return err
		}
		if target.Kind == manifest.Absent && !embargoed {
			t.result.Notes.Dangling.Add(link)
		}
	}
	return nil
}
