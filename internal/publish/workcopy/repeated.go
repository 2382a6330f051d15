package workcopy

import (
	"cmp"
	"context"
	"errors"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
)

// Repeated enters in the record those of the saved request's edits that another request has made,
// in a version. If that can't be read now, [Copy.Resume] tries again.
func (c *Copy) Repeated(ctx context.Context, edits *Edits, version uint64) error {
	c.stopDraft()
	c.work.Repeats = version
	if err := durable.WriteJSON(c.file(pendingName), c.work); err != nil {
		return errors.Join(err, c.recordUnknown(edits))
	}
	return c.recordRepeated(ctx, edits)
}

// resumeRepeated is the last try, since a copy may be used where no version can ever be read.
func (c *Copy) resumeRepeated(ctx context.Context, edits *Edits) error {
	err := c.recordRepeated(ctx, edits)
	if err != nil && ctx.Err() == nil && c.work.Stage == publishing {
		return c.recordUnknown(edits)
	}
	return err
}

// recordRepeated goes by the head if the version has expired. Any other edit may then have been made and undone since.
func (c *Copy) recordRepeated(ctx context.Context, edits *Edits) error {
	v, err := c.options.Reader.At(ctx, c.work.Repeats)
	expired := errors.Is(err, fail.ErrExpired)
	if expired {
		v, err = c.options.Reader.PinOrigin(ctx)
	}
	if err != nil {
		return err
	}
	defer v.Close()
	held, err := c.changesTo(ctx, v)
	if err != nil {
		return err
	}
	defer held.Close()
	made := c.NewEdits()
	defer made.Close()
	for pair, err := range align(edits, held) {
		switch {
		case err != nil || pair.left == nil:
		case pair.right != nil && pair.left.New.Same(pair.right.New):
			err = made.add(*pair.left)
		case expired:
			err = made.add(pair.left.unknown())
		}
		if err != nil {
			return err
		}
	}
	if !expired && made.Changed() {
		if err := c.noteGoingBack(ctx, made); err != nil {
			return err
		}
	}
	return c.recordEdits(made, pending{})
}

// noteGoingBack makes the copy stale if it has repeated a version that it was past, whose changes the head no longer has.
// An old job that runs again and a rollback look alike, so the next publish must not guess.
func (c *Copy) noteGoingBack(ctx context.Context, made *Edits) error {
	if l, err := readLabel(c.dir); err != nil || l.Seen < c.work.Repeats {
		return err
	}
	head, err := c.options.Reader.PinOrigin(ctx)
	if err != nil {
		return err
	}
	defer head.Close()
	held, err := c.changesTo(ctx, head)
	if err != nil {
		return err
	}
	defer held.Close()
	for pair, err := range align(made, held) {
		if err != nil {
			return err
		}
		if pair.left != nil && (pair.right == nil || !pair.left.New.Same(pair.right.New)) {
			return c.relabel(func(l *label) { l.Stale = cmp.Or(l.Stale, wentBack) })
		}
	}
	return nil
}
