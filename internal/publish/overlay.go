package publish

import (
	"context"
	"errors"
	"iter"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// Overlay publishes every file of a tree over the request's base, whatever a record
// says. Of the paths given, if any, those that the tree lacks are deleted. A tree that is a
// working copy takes its turn, and its record takes what was published.
func (p *Publisher) Overlay(ctx context.Context, tree string, paths iter.Seq2[string, error]) error {
	only, err := p.collect(paths)
	if err != nil {
		return err
	}
	if only != nil {
		defer only.Close()
	}
	receipts, err := p.newReceiptOutbox()
	if err != nil {
		return err
	}
	defer receipts.unlock()
	o := &overlay{receiptOutbox: receipts}
	place, err := workcopy.Locate(p.copyAt(tree))
	if err != nil {
		return err
	}
	var box outbox = o
	if place.Known || p.Request.Stage != "" {
		wc, err := workcopy.Open(ctx, p.copyAt(tree))
		if err != nil {
			return err
		}
		defer wc.Close()
		if err := wc.Follow(ctx); err != nil && !errors.Is(err, workcopy.ErrTwoRecords) { // its own will do
			return err
		}
		if err := errors.Join(wc.SetList(only), wc.Resume(ctx, p.Settle)); err != nil {
			return err
		}
		if p.Request.Sync {
			if err := wc.SetSync(); err != nil {
				return err
			}
		}
		if p.Request.Stage != "" {
			defer o.marks.Close()
			box = stageOutbox{o, wc, &o.marks}
		} else if wc.Recorded() {
			o.copy = &copyOutbox{Copy: wc, publisher: p, listed: only != nil}
		}
		place = wc.Place
		if wc.Recorded() {
			o.recorded = wc
		}
	}
	p.Prefix, p.treeName = &place.Prefix, place.Tree
	o.staged = place.Staged(p.copyAt(tree))
	o.tree = p.newTreeSource(tree, place.Tree, only, func(ctx context.Context, scan workcopy.Scan) error { return scan.Unrecorded(ctx, place.Tree) })
	defer o.tree.close()
	defer o.dropRecordEdits()
	return p.run(ctx, source{o.read, o.compare}, box)
}

// An overlay is both the source and the outbox of [Publisher.Overlay].
type overlay struct {
	*receiptOutbox
	tree     *treeSource
	staged   workcopy.Staged
	marks    workcopy.Marks
	recorded *workcopy.Copy // nil for a tree with no record
	// These are nil then too, and for a request to a stage.
	copy        *copyOutbox
	recordEdits *workcopy.Edits
}

func (o *overlay) read(ctx context.Context, d *draft) (err error) {
	if err := o.readTree(ctx, o.tree, nil, d); err != nil {
		return err
	}
	if o.copy == nil {
		return nil
	}
	filter := workcopy.Filter(o.tree.dir, o.Exclude)
	o.dropRecordEdits()
	o.recordEdits, err = o.copy.AfterOverlay(d.edits, func(path string, isDir bool) (bool, error) {
		if !o.Request.Sync {
			return o.deletes(path), nil
		}
		excluded, err := filter.Excludes(path, isDir)
		return !excluded, err
	})
	if err != nil {
		return err
	}
	return d.noteUnlinked(o.recordEdits)
}

func (o *overlay) compare(ctx context.Context, d *draft, ticket control.Ticket) error {
	if err := o.compareList(ctx, o.tree, d, ticket.Version); err != nil {
		return err
	}
	d.forRecord = o.recorded != nil
	if err := o.refuseRollback(ctx, d, ticket.Version); err != nil {
		return err
	}
	return o.guardStaged(ctx, o.staged, &o.marks, d, ticket.Version)
}

// refuseRollback keeps a working copy's outdated files from going over what others have published. That is
// what the user asks for with a sync or an overwrite, and after a recovery, which may have lost those files.
func (o *overlay) refuseRollback(ctx context.Context, d *draft, version uint64) error {
	if o.recorded == nil {
		return nil
	}
	recoveries, err := o.recorded.Recoveries(version)
	if err != nil {
		return err
	}
	toDelete := o.copy != nil && len(o.Delete) > 0 && o.tree.only == nil // which may be all that the base is given for
	meant := o.Request.Sync || o.Request.Overwrite || o.Request.AllowUndo || recoveries > 0
	if meant && !toDelete {
		return nil
	}
	drift, err := o.drift(ctx, o.recorded, version)
	if err != nil {
		return err
	}
	defer drift.Close()
	const refusal = "nothing was published, because --base publishes every file of this working copy, which would undo other people's changes to these paths; "
	kept := func(c manifest.Change) bool { return !o.deletes(c.Path) }
	if toDelete {
		return workcopy.Refuse(drift.Shared(d.edits), kept, refusal+"to delete and do no more, leave the tree out and give --prefix")
	}
	return workcopy.Refuse(drift.UndoneBy(d.edits), kept, refusal+"leave out --base, or run checkout first, or if you mean it give --allow-undo")
}

func (o *overlay) save(ctx context.Context, ticket control.Ticket, d *draft) (*control.Outcome, error) {
	earlier, err := o.receiptOutbox.save(ctx, ticket, d)
	if err != nil {
		return earlier, err
	}
	if earlier != nil || o.copy == nil {
		return earlier, nil
	}
	return o.copy.saveEdits(ticket, o.recordEdits)
}

func (o *overlay) remove(edits *workcopy.Edits, applied bool) error {
	err := o.receiptOutbox.remove(edits, applied)
	if o.copy == nil {
		return err
	}
	return errors.Join(err, o.copy.remove(o.recordEdits, applied))
}

func (o *overlay) repeated(ctx context.Context, edits *workcopy.Edits, version uint64) error {
	err := o.receiptOutbox.repeated(ctx, edits, version)
	if o.copy == nil {
		return err
	}
	return errors.Join(err, o.copy.repeated(ctx, o.recordEdits, version))
}

func (o *overlay) dropRecordEdits() {
	if o.recordEdits != nil {
		o.recordEdits.Close()
		o.recordEdits = nil
	}
}
