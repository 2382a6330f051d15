package commit

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"maps"
	"math"
	"slices"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/distro/indexfile"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/format/object"
	"github.com/harborline/slipway/internal/protocol/control"
)

// maxIndexes bounds the lists, and the other files, that are searched for one request.
const maxIndexes = 10_000

// namedFilesStay refuses an index that names a file which has gone or changed since the index was made: since the base,
// the staging, or the version that a revert restores. A publisher can give --depends for an index of an unknown kind, but a revert
// can't, so any file that it replaces counts as one. No index is read unless something has gone.
func namedFilesStay(t *transaction) rule {
	if t.AllowMissing {
		return rule{}
	}
	var lists, others []string
	t.lists = nil
	check := func(ctx context.Context, head, after manifest.Tree) error {
		if len(lists)+len(others) == 0 {
			return nil
		}
		return t.checkNamed(ctx, slices.Concat(lists, others), head, after)
	}
	return rule{
		changed: func(_ context.Context, c manifest.Change) error {
			switch {
			case c.New.Kind != manifest.File:
			case indexfile.IsList(c.Path) && len(lists) < maxIndexes:
				lists, t.lists = append(lists, c.Path), append(t.lists, control.Path(c.Path))
			case t.RestoredTree != nil && c.Old.Kind == manifest.File && len(others) < maxIndexes && !indexfile.IsPackage(c.Path):
				others = append(others, c.Path)
			}
			return nil
		},
		last:  func(ctx context.Context) error { return check(ctx, t.before, t.after) },
		moved: func(ctx context.Context, m move) error { return check(ctx, m.to, m.after) },
	}
}

// checkNamed compares indexes with what others have done since those were made. A publish answers for its own deletions.
func (t *transaction) checkNamed(ctx context.Context, indexes []string, head, after manifest.Tree) error {
	if t.RestoredTree != nil {
		return t.refuseLost(ctx, 0, indexes, t.changesBetween(ctx, *t.RestoredTree, after.Root), after)
	}
	if source := cmp.Or(t.BaseTree, t.IndexedTree); source != nil {
		if err := t.refuseLost(ctx, 0, indexes, t.changesBetween(ctx, *source, head.Root), after); err != nil {
			return err
		}
	}
	if t.Expansion != nil && head.Root == t.before.Root {
		if err := ifSearchable(t.refuseLost(ctx, 0, indexes, t.changesBetween(ctx, t.Expansion.from.Root, head.Root), after)); err != nil {
			return err
		}
	}
	if t.Staged == nil {
		return nil
	}
	_, own, err := t.splitLists(ctx, indexes)
	if err != nil {
		return err
	}
	if head.Root == t.before.Root {
		if err := t.refuseDeletedByStage(ctx, own); err != nil {
			return err
		}
	}
	current, err := t.withoutSuperseded(ctx, indexes, own)
	if err != nil {
		return err
	}
	return t.checkStagedLists(ctx, current, head, after)
}

// withoutSuperseded leaves out each list for dnf whose folder has one that was staged later, or is the request's own.
// Of those that one revision names, the last to have changed counts.
func (t *transaction) withoutSuperseded(ctx context.Context, lists, own []string) ([]string, error) {
	changedBy := map[control.Path]uint64{}
	for c, err := range t.Staged.Conditions(ctx) {
		if err != nil {
			return nil, err
		}
		for _, path := range c.Lists {
			changedBy[path] = max(changedBy[path], c.Revision)
		}
	}
	ranks, newest := map[string][]uint64{}, map[string][]uint64{}
	for _, path := range lists {
		if !indexfile.IsPrimary(path) {
			continue
		}
		last, _, err := t.Staged.Naming(ctx, path)
		if err != nil {
			return nil, err
		}
		if slices.Contains(own, path) {
			last = math.MaxUint64
		}
		ranks[path] = []uint64{last, changedBy[control.Path(path)]}
		if dir := manifest.Parent(path); slices.Compare(ranks[path], newest[dir]) > 0 {
			newest[dir] = ranks[path]
		}
	}
	return slices.DeleteFunc(slices.Clone(lists), func(path string) bool {
		return indexfile.IsPrimary(path) && slices.Compare(ranks[path], newest[manifest.Parent(path)]) < 0
	}), nil
}

func (t *transaction) refuseDeletedByStage(ctx context.Context, lists []string) error {
	if len(lists) == 0 {
		return nil
	}
	return ifSearchable(t.refuseLost(ctx, 0, lists, func(yield func(manifest.Change, error) bool) {
		for c, err := range manifest.Diff(ctx, t.nodes, t.before.Root, t.withStaged.Root) {
			if (err != nil || c.New.Kind == manifest.Absent) && !yield(c, err) {
				return
			}
		}
	}, t.after))
}

// ifSearchable lets a list pass that can't be searched. It is for losses of which most lists have been told.
func ifSearchable(err error) error {
	if errors.Is(err, indexfile.ErrUnsearchable) {
		return nil
	}
	return err
}

