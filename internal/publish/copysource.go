package publish

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// A copySource reads a working copy.
type copySource struct {
	*Publisher
	outbox *copyOutbox
	tree   *treeSource
	marks  workcopy.Marks
	// guessed says that a read has skipped the objects of a copied directory, on the guess that
	// the origin has them. A second read means that the guess may have been wrong, so that one
	// offers every object.
	guessed bool
	// overwrite is as the request had it at first.
	overwrite bool
}

func (s *copySource) read(ctx context.Context, d *draft) error {
	wc := s.outbox.Copy
	var copies *workcopy.Copies
	if s.tree.only == nil && wc.Recorded() && !s.guessed {
		copies = new(workcopy.Copies)
	}
	if err := s.readTree(ctx, s.tree, copies, d); err != nil {
		return err
	}
	if !s.Request.AllowMassDelete {
		if err := wc.GuardMassDelete(d.edits, control.SmallDeletion.Files); err != nil {
			return err
		}
	}
	if wc.Recorded() && !s.Request.AllowUndo {
		if err := wc.GuardUndo(d.edits, s.Request.KeepTimes); err != nil {
			return err
		}
	}
	if err := s.refuseUndeclared(d.edits); err != nil {
		return err
	}
	if wc.Recorded() {
		d.exclusionsChanged, d.knowsLastExclusions = s.changedExclusions(), true
		d.request.Intent.WholeSet = s.Request.Stage != ""
	}
	if !copies.Found() {
		return nil
	}
	s.guessed = true
	if s.Request.KeepTimes {
		return nil
	}
	return wc.Fold(d.edits, copies)
}

// compare holds the record, or the lack of one, against the head.
func (s *copySource) compare(ctx context.Context, d *draft, ticket control.Ticket) error {
	if err := s.compareList(ctx, s.tree, d, ticket.Version); err != nil {
		return err
	}
	if err := s.refuseUnknownDeletions(ctx, d, ticket.Version); err != nil {
		return err
	}
	staged := s.outbox.Staged(s.copyAt(s.tree.name))
	if err := s.buildOnLanded(ctx, staged, d, ticket.Version); err != nil {
		return err
	}
	d.forRecord = s.Request.Stage == "" || s.Request.DryRun || s.outbox.Recorded()
	if err := s.guardStaged(ctx, staged, &s.marks, d, ticket.Version); err != nil {
		return err
	}
	// A recovery may have lost what the record takes as published.
	recoveries, err := s.outbox.Recoveries(ticket.Version)
	if err != nil {
		return err
	}
	if recoveries > 0 {
		if err := s.refuseLost(ctx, d, ticket.Version); err != nil {
			return err
		}
	}
	if s.Check == nil || !d.edits.Changed() {
		return nil
	}
	return s.expectChecked(ctx, d)
}

// refuseLost compares the record with a version from after a recovery. While excluded paths of its own differ, the next command must compare again.
func (s *copySource) refuseLost(ctx context.Context, d *draft, version uint64) error {
	drift, err := s.drift(ctx, s.outbox.Copy, version)
	if err != nil {
		return err
	}
	defer drift.Close()
	s.outbox.comparedWith = 0
	if !drift.ExcludedOwn {
		s.outbox.comparedWith = version
	}
	return workcopy.Refuse(drift.Without(d.edits), anyChange,
		"nothing was published, because the origin has been recovered and these paths are no longer as this tree last had them; "+
			"to publish every file of this tree give --base %d, or to take the repository's run checkout", version)
}

func anyChange(manifest.Change) bool { return true }

// compareToOverwrite is the compare step of [Publisher.overwriteSafely].
func (s *copySource) compareToOverwrite(ctx context.Context, d *draft, ticket control.Ticket) error {
	if err := s.compare(ctx, d, ticket); err != nil {
		return err
	}
	if err := d.noteUnlinked(d.edits); err != nil {
		return err
	}
	return s.refuseDrift(ctx, d, ticket.Version, takesAway,
		"nothing was published, because --overwrite would mix this tree's changes with other people's, who have also deleted or changed these paths; "+
			"to publish every file of this tree give --base %d --overwrite, or to take the repository's run checkout", ticket.Version)
}

// refuseDrift names the paths at which a version would differ from the tree even after this publish.
func (s *copySource) refuseDrift(ctx context.Context, d *draft, version uint64, matters func(manifest.Change) bool, advice string, args ...any) error {
	drift, err := s.drift(ctx, s.outbox.Copy, version)
	if err != nil {
		return err
	}
	defer drift.Close()
	return workcopy.Refuse(drift.Without(d.edits), matters, advice, args...)
}

// refuseUnknownDeletions is for a whole tree that no record has ever described. If the repository holds
// some of its files, it has been moved or copied, and whatever else is there may have been deleted from it.
func (s *copySource) refuseUnknownDeletions(ctx context.Context, d *draft, version uint64) error {
	partial, err := s.outbox.Partial()
	if err != nil {
		return err
	}
	builder := s.Request.Stage != "" && !s.outbox.Recorded() // whose folder is meant to hold only its own files
	if !partial || s.tree.only != nil || builder {
		return nil
	}
	shares, err := s.sharesFiles(ctx, version, d.edits)
	if err != nil {
		return err
	}
	if !shares {
		return nil
	}
	unrecorded := func(c manifest.Change) bool { return c.Old.Kind == manifest.Absent }
	return s.refuseDrift(ctx, d, version, unrecorded,
		"nothing was published, because this tree has no record, though the repository has some of its files, and it lacks these paths; "+
			"give --sync --base %d to delete them, or --base %[1]d to keep them, and then run checkout to make a record", version)
}

// sharesFiles reports whether a version already holds one of the files that some edits add.
func (p *Publisher) sharesFiles(ctx context.Context, version uint64, edits *workcopy.Edits) (bool, error) {
	if edits.Added() == 0 {
		return false, nil
	}
	found := errors.New("found")
	err := p.withScope(ctx, version, func(scope manifest.Tree) error {
		return lookUpAll(ctx, scope, edits.Changes(""), func(c manifest.Change, held manifest.Entry) error {
			if c.New.Kind == manifest.File && held.Same(c.New) {
				return found
			}
			return nil
		})
	})
	if errors.Is(err, found) {
		return true, nil
	}
	return false, err
}
