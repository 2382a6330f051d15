package commit

import (
	"context"
	"errors"
	"math"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/checkpoint"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/read/writeonce"
)

// immutablePathsKeepTheirBytes refuses other bytes at a write-once path, and leaves tombstones for those that are deleted.
func immutablePathsKeepTheirBytes(t *transaction) rule {
	declared := t.Paths.Immutable()
	if len(declared) == 0 {
		return rule{}
	}
	// added has the new files that match. A zero sum stands for a symlink.
	var added []checkpoint.Tombstone
	last := func(ctx context.Context) error {
		patterns, err := writeonce.InForce(declared, math.MaxUint64)
		if err != nil {
			return err
		}
		if only, err := t.onlyRehearsedAreBound(ctx, patterns); err != nil {
			return err
		} else if only {
			t.result.Tombstones = t.rehearsal.result.Tombstones
			return nil
		}
		ledger := writeonce.NewLedger(patterns, t.Paths)
		for c, err := range manifest.Diff(ctx, t.nodes, t.before.Root, t.after.Root) {
			if err == nil {
				c.Old, err = t.published(ctx, c)
			}
			if err == nil {
				err = ledger.Add(ctx, t.before, c)
			}
			if err != nil {
				return refuseRewrite(err)
			}
			if isLeaf(c.New) && patterns.Binds(c.Path) {
				added = append(added, checkpoint.Tombstone{Path: checkpoint.HashPath(c.Path), Sum: c.New.Sum})
			}
		}
		mayChange := func(path string) bool { return permits(t.Grant, manifest.Change{Path: path}) }
		if err := ledger.CheckLinks(ctx, t.after, mayChange); err != nil {
			return refuseRewrite(err)
		}
		t.result.Tombstones = ledger.Tombstones(t.Paths.Size(), t.result.Stamp)
		return nil
	}
	// Between two heads a path may have come and gone.
	moved := func(_ context.Context, m move) error {
		for _, file := range added {
			if sum, found := m.paths.TombstoneOf(file.Path); found && sum != file.Sum {
				return &manifest.OverlapError{Path: string(t.Scope)}
			}
		}
		return nil
	}
	return rule{last: last, moved: moved}
}

// symlinksLeadToNoOtherBytes guards the write-once paths whose folder has become a symlink, from what is put behind that later.
// It follows [indexesHold], which finds the symlinks, and so judges a stage when it lands.
func symlinksLeadToNoOtherBytes(t *transaction) rule {
	if t.Stage != "" || len(t.Paths.Immutable()) == 0 {
		return rule{}
	}
	check := func(ctx context.Context, before, after manifest.Tree, paths checkpoint.PathView, r *Result) error {
		return refuseRewrite(writeonce.CheckBehind(ctx, before, after, paths, r.indexes.LinksToChanges()))
	}
	return rule{
		last:  func(ctx context.Context) error { return check(ctx, t.before, t.after, t.Paths, &t.result) },
		moved: func(ctx context.Context, m move) error { return check(ctx, m.to, m.after, m.paths, m.result) },
	}
}

// onlyRehearsedAreBound reports whether a landing's own changes, such as new indexes, are nothing to the patterns.
func (t *transaction) onlyRehearsedAreBound(ctx context.Context, patterns writeonce.Patterns) (bool, error) {
	if t.rehearsal == nil {
		return false, nil
	}
	for c, err := range manifest.Diff(ctx, t.nodes, t.withStaged.Root, t.after.Root) {
		isLink := c.Old.Kind == manifest.Symlink || c.New.Kind == manifest.Symlink
		if err != nil || isLink || c.Old.Kind == manifest.Dir || patterns.Binds(c.Path) {
			return false, err
		}
	}
	return true, nil
}

// published returns what a changed path holds for readers. A file that is only staged may still be replaced.
func (t *transaction) published(ctx context.Context, c manifest.Change) (manifest.Entry, error) {
	if t.Stage == "" {
		return c.Old, nil
	}
	return manifest.Tree{Nodes: t.nodes, Root: t.Published}.Find(ctx, c.Path)
}

// refuseRewrite explains a [writeonce.RewriteError], and passes any other on.
func refuseRewrite(err error) error {
	e, ok := errors.AsType[*writeonce.RewriteError](err)
	if !ok {
		return err
	}
	if e.Through != "" {
		return refuse(fail.ErrUsage, "nothing was published: %q is immutable, and the symlink %q could lead it to other bytes; "+
			"point it straight at a folder that has the same file, or give it or the file another name (slipway immutable lists the patterns)", e.Path, e.Through)
	}
	instead := "other bytes"
	if e.Symlink {
		instead = "a symlink"
	}
	return refuse(fail.ErrUsage, "nothing was published: %q is immutable, so it can't have %s, even after a deletion; "+
		"give the new file another name (slipway immutable lists the patterns)", e.Path, instead)
}
