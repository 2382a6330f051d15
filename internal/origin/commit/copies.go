package commit

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"iter"
	"path"
	"slices"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/spill"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
)

// A Sorter sorts more data than fits in memory, like [spill.Sorter].
type Sorter interface {
	Add(key, value []byte) error
	All() iter.Seq2[spill.Pair, error]
}

// An Expansion is a request's copies and moves as ordinary changes, which the rules judge like any others.
type Expansion struct {
	from    manifest.Tree
	sorted  Sorter
	deletes pathSet

	// refusal is kept for the transaction, so that it is decided through the log.
	refusal error
	// copied and moved are the sources that the head must still have.
	copied, moved readSet
	// links are the first of the new symlinks whose originals lead somewhere.
	links []string
}

// maxCopiedLinks bounds the symlinks that are followed for a note.
const maxCopiedLinks = 10_000

// Expand reads the sources of an intent's copies in a tree.
func Expand(ctx context.Context, from manifest.Tree, intent *control.Intent, sorter Sorter) (*Expansion, error) {
	from.Nodes = Retained(from.Nodes)
	x := &Expansion{from: from, sorted: sorter, deletes: newPathSet(intent.Delete)}
	for c, err := range intent.Copies.All() {
		if err != nil {
			return nil, err
		}
		err := x.expand(ctx, c)
		if _, refused := errors.AsType[Refusal](err); refused {
			return &Expansion{refusal: err}, nil
		}
		if err != nil {
			return nil, err
		}
		if c.Move {
			x.moved.add(c.Source, true)
		} else if intent.Copies.Version == 0 {
			x.copied.add(c.Source, true)
		}
	}
	slices.Sort(x.copied.hashes)
	slices.Sort(x.moved.hashes)
	return x, nil
}

func (x *Expansion) expand(ctx context.Context, c control.Copy) error {
	source, err := descend(ctx, x.from, c.Source)
	switch {
	case err != nil:
		return err
	case (source.Path != c.Source || c.Folder) && source.Kind == manifest.Symlink:
		return refuseThroughSymlink(c.Source, source)
	case source.Path != c.Source || source.Kind == manifest.Absent:
		return refuse(fail.ErrNotFound, "nothing was published: there is no %q to copy or move", c.Source)
	case c.Folder && source.Kind != manifest.Dir:
		return refuse(fail.ErrUsage, "nothing was published: %q is not a folder", c.Source)
	}
	c.Dest = destinationOf(c, source.Entry)
	if c.Move {
		if manifest.Within(c.Dest, c.Source) {
			return refuse(fail.ErrUsage, "nothing was published: %q can't be moved into itself", c.Source)
		}
		if err := x.add(manifest.Change{Path: c.Source, Old: source.Entry}); err != nil {
			return err
		}
	}
	return x.copyEntry(ctx, source, c.Dest)
}

func destinationOf(c control.Copy, source manifest.Entry) string {
	if isLeaf(source) && (c.Into || c.Dest == "") {
		return manifest.Join(c.Dest, path.Base(c.Source))
	}
	return c.Dest
}

// copyEntry leaves out whatever the user has named for deletion beneath dest.
func (x *Expansion) copyEntry(ctx context.Context, source manifest.Item, dest string) error {
	if dest != "" {
		if err := manifest.CheckPath(dest); err != nil {
			return refuse(fail.ErrUsage, "nothing was published: %w", err)
		}
		if err := x.add(manifest.Change{Path: dest, New: withoutChildren(source.Entry)}); err != nil {
			return err
		}
	}
	if source.Kind != manifest.Dir {
		return x.noteLink(ctx, source, dest)
	}
	for child, err := range x.from.List(ctx, source.Entry, "") {
		if err != nil {
			return err
		}
		to := manifest.Join(dest, child.Name)
		if x.deletes[to] {
			continue
		}
		if err := x.copyEntry(ctx, manifest.Item{Path: manifest.Join(source.Path, child.Name), Entry: child}, to); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func withoutChildren(e manifest.Entry) manifest.Entry {
	if e.Kind == manifest.Dir {
		return manifest.Entry{Kind: manifest.Dir}
	}
	return e
}

func (x *Expansion) noteLink(ctx context.Context, source manifest.Item, dest string) error {
	if source.Kind != manifest.Symlink || len(x.links) == maxCopiedLinks {
		return ctx.Err()
	}
	target, err := asRead(ctx, x.from, source.Path)
	if target.Kind != manifest.Absent {
		x.links = append(x.links, dest)
	}
	return err
}

// add uses a key that sorts in tree order.
func (x *Expansion) add(c manifest.Change) error {
	return x.sorted.Add([]byte(strings.ReplaceAll(c.Path, "/", "\x00")), manifest.AppendChange(nil, c))
}

// changes yields one change for each path. Two copies may give a path the same entry, and no other.
func (x *Expansion) changes(yield func(manifest.Change, error) bool) {
	if x.refusal != nil {
		return
	}
	var last manifest.Change
	var value bytes.Reader
	decoder := bufio.NewReader(&value)
	for pair, err := range x.sorted.All() {
		var c manifest.Change
		if err == nil {
			value.Reset(pair.Value)
			c, err = manifest.ReadChange(decoder)
		}
		if err == nil && c.Path == last.Path {
			if c.New.Same(last.New) {
				continue
			}
			err = refuse(fail.ErrUsage, "nothing was published: two copies or moves disagree about %q", c.Path)
		}
		if !yield(c, err) || err != nil {
			return
		}
		last = c
	}
}

// Merge adds the changes that the request lists. Each takes the place of a copy's to the same path, but
// a deletion of a copy's own destination comes first in effect. It may be ranged over once.
func (x *Expansion) Merge(listed Changes) Changes {
	return manifest.MergeChanges(x.changes, listed, func(copied, own manifest.Change) manifest.Change {
		if own.Path == "" || (own.DeletesUnseen() && isLeaf(copied.New)) {
			return copied
		}
		own.New.Stamp = 0 // so that only a copy has one; see [transaction.isCopy]
		return own
	})
}
