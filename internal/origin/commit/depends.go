package commit

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// Conflicts guard the paths that a request writes. These rules guard the paths that its publisher read.

// scopeAsExpected refuses a request whose scope has changed at all since its publisher looked, but for excluded paths.
func scopeAsExpected(t *transaction) rule {
	if t.Expect == nil {
		return rule{}
	}
	onMove := func(ctx context.Context, m move) error { return m.overlaps(ctx, t.inScope(t.isUnexpected)) }
	return rule{moved: onMove, first: func(ctx context.Context) error {
		scope := string(t.Scope)
		if t.Stage != "" && t.intent.Listed != nil && !t.intent.ListedOnStage.IsZero() {
			return t.checkListedOnStage(ctx, string(*t.intent.Listed))
		}
		folder, folderErr := t.before.Folder(ctx, scope)
		staged, stagedErr := t.withStaged.Folder(ctx, scope)
		if err := errors.Join(folderErr, stagedErr); err != nil {
			return err
		}
		path, err := t.firstUnexpected(ctx, t.diffIn(ctx, scope, *t.Expect, folder), t.Stage != "")
		if errors.Is(err, errDamaged) { // the expected folder may have expired
			path = "/" + scope
		} else if err != nil {
			return err
		}
		if path != "" {
			return t.blame(ctx, path)
		}
		if staged == folder {
			return nil
		}
		if path, err = t.firstUnexpected(ctx, t.diffIn(ctx, scope, folder, staged), true); path != "" {
			return refuse(fail.ErrConflict, "conflict: nothing was published, because the stage changes %q, and the source was checked without that; land the stage by itself first", path)
		}
		return err
	}}
}

// checkListedOnStage is for a publisher that has looked at the stage too. Both that and the head must have the names that it saw.
func (t *transaction) checkListedOnStage(ctx context.Context, listed string) error {
	head := manifest.Tree{Nodes: t.nodes, Root: t.Published}
	scope, scopeErr := head.Folder(ctx, string(t.Scope))
	published, publishedErr := head.Folder(ctx, listed)
	staged, stagedErr := t.before.Folder(ctx, listed)
	if err := errors.Join(scopeErr, publishedErr, stagedErr); err != nil {
		return err
	}
	path, err := t.firstUnexpected(ctx, t.diffIn(ctx, string(t.Scope), *t.Expect, scope), false)
	if path != "" || errors.Is(err, errDamaged) { // the expected folder may have expired
		return refuse(control.ErrHeadMoved, "another publish has changed %q meanwhile", cmp.Or(path, "/"+listed))
	}
	if err != nil {
		return err
	}
	names, err := control.NamesDigest(manifest.Diff(ctx, t.nodes, published, staged))
	if err == nil && names != t.intent.ListedOnStage {
		return refuse(control.ErrHeadMoved, "another addition to the stage has changed %q meanwhile", "/"+listed)
	}
	return err
}

// blame refuses a request for an unexpected path. Only one that a version has changed is worth another try.
func (t *transaction) blame(ctx context.Context, path string) error {
	if t.Stage != "" && !strings.HasPrefix(path, "/") {
		staged, stagedErr := t.before.Find(ctx, path)
		published, publishedErr := manifest.Tree{Nodes: t.nodes, Root: t.Published}.Find(ctx, path)
		if err := errors.Join(stagedErr, publishedErr); err != nil {
			return err
		}
		if !staged.Same(published) {
			return refuse(fail.ErrConflict, "conflict: nothing was staged, because the stage changes %q, and the source was checked without that; "+
				"take it out with slipway stage remove, or make the stage equal to the source with --sync --base N", path)
		}
	}
	return refuse(control.ErrHeadMoved, "another publish has changed %q meanwhile", path)
}

// diffIn is [manifest.Diff] for two nodes of one folder.
func (t *transaction) diffIn(ctx context.Context, folder string, from, to object.ID) Changes {
	return func(yield func(manifest.Change, error) bool) {
		for c, err := range manifest.Diff(ctx, t.nodes, from, to) {
			c.Path = manifest.Join(folder, c.Path)
			if !yield(c, err) {
				return
			}
		}
	}
}

// firstUnexpected returns the path of the first change that matters, or "". If some are a stage's, it leaves out the paths
// that the request names too, as they may be its own earlier revision's. If they hold anything else, that is a conflict.
func (t *transaction) firstUnexpected(ctx context.Context, changes Changes, staged bool) (string, error) {
	if staged {
		changes = manifest.ChangesWithout(changes, t.Changes(ctx))
	}
	for c, err := range changes {
		if err != nil {
			return "", err
		}
		matters, err := t.isUnexpected(ctx, c)
		if err != nil {
			return "", err
		}
		if matters {
			return c.Path, nil
		}
	}
	return "", nil
}