// splitLists tells those that land as they were staged from the request's own.
func (t *transaction) splitLists(ctx context.Context, lists []string) (staged, own []string, _ error) {
	for _, path := range lists {
		before, beforeErr := t.withStaged.Find(ctx, path)
		after, afterErr := t.after.Find(ctx, path)
		switch err := errors.Join(beforeErr, afterErr); {
		case err != nil:
			return nil, nil, err
		case before.Same(after):
			staged = append(staged, path)
		default:
			own = append(own, path)
		}
	}
	return staged, own, nil
}

// checkStagedLists judges each list by the last revision that changed it.
func (t *transaction) checkStagedLists(ctx context.Context, indexes []string, head, after manifest.Tree) error {
	unchecked := map[string]bool{}
	for _, path := range indexes {
		unchecked[path] = true
	}
	hasLists := map[uint64]bool{}
	for c, err := range t.Staged.Conditions(ctx) {
		if err != nil {
			return err
		}
		hasLists[c.Revision] = len(c.Lists) > 0
		var lists []string
		for _, path := range c.Lists {
			if unchecked[string(path)] {
				delete(unchecked, string(path))
				lists = append(lists, string(path))
			}
		}
		if len(lists) == 0 {
			continue
		}
		if err := t.checkRevisionsLists(ctx, c, lists, head, after); err != nil {
			return err
		}
		if err := t.checkLaterRevisions(ctx, c.Revision, lists, hasLists, after); err != nil {
			return err
		}
	}
	if !t.Staged.DroppedSince(0) {
		return nil
	}
	var repeated []string // by revisions that found them in one that has been dropped
	for _, path := range slices.Sorted(maps.Keys(unchecked)) {
		_, held, err := t.Staged.Naming(ctx, path)
		if err != nil {
			return err
		}
		if held {
			repeated = append(repeated, path)
		}
	}
	return t.checkRevisionsLists(ctx, Condition{Head: head.Root}, repeated, head, after)
}

// checkRevisionsLists looks each package up if nothing tells what has gone: after a drop, or once the revision's version has expired.
func (t *transaction) checkRevisionsLists(ctx context.Context, c Condition, lists []string, head, after manifest.Tree) error {
	key := lookup{c.Revision, len(lists)}
	on, lookedUp := t.lookedUp[key]
	if lookedUp {
		c.Head, c.EarlierEnded = on, false
	}
	err := t.refuseLost(ctx, c.Revision, lists, t.changesSinceStaged(ctx, c, head), after)
	expired, dropped := errors.Is(err, errDamaged), t.Staged.DroppedSince(c.Revision)
	if !expired && (err != nil || lookedUp || !dropped) {
		return err
	}
	err = indexfile.Lookup{Open: t.opener(ctx, after), Sum: func(path string) (string, error) {
		found, _, err := t.resolveVisible(ctx, after, path)
		if found.Kind != manifest.File {
			return "", err
		}
		return found.Sum.String(), err
	}}.Check(lists, "stage the package or a new index, or add --allow-missing")
	if err := asRefusal(ctx, err); err != nil {
		return err
	}
	t.lookedUp[key] = head.Root
	return nil
}

// checkLaterRevisions compares a revision's lists with what later ones have done to packages.
// Where they can't be searched, one that changes a list too answers for itself. So does the landing for a list that it replaces.
func (t *transaction) checkLaterRevisions(ctx context.Context, revision uint64, lists []string, hasLists map[uint64]bool, after manifest.Tree) error {
	if after.Root != t.after.Root { // the head has moved, which changes no revision
		return nil
	}
	landing, _, err := t.splitLists(ctx, lists)
	if err != nil {
		return err
	}
	err = t.refuseLost(ctx, revision, landing, t.replacedAfter(ctx, revision, nil), after)
	if errors.Is(err, indexfile.ErrUnsearchable) {
		return t.refuseLost(ctx, revision, landing, t.replacedAfter(ctx, revision, hasLists), after)
	}
	return err
}

// replacedAfter yields, as Old, the packages that later revisions have replaced or deleted, but for some of those revisions.
func (t *transaction) replacedAfter(ctx context.Context, revision uint64, except map[uint64]bool) Changes {
	return func(yield func(manifest.Change, error) bool) {
		seen := map[string]bool{} // a path's first change has what the revision knew
		for _, later := range t.Staged.Revisions() {
			if later <= revision || except[later] {
				continue
			}
			for c, err := range t.Staged.ReplacedPackages(ctx, later) {
				if (err != nil || !seen[c.Path]) && !yield(c, err) {
					return
				}
				seen[c.Path] = true
			}
		}
	}
}

// A lookup is of so many of a revision's lists.
type lookup struct {
	revision uint64
	lists    int
}

