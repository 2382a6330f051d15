package commit

import (
	"context"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
)

// symlinkedFoldersStay refuses a folder in the place of a symlink to one, unless the user asked for that.
// Readers go through such a symlink, so a build that adds to its folder has a real one there.
// Publishing that would hide all that the symlink led to.
func symlinkedFoldersStay(t *transaction) rule {
	// Without a base, a change that doesn't name the symlink is a conflict.
	seesWhatItReplaces := t.BaseTree == nil && !t.Overwrite
	if t.Intent == nil || t.Undoes != "" || seesWhatItReplaces {
		return rule{}
	}
	unlinked := newPathSet(t.intent.Unlink)
	last := "" // the folders at and above this one have been checked
	var replaced []manifest.Item
	onMove := func(ctx context.Context, m move) error {
		for _, link := range replaced {
			if err := t.refuseReplacing(ctx, m.to, link); err != nil {
				return err
			}
		}
		return nil
	}
	return rule{moved: onMove, asked: func(ctx context.Context, c manifest.Change) error {
		folder := c.Path
		if c.New.Kind != manifest.Dir {
			folder = manifest.Parent(c.Path)
		}
		if c.New.Kind == manifest.Absent || manifest.Within(last, folder) {
			return nil
		}
		last = folder
		held, err := descend(ctx, t.withStaged, folder)
		if err != nil {
			return err
		}
		_, inScope := beneath(held.Path, string(t.Scope))
		meant := unlinked[held.Path] || t.deletes.covers(held.Path) || (t.Sync && inScope)
		if held.Kind != manifest.Symlink || meant {
			return nil
		}
		replaced = append(replaced, held)
		return t.refuseReplacing(ctx, t.withStaged, held)
	}}
}

func (t *transaction) refuseReplacing(ctx context.Context, head manifest.Tree, link manifest.Item) error {
	if _, aboveScope := beneath(string(t.Scope), link.Path); aboveScope {
		return refuseThroughSymlink(string(t.Scope), link)
	}
	target, embargoed, err := t.resolveVisible(ctx, head, link.Path)
	if err != nil {
		return err
	}
	if embargoed {
		return refuse(fail.ErrUsage, "nothing was staged: %q is a symlink that leads out of this key's grant; to put a folder there, delete the symlink with --delete", link.Path)
	}
	if target.Kind != manifest.Dir {
		return nil
	}
	return refuse(fail.ErrUsage, "nothing was published: %q is a symlink to the folder %q; publish to that real path, or delete the symlink with --delete", link.Path, target.Path)
}