func (t *transaction) isUnexpected(ctx context.Context, c manifest.Change) (bool, error) {
	if folder := t.intent.Listed; folder != nil && (!manifest.Within(c.Path, string(*folder)) || !comesOrGoes(c)) {
		return false, nil
	}
	return t.mattersToSource(ctx, c)
}

// mattersToSource reports whether someone else's change is to a path that the source speaks for.
// A folder that comes or goes with something in it counts only through that.
func (t *transaction) mattersToSource(ctx context.Context, c manifest.Change) (bool, error) {
	if !isLeaf(c.Old) && !isLeaf(c.New) && c.Old.Count+c.New.Count > 0 {
		return false, nil
	}
	isDir := c.Old.Kind == manifest.Dir || c.New.Kind == manifest.Dir
	excluded, err := t.exclusions.bySource(ctx, c.Path, isDir)
	return excluded == "", err
}

// dependenciesIntact makes it a conflict if something that the request depends on has changed
// or gone since the base. Additions are none.
func dependenciesIntact(t *transaction) rule {
	if t.BaseTree == nil {
		return rule{}
	}
	d := t.newDependencies(manifest.Tree{Nodes: t.nodes, Root: *t.BaseTree}, t.before)
	return rule{
		first: d.check,
		last:  func(ctx context.Context) error { return d.refuseMistyped(ctx, t.after) },
		moved: func(ctx context.Context, m move) error {
			if err := t.newDependencies(m.from, m.to).check(ctx); err != nil {
				return err
			}
			return d.refuseMistyped(ctx, m.after)
		},
	}
}

func (t *transaction) newDependencies(base, head manifest.Tree) *dependencies {
	return &dependencies{transaction: t, base: base, head: head, compared: map[[2]object.ID]bool{}}
}

type dependencies struct {
	*transaction
	base, head manifest.Tree
	compared   map[[2]object.ID]bool // pairs of folders, so that naming one many times costs no more
	conflicts  manifest.ConflictError
	absent     []string // from the base
}

func (d *dependencies) check(ctx context.Context) error {
	for _, path := range d.intent.Depends {
		if err := d.compare(ctx, string(path), func(context.Context, manifest.Change) (bool, error) { return true, nil }); err != nil {
			return err
		}
	}
	if d.Intact {
		absent := d.absent // the scope may be new
		if err := d.compare(ctx, string(d.Scope), d.mattersToSource); err != nil {
			return err
		}
		d.absent = absent
	}
	if d.conflicts.Total > 0 {
		return &d.conflicts
	}
	return nil
}

// compare looks at what a reader finds at a path, through any symlinks, in the base and in the head.
func (d *dependencies) compare(ctx context.Context, path string, matters changeTest) error {
	then, err := resolve(ctx, d.base, path)
	if err != nil {
		return err
	}
	if then.Kind == manifest.Absent {
		d.absent = append(d.absent, path)
		return nil
	}
	now, err := resolve(ctx, d.head, path)
	if err != nil {
		return err
	}
	if !then.Same(now.Entry) {
		d.conflicts.Add(path)
		return nil
	}
	pair := [2]object.ID{then.Tree, now.Tree}
	if then.Kind != manifest.Dir || d.compared[pair] {
		return nil
	}
	d.compared[pair] = true
	for c, err := range manifest.Diff(ctx, d.nodes, then.Tree, now.Tree) {
		if err != nil {
			return err
		}
		if c.Old.Kind == manifest.Absent {
			continue
		}
		c.Path = manifest.Join(path, c.Path)
		conflict, err := matters(ctx, c)
		if err != nil {
			return err
		}
		if conflict {
			d.conflicts.Add(c.Path)
		}
	}
	return nil
}

// refuseMistyped refuses a dependency that guards nothing, unless this is the job that first fills it.
func (d *dependencies) refuseMistyped(ctx context.Context, after manifest.Tree) error {
	for _, path := range d.absent {
		now, err := resolve(ctx, after, path)
		if err != nil {
			return err
		}
		if now.Kind == manifest.Absent {
			return refuse(fail.ErrNotFound, "nothing was published: it depends on %q, which version %d lacks; "+
				`--depends is relative to the prefix, unless it starts with "/"`, path, d.Base)
		}
	}
	return nil
}
