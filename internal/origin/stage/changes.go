package stage

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"iter"
	"strings"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/object"
	"github.com/harborline/slipway/internal/origin/commit"
	"github.com/harborline/slipway/internal/origin/state"
	"github.com/harborline/slipway/internal/spill"
)

// Changes yields what a stage's revisions come to, in tree order: for each path, what it held
// before the first that changed it, and what it holds after the last. Memory is bounded.
func (o Objects) Changes(ctx context.Context, stage state.Stage) commit.Changes {
	return func(yield func(manifest.Change, error) bool) {
		sorter := spill.New(o.Scratch)
		defer sorter.Close()
		for _, r := range stage.Revisions {
			if err := o.sortRevision(ctx, stage.Tree, r.Number, sorter); err != nil {
				yield(manifest.Change{}, err)
				return
			}
		}

		var path pathHistory
		in := bufio.NewReader(nil)
		for pair, err := range sorter.All() {
			var c manifest.Change
			if err == nil {
				in.Reset(bytes.NewReader(pair.Value))
				c, err = manifest.ReadChange(in)
			}
			if err != nil {
				yield(manifest.Change{}, err)
				return
			}
			if c.Path != path.sum.Path || path.isUndone() {
				if !path.flush(yield) {
					return
				}
				path = pathHistory{sum: c}
			}
			path.sum.New = c.New
			path.changed = path.changed || !c.Old.Same(c.New)
		}
		path.flush(yield)
	}
}

// A pathHistory adds up what some revisions say of one path.
type pathHistory struct {
	sum     manifest.Change
	changed bool // or else they only claim it: see [Effect.changes]
}

func (h pathHistory) isUndone() bool { return h.changed && h.sum.Old.Same(h.sum.New) }

func (h pathHistory) flush(yield func(manifest.Change, error) bool) (more bool) {
	if h.sum.Path == "" || h.isUndone() {
		return true
	}
	if !h.changed {
		h.sum.Old = manifest.Entry{} // so it replaces nothing without a conflict
	}
	return yield(h.sum, nil)
}

func (o Objects) sortRevision(ctx context.Context, tree object.ID, number uint64, into *spill.Sorter) error {
	file, err := manifest.Tree{Nodes: o.nodes(), Root: tree}.Lookup(ctx, changesDir+"/"+nameOf(number))
	if err != nil {
		return err
	}
	next, stop := iter.Pull2(manifest.Chunks(ctx, o.nodes(), file, 0))
	defer stop()
	var encoded []byte
	for c, err := range control.Stream(bufio.NewReader(&fileReader{ctx: ctx, objects: o.Store, next: next}), manifest.ReadChange) {
		if err != nil {
			return err
		}
		encoded = manifest.AppendChange(encoded[:0], c)
		inTreeOrder := strings.ReplaceAll(c.Path, "/", "\x00")
		if err := into.Add([]byte(inTreeOrder), encoded); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// A fileReader reads a stored file's chunks in turn.
type fileReader struct {
	ctx     context.Context
	objects object.Getter
	next    func() (manifest.Chunk, error, bool)
	unread  []byte
}

func (r *fileReader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 {
		chunk, err, more := r.next()
		if !more {
			return 0, io.EOF
		}
		if err != nil {
			return 0, err
		}
		if r.unread, err = manifest.ReadChunk(r.ctx, r.objects, chunk); err != nil {
			return 0, commit.Damaged(err)
		}
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// An Effect is what one request has done to a preview.
type Effect struct {
	Head          commit.Head
	Before, After object.ID
	Asked         func(context.Context) commit.Changes
	// HasBase is set if the request has one. What it names just as its base has it is then no wish of its own.
	HasBase bool
}

// changes yields those that a revision must hold: the difference that its request made, and then the request's
// claims. A claim is a change from an entry to itself, at a path that the request named, and that the stage had already
// changed. Its publisher is told that the entry is saved, and the revision that it rests on may yet be dropped.
// A request with no base also claims the files and symlinks that the head has already, since a version may yet remove those.
//
// Unless withAll is set, it leaves out the claims whose entries are in the difference too.
func (e Effect) changes(ctx context.Context, nodes manifest.Loader, withAll bool) commit.Changes {
	return func(yield func(manifest.Change, error) bool) {
		for c, err := range manifest.Diff(ctx, nodes, e.Before, e.After) {
			if !yield(c, err) {
				return
			}
		}
		if e.Before == e.Head.Tree && e.HasBase {
			return
		}
		for c, err := range e.Asked(ctx) {
			find := func(tree object.ID) (entry manifest.Entry) {
				if err == nil {
					entry, err = manifest.Tree{Nodes: nodes, Root: tree}.Find(ctx, c.Path)
				}
				return entry
			}
			published, before, after := find(e.Head.Tree), find(e.Before), find(e.After)
			restsOnStage := !published.Same(before) && !published.Same(after)
			restsOnHead := !e.HasBase && published.Same(after) && (after.Kind == manifest.File || after.Kind == manifest.Symlink)
			claimed := (restsOnStage || restsOnHead) && (withAll || before.Same(after))
			if (claimed || err != nil) && !yield(manifest.Change{Path: c.Path, Old: after, New: after}, err) {
				return
			}
		}
	}
}
