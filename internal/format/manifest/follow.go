package manifest

import (
	"context"
	"errors"
	"slices"
	"strings"
)

// Trail is the real path of each folder that a reader who follows symlinks has come
// through. The last is where it is now.
type Trail []string

// TrailTo returns the trail to a folder.
func (t Tree) TrailTo(ctx context.Context, path string) (Trail, error) {
	trail := Trail{""}
	for name := range strings.SplitSeq(path, "/") {
		next, _, err := t.Resolve(ctx, Join(trail[len(trail)-1], name))
		if err != nil {
			return nil, err
		}
		trail = append(trail, next)
	}
	return slices.Compact(trail), nil
}

// Follow returns what a name in the trail's last folder leads to. That is Absent
// if it leads nowhere, or back to where a recursive copy has come from.
func (t Tree) Follow(ctx context.Context, trail Trail, name string) (Item, error) {
	path, target, err := t.Resolve(ctx, Join(trail[len(trail)-1], name))
	_, nowhere := errors.AsType[*NoPathError](err)
	if nowhere || (err == nil && slices.ContainsFunc(trail, func(dir string) bool { return Within(dir, path) })) {
		return Item{}, nil
	}
	return Item{path, target}, err
}

// OwnStamp returns the stamp of an entry that [Tree.Resolve] gave for a path, as it
// was before any symlink on the way raised it.
func (t Tree) OwnStamp(ctx context.Context, path string, resolved Entry) int64 {
	direct, _, _ := t.Resolve(ctx, path)
	if _, entry, err := t.Resolve(ctx, direct); err == nil && entry.Same(resolved) {
		return entry.Stamp
	}
	return resolved.Stamp
}
