package commit

import (
	"context"
	"path"
	"strings"

	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

// onlyAdds holds a key that may not change anything to paths that hold nothing. To name what a path has already is no change.
func onlyAdds(t *transaction) rule {
	denied := t.Grant.Check(control.MayChange)
	if denied == nil {
		return rule{}
	}
	refusePath := func(path string) error { return refuse(control.ErrDenied, "%w %q", denied, path) }
	return rule{
		asked: func(_ context.Context, c manifest.Change) error {
			if c.New.Kind == manifest.Absent {
				return refusePath(c.Path)
			}
			return nil
		},
		deleted: func(_ context.Context, held manifest.Item) error { return refusePath(held.Path) },
		changed: func(ctx context.Context, c manifest.Change) error {
			if c.Old.Kind != manifest.Absent {
				return refusePath(c.Path)
			}
			if strings.Contains("/"+c.Path+"/", "/"+pathlist.IgnoreFile+"/") {
				return refuse(control.ErrDenied, "%s %q may not add %q, which would bind other publishers: use --exclude", t.Grant.Kind(), t.Grant.Name, c.Path)
			}
			undone, err := t.undoesStagedDeletion(ctx, c.Path)
			if err != nil {
				return err
			}
			if undone {
				return refuse(control.ErrDenied, "%w %q: the stage deletes it, or its folder", denied, c.Path)
			}
			return nil
		},
	}
}

// undoesStagedDeletion reports whether a path, or a folder above it, is absent from a stage's preview only because the stage deletes it.
func (t *transaction) undoesStagedDeletion(ctx context.Context, name string) (bool, error) {
	if t.Stage == "" {
		return false, nil
	}
	published := manifest.Tree{Nodes: t.nodes, Root: t.Published}
	for ; name != "."; name = path.Dir(name) {
		staged, err := t.before.Find(ctx, name)
		if err != nil {
			return false, err
		}
		if staged.Kind != manifest.Absent {
			return false, nil
		}
		held, err := published.Find(ctx, name)
		if err != nil {
			return true, err
		}
		if held.Kind != manifest.Absent {
			return true, nil
		}
	}
	return false, nil
}
