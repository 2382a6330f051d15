package stage

import (
	"bufio"
	"bytes"
	"cmp"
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
			if c.Path != path.sum.Path {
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
	changed bool // or else they only repeat a change that has since landed or been dropped
}

func (h pathHistory) flush(yield func(manifest.Change, error) bool) (more bool) {
	if h.sum.Path == "" || (h.changed && h.sum.Old.Same(h.sum.New)) {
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

// Effect yields the changes that a revision must hold, given those that its request asked for, the head, and the
// head with the stage's changes before and after the request.
//
// That is their difference, and also whatever the request asked for that only the stage already had. Its
// publisher is told that this is saved, and the revision that has it may yet be dropped or taken down.
func (o Objects) Effect(ctx context.Context, asked func(context.Context) commit.Changes, head, before, after object.ID) commit.Changes {
	difference := manifest.Diff(ctx, o.nodes(), before, after)
	if head == before {
		return difference
	}
	return func(yield func(manifest.Change, error) bool) {
		next, stop := iter.Pull2(o.repeated(ctx, asked(ctx), head, after))
		defer stop()
		again, failure, more := next()
		for c, err := range difference {
			for ; more && failure == nil && manifest.ComparePaths(again.Path, c.Path) <= 0; again, failure, more = next() {
				if again.Path != c.Path && !yield(again, nil) {
					return
				}
			}
			if !yield(c, cmp.Or(err, failure)) {
				return
			}
		}
		for more && yield(again, failure) {
			again, failure, more = next()
		}
	}
}

// repeated yields a change from the staged entry to itself, for each path that was asked for and at which the head differs.
func (o Objects) repeated(ctx context.Context, asked commit.Changes, head, staged object.ID) commit.Changes {
	return func(yield func(manifest.Change, error) bool) {
		for c, err := range asked {
			var published, entry manifest.Entry
			if err == nil {
				published, err = manifest.Tree{Nodes: o.nodes(), Root: head}.Find(ctx, c.Path)
			}
			if err == nil {
				entry, err = manifest.Tree{Nodes: o.nodes(), Root: staged}.Find(ctx, c.Path)
			}
			if err == nil && published.Same(entry) {
				continue
			}
			if !yield(manifest.Change{Path: c.Path, Old: entry, New: entry}, err) {
				return
			}
		}
	}
}
