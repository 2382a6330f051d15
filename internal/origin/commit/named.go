package commit

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"slices"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/indexfile"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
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
				lists, t.changesList = append(lists, c.Path), true
			case t.RestoredTree != nil && c.Old.Kind == manifest.File && len(others) < maxIndexes && !indexfile.IsPackage(c.Path):
				others = append(others, c.Path)
			}
			return nil
		},
		last:  func(ctx context.Context) error { return check(ctx, t.before, t.after) },
		moved: func(ctx context.Context, m move) error { return check(ctx, m.to, m.after) },
	}
}

// changesSinceIndexed yields what others have done since the request's indexes were made. A publish answers for its own deletions.
func (t *transaction) changesSinceIndexed(ctx context.Context, head, after manifest.Tree) Changes {
	return func(yield func(manifest.Change, error) bool) {
		since := func(folder string, then object.ID, now manifest.Tree) (more bool) {
			top, err := now.Folder(ctx, folder)
			if err != nil {
				return yield(manifest.Change{}, err)
			}
			for c, err := range manifest.Diff(ctx, t.nodes, then, top) {
				if err == nil && c.Old.Kind == manifest.Symlink {
					var target manifest.Item
					target, err = resolve(ctx, manifest.Tree{Nodes: t.nodes, Root: then}, c.Path)
					c.Old = target.Entry
				}
				if t.Staged != nil && errors.Is(err, errDamaged) { // what a revision saw may have expired
					break
				}
				if c.Path = manifest.Join(folder, c.Path); !yield(c, err) {
					return false
				}
			}
			return true
		}
		if t.RestoredTree != nil {
			since("", *t.RestoredTree, after)
			return
		}
		if source := cmp.Or(t.BaseTree, t.IndexedTree); (source != nil && !since("", *source, head)) || t.Staged == nil {
			return
		}
		compared := map[control.Path]bool{}
		for c, err := range t.Staged.Conditions(ctx) {
			if err != nil {
				yield(manifest.Change{}, err)
				return
			}
			if (c.Kind == indexed || c.Kind == wholeSet) && !compared[c.Scope] && !since(string(c.Folder), c.Seen, head) {
				return
			}
			compared[c.Scope] = true
		}
	}
}

func (t *transaction) checkNamed(ctx context.Context, indexes []string, head, after manifest.Tree) error {
	advice := "make the index again from the head, or add --allow-missing"
	if t.RestoredTree != nil {
		advice = "undo that too with --to, make the index again with --run, or add --allow-missing"
	}
	var lost indexfile.Lost
	var fresh []string
	for c, err := range t.changesSinceIndexed(ctx, head, after) {
		if err != nil {
			return err
		}
		if c.Old.Kind != manifest.File || t.isEmbargoed(c.Path) || t.unnamed[unnamed{c.Path, len(indexes)}] {
			continue
		}
		now, _, err := t.resolveVisible(ctx, after, c.Path)
		if err != nil {
			return err
		}
		if !c.Old.Same(now.Entry) {
			lost.Add(c.Path, now.Kind == manifest.Absent)
			fresh = append(fresh[:min(len(fresh), maxIndexes)], c.Path)
		}
	}
	err := lost.Check(indexes, func(path string) (io.ReadCloser, error) {
		file, err := after.Find(ctx, path)
		if err != nil {
			return nil, err
		}
		return openFile(ctx, t.store.Files(), file), nil
	}, advice)
	if errors.Is(err, fail.ErrConflict) && ctx.Err() == nil {
		return Refusal{err}
	}
	if err := cmp.Or(ctx.Err(), err); err != nil {
		return err
	}
	for _, path := range fresh {
		t.unnamed[unnamed{path, len(indexes)}] = true
	}
	return nil
}

// An unnamed is a lost path that so many of a request's indexes were found not to name.
// It spares others the wait for a second search when the request is judged again.
type unnamed struct {
	path    string
	indexes int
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
