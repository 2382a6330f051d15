package workcopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/base/pathlist"
	"github.com/harborline/slipway/internal/format/manifest"
)

// A Drift is the changes from the record to a version, but for excluded paths. They are
// what others have done since, or what a recovery has lost. A folder that is made or
// deleted with something in it counts only through that, and one that a checkout has left behind not at all.
type Drift struct {
	*Edits
	// ExcludedOwn says that the record has one of the changed and excluded paths, or has published its deletion.
	// One that an earlier checkout left behind doesn't count.
	ExcludedOwn bool
}

// Drift compares the record with a version.
func (c *Copy) Drift(ctx context.Context, v Version, exclude *pathlist.Rules) (*Drift, error) {
	incoming, err := c.changesTo(ctx, v)
	if err != nil {
		return nil, err
	}
	defer incoming.Close()
	rec, err := readRecord(c.file(recordName))
	if err != nil {
		return nil, err
	}
	defer rec.close()
	drift := &Drift{Edits: c.NewEdits()}
	if err := drift.collect(incoming, Filter(c.Tree, exclude), rec); err != nil {
		drift.Close()
		return nil, err
	}
	return drift, nil
}

func (d *Drift) collect(incoming *Edits, filter *pathlist.Filter, rec record) (err error) {
	settled, err := rec.settledLeftovers()
	if err != nil {
		return err
	}
	dirty := rec.cursor()
	defer func() { err = errors.Join(err, dirty.close()) }()
	all := newQueue(incoming)
	defer all.stop()
	for all.more {
		e := all.take()
		excluded, err := filter.Outermost(e.Path, e.Old.Kind == manifest.Dir || e.New.Kind == manifest.Dir)
		filledFolder := !isLeaf(e.Old) && !isLeaf(e.New) && all.within(e.Path)
		leftover := e.New.Kind == manifest.Absent && settled[e.Path]
		leftoverFolder := leftover && e.Old.Kind == manifest.Dir
		if err != nil {
			return err
		}
		if excluded == "" && !filledFolder && !leftoverFolder {
			if err := d.add(e); err != nil {
				return err
			}
		}
		if excluded != "" && !leftover && !d.ExcludedOwn {
			d.ExcludedOwn = e.Old.Kind != manifest.Absent || dirty.isDirty(e.Path)
		}
	}
	return all.err
}

// changesTo returns all the changes from the record to a version.
func (c *Copy) changesTo(ctx context.Context, v Version) (*Edits, error) {
	top, err := v.Tree().Folder(ctx, c.Prefix)
	if err != nil {
		return nil, err
	}
	rec, err := readRecord(c.file(recordName))
	if err != nil {
		return nil, err
	}
	defer rec.close()
	return c.incoming(ctx, rec, v, top)
}

// Without yields the changes whose paths the other set doesn't change.
func (s *Edits) Without(other *Edits) iter.Seq2[manifest.Change, error] {
	return s.against(other, false)
}

func (s *Edits) against(other *Edits, shared bool) iter.Seq2[manifest.Change, error] {
	return func(yield func(manifest.Change, error) bool) {
		for pair, err := range align(s, other) {
			if err != nil {
				yield(manifest.Change{}, err)
				return
			}
			if pair.left.changes() && pair.right.changes() == shared && !yield(pair.left.Change, nil) {
				return
			}
		}
	}
}

// With yields the changes of both sets. Where they share a path, this set's counts.
func (s *Edits) With(other *Edits, prefix string) iter.Seq2[manifest.Change, error] {
	return func(yield func(manifest.Change, error) bool) {
		for pair, err := range align(s, other) {
			if err != nil {
				yield(manifest.Change{}, err)
				return
			}
			e := cmp.Or(pair.left, pair.right)
			e.Path = manifest.Join(prefix, e.Path)
			if e.changes() && !yield(e.Change, nil) {
				return
			}
		}
	}
}

// Shared yields the changes whose paths the other set changes too.
func (s *Edits) Shared(other *Edits) iter.Seq2[manifest.Change, error] { return s.against(other, true) }

// Within yields the changes at or beneath the paths of another set.
func (s *Edits) Within(paths *Edits) iter.Seq2[manifest.Change, error] {
	return func(yield func(manifest.Change, error) bool) {
		var outer *Edit
		covered := func(e *Edit) bool { return outer != nil && manifest.Within(e.Path, outer.Path) }
		for pair, err := range align(s, paths) {
			if err != nil {
				yield(manifest.Change{}, err)
				return
			}
			if pair.right != nil && !covered(pair.right) {
				outer = pair.right
			}
			if pair.left.changes() && covered(pair.left) && !yield(pair.left.Change, nil) {
				return
			}
		}
	}
}

// Superseded yields the changes whose paths a later set changes to something else.
func (s *Edits) Superseded(later *Edits) iter.Seq2[manifest.Change, error] {
	return s.followedBy(later, func(first, next *Edit) bool { return !first.New.Same(next.New) })
}

// UndoneBy yields the changes whose paths a later set takes back to what they held.
func (s *Edits) UndoneBy(later *Edits) iter.Seq2[manifest.Change, error] {
	return s.followedBy(later, func(first, next *Edit) bool { return first.Old.Same(next.New) })
}

func (s *Edits) followedBy(later *Edits, matches func(first, next *Edit) bool) iter.Seq2[manifest.Change, error] {
	return func(yield func(manifest.Change, error) bool) {
		for pair, err := range align(s, later) {
			if err != nil {
				yield(manifest.Change{}, err)
				return
			}
			if pair.left.changes() && pair.right.changes() && matches(pair.left, pair.right) && !yield(pair.left.Change, nil) {
				return
			}
		}
	}
}

// changes reports whether there is an edit, and one for the origin to take.
func (e *Edit) changes() bool { return e != nil && !e.fingerprintOnly() }

// FirstDifference returns a path that two scans of one tree disagree about, or "".
func FirstDifference(a, b *Edits) (string, error) {
	for pair, err := range align(a, b) {
		left := pair.left
		right := pair.right
		switch {
		case err != nil:
			return "", err
		case left.changes() && (!right.changes() || !left.New.Same(right.New)):
			return left.Path, nil
		case right.changes() && !left.changes():
			return right.Path, nil
		}
	}
	return "", nil
}

// Refuse returns a [fail.ErrConflict] that names the changes that matter, if any do.
func Refuse(changes iter.Seq2[manifest.Change, error], matters func(manifest.Change) bool, advice string, args ...any) error {
	var found conflicts
	for c, err := range changes {
		if err != nil {
			return err
		}
		if matters(c) {
			found.add(c.Path)
		}
	}
	if found.total == 0 {
		return nil
	}
	return fail.As(ErrRefused, "%w", found.err(fmt.Sprintf(advice, args...)))
}

// ErrRefused marks the conflicts that [Refuse] finds, which trying again won't mend.
var ErrRefused = fail.As(fail.ErrConflict, "refused")