// changesSinceStaged yields, as Old, what a revision saw in the head or the stage that may have gone. They are in no order.
func (t *transaction) changesSinceStaged(ctx context.Context, c Condition, head manifest.Tree) Changes {
	return func(yield func(manifest.Change, error) bool) {
		staged := map[string]bool{} // these hid the head's
		if c.EarlierEnded {
			for change, err := range t.Staged.Packages(ctx, c.Revision) {
				staged[change.Path] = true
				if !yield(change, err) {
					return
				}
			}
		}
		for change, err := range t.changesBetween(ctx, c.Head, head.Root) {
			if (err != nil || !staged[change.Path]) && !yield(change, err) {
				return
			}
		}
	}
}

// changesBetween yields the difference of two trees, with each old symlink's target in its place.
func (t *transaction) changesBetween(ctx context.Context, then, now object.ID) Changes {
	return func(yield func(manifest.Change, error) bool) {
		for c, err := range manifest.Diff(ctx, t.nodes, then, now) {
			if err == nil && c.Old.Kind == manifest.Symlink {
				var target manifest.Item
				target, err = resolve(ctx, manifest.Tree{Nodes: t.nodes, Root: then}, c.Path)
				c.Old = target.Entry
			}
			if !yield(c, err) {
				return
			}
		}
	}
}

// refuseLost searches indexes, which are a revision's unless that is 0, for the changes' old files that the result lacks.
func (t *transaction) refuseLost(ctx context.Context, revision uint64, indexes []string, changes Changes, after manifest.Tree) error {
	advice := "make the index again from the head, or add --allow-missing"
	if t.RestoredTree != nil {
		advice = "undo that too with --to, make the index again with --run, or add --allow-missing"
	}
	var unread error
	lost := indexfile.Lost{Follow: func(path string) string {
		end, err := t.endOf(ctx, after, path)
		unread = cmp.Or(unread, err)
		return end
	}}
	lost.Exists = func(path string) bool {
		found, _, err := t.resolveVisible(ctx, after, path)
		unread = cmp.Or(unread, err)
		return found.Kind == manifest.File
	}
	var fresh []unnamed
	for c, err := range changes {
		if err != nil {
			return err
		}
		if !isLeaf(c.Old) || t.isEmbargoed(c.Path) {
			continue
		}
		now, _, err := t.resolveVisible(ctx, after, c.Path)
		if err != nil {
			return err
		}
		key := unnamed{c.Path, now.Sum, revision, len(indexes)}
		isLost := now.Kind == manifest.Absent || c.Old.Kind == manifest.File && !c.Old.Same(now.Entry)
		if !isLost || t.unnamed[key] {
			continue
		}
		if now.Kind == manifest.File {
			lost.Replace(c.Path, c.Old.Sum.String(), now.Sum.String())
		} else {
			lost.Add(c.Path, now.Kind == manifest.Absent)
		}
		fresh = append(fresh[:min(len(fresh), maxIndexes)], key)
	}
	if err := asRefusal(ctx, lost.Check(indexes, t.opener(ctx, after), advice)); err != nil || unread != nil {
		return cmp.Or(err, unread)
	}
	for _, key := range fresh {
		t.unnamed[key] = true
	}
	return nil
}

// endOf returns the last real path that a path leads to, whether or not anything is there. It stops at an embargoed one.
func (t *transaction) endOf(ctx context.Context, tree manifest.Tree, path string) (end string, _ error) {
	_, err := resolveAvoiding(ctx, tree, path, func(step string) bool {
		end = step
		return t.isEmbargoed(step)
	})
	return end, err
}

// asRefusal takes a search's error. One that was cancelled proves nothing.
func asRefusal(ctx context.Context, err error) error {
	if errors.Is(err, fail.ErrConflict) && ctx.Err() == nil {
		return Refusal{err}
	}
	return cmp.Or(ctx.Err(), err)
}

func (t *transaction) opener(ctx context.Context, tree manifest.Tree) func(string) (io.ReadCloser, error) {
	return func(path string) (io.ReadCloser, error) {
		file, err := tree.Find(ctx, path)
		if err != nil {
			return nil, err
		}
		return openFile(ctx, t.store.Files(), file), nil
	}
}

// An unnamed is a lost path that so many of a request's indexes were found not to name.
// It spares others the wait for a second search when the request is judged again.
type unnamed struct {
	path     string
	now      object.ID
	revision uint64
	indexes  int
}

type fileReader struct {
	next func() ([]byte, error)
	stop func()
	rest []byte
}

func openFile(ctx context.Context, files Files, file manifest.Entry) io.ReadCloser {
	next, stop := iter.Pull2(manifest.Chunks(ctx, files, file, 0))
	return &fileReader{stop: stop, next: func() ([]byte, error) {
		chunk, err, more := next()
		if err != nil || !more {
			return nil, cmp.Or(err, io.EOF)
		}
		return manifest.ReadChunk(ctx, files, chunk)
	}}
}

func (r *fileReader) Read(p []byte) (n int, err error) {
	if len(r.rest) == 0 {
		r.rest, err = r.next()
	}
	n = copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, err
}

func (r *fileReader) Close() error {
	r.stop()
	return nil
}
