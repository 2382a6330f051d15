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
	changed bool // or else they only assert it: see [Effect.changes]
}

func (h pathHistory) isUndone() bool { return h.changed && h.sum.Old.Same(h.sum.New) }

// flush makes of an assertion what its publish would be if it came now. So it replaces nothing without
// a conflict, and puts a deleted path back only if its publisher took that for new.
func (h pathHistory) flush(yield func(manifest.Change, error) bool) (more bool) {
	if h.sum.Path == "" || h.isUndone() {
		return true
	}
	if !h.changed && h.sum.Old.Stamp == 0 {
		h.sum.Old = manifest.Entry{}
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
	// Asked is nil for a request that asserts nothing.
	Asked func(context.Context) commit.Changes
	// Base is the tree of the request's base, or nil.
	Base *object.ID
}

// changes yields those that a revision must hold: the difference that its request made, and then the request's assertions.
//
// An assertion is a change from an entry to itself, at a path that the request named, and that the head or the stage had that way already.
// Its publisher is told that the path is saved, though a version may yet change it, or the revision that it rests on be dropped.
// Its Old has a stamp only if the publisher knew the path to exist: see [pathHistory.flush].
//
// Unless withAll is set, it leaves out the assertions whose entries are in the difference too.
func (e Effect) changes(ctx context.Context, nodes manifest.Loader, withAll bool) commit.Changes {
	return func(yield func(manifest.Change, error) bool) {
		for c, err := range manifest.Diff(ctx, nodes, e.Before, e.After) {
			if !yield(c, err) {
				return
			}
		}
		if e.Asked == nil {
			return
		}
		for asked, err := range withoutFilledFolders(e.Asked(ctx)) {
			var assertion manifest.Change
			if err == nil {
				assertion, err = e.assertion(ctx, nodes, asked, withAll)
			}
			if (assertion.Path != "" || err != nil) && !yield(assertion, err) {
				return
			}
		}
	}
}

// assertion returns the zero change if the request needs none for the path.
func (e Effect) assertion(ctx context.Context, nodes manifest.Loader, asked manifest.Change, withAll bool) (none manifest.Change, err error) {
	find := func(tree object.ID) (entry manifest.Entry) {
		if err == nil {
			entry, err = manifest.Tree{Nodes: nodes, Root: tree}.Find(ctx, asked.Path)
		}
		return entry
	}
	published, before, after := find(e.Head.Tree), find(e.Before), find(e.After)
	restsOnStage := !published.Same(before) && !published.Same(after)
	takesOut := after.Kind == manifest.Absent && before.Kind != manifest.Absent // of the stage, which then says nothing of the path
	restsOnHead := published.Same(after) && after.Same(asked.New) && !takesOut
	if !restsOnStage && !restsOnHead || !withAll && !before.Same(after) {
		return none, err
	}
	seen := asked.Old
	if e.Base != nil {
		seen = find(*e.Base)
	}
	assertion := manifest.Change{Path: asked.Path, Old: after, New: after}
	if seen.Kind == manifest.Absent {
		assertion.Old.Stamp = 0
	}
	return assertion, err
}

// withoutFilledFolders leaves out the folders that have changes beneath them, which speak for them.
func withoutFilledFolders(changes commit.Changes) commit.Changes {
	return func(yield func(manifest.Change, error) bool) {
		var folder manifest.Change
		for c, err := range changes {
			if folder.Path != "" && !manifest.Within(c.Path, folder.Path) && !yield(folder, nil) {
				return
			}
			folder = manifest.Change{}
			if err == nil && c.New.Kind == manifest.Dir {
				folder = c
			} else if !yield(c, err) {
				return
			}
		}
		if folder.Path != "" {
			yield(folder, nil)
		}
	}
}
