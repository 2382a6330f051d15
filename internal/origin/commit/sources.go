package commit

import (
	"context"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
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
			if err := t.checkSources(ctx, x.from.Root, t.before.Root, false); err != nil {
				return err
			}
			if t.Stage != "" && len(t.Grant.Prefixes) > 0 {
				return t.checkSources(ctx, x.from.Root, t.Published, true)
			}
			return t.refuseStagedSources(ctx)
		},
		asked: t.refuseFileOverFolder,
		last:  t.noteDangling,
		moved: func(ctx context.Context, m move) error { return t.checkSources(ctx, m.from.Root, m.to.Root, false) },
	}
}

// isCopy reports whether a change, as it was asked, is to a file that a copy names.
func (t *transaction) isCopy(c manifest.Change) bool { return t.Expansion != nil && c.New.Stamp > 0 }

// checkSources makes it a conflict if a source has changed or gone between two trees, or if one that is
// to be moved has gained something. Overwrite doesn't win those, since a move would then lose that change.
// It looks either at the embargoed paths or at the others.
func (t *transaction) checkSources(ctx context.Context, from, to object.ID, embargoed bool) error {
	x := t.Expansion
	if len(x.copied.hashes)+len(x.moved.hashes) == 0 {
		return nil
	}
	var conflicts manifest.ConflictError
	for c, err := range manifest.Diff(ctx, x.from.Nodes, from, to) {
		if err != nil {
			return err
		}
		if t.isEmbargoed(c.Path) != embargoed {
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

// refuseStagedSources refuses a landing's copies of what its stage changes, since they are read from a version.
func (t *transaction) refuseStagedSources(ctx context.Context) error {
	for c, err := range manifest.Diff(ctx, t.nodes, t.before.Root, t.withStaged.Root) {
		if err != nil {
			return err
		}
		if t.Expansion.moved.has(c.Path) || t.Expansion.copied.has(c.Path) {
			return refuse(fail.ErrConflict, "conflict: nothing was published, because the stage changes %q, which a copy would take as it was; land the stage first, and then copy", c.Path)
		}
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

// Copied is a file or symlink that a request copies, and that the head must still have when that lands.
type Copied struct {
	Source   manifest.Item
	Dest     string
	Revision uint64 // if it is staged
}

// EachCopied visits those of the request.
func (c *Commit) EachCopied(ctx context.Context, visit func(Copied) error) error {
	if c.Expansion == nil {
		return nil
	}
	for asked, err := range c.intent.Copies.All() {
		if err != nil {
			return err
		}
		if c.intent.Copies.Version != 0 && !asked.Move {
			continue
		}
		top, err := c.Expansion.from.Find(ctx, asked.Source)
		if err != nil {
			return err
		}
		if err := c.visitCopied(ctx, Copied{Source: manifest.Item{Path: asked.Source, Entry: top}, Dest: destinationOf(asked, top)}, visit); err != nil {
			return err
		}
	}
	return nil
}

func (c *Commit) visitCopied(ctx context.Context, top Copied, visit func(Copied) error) error {
	if isLeaf(top.Source.Entry) {
		return visit(top)
	}
	for e, err := range c.Expansion.from.List(ctx, top.Source.Entry, "") {
		if err != nil {
			return err
		}
		child := Copied{Source: manifest.Item{Path: manifest.Join(top.Source.Path, e.Name), Entry: e}, Dest: manifest.Join(top.Dest, e.Name)}
		if c.deletes[child.Dest] {
			continue
		}
		if err := c.visitCopied(ctx, child, visit); err != nil {
			return err
		}
	}
	return nil
}
