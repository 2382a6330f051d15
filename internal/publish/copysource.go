package publish

import (
	"context"
	"errors"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/pathlist"
	"github.com/harborline/slipway/internal/workcopy"
)

// A copySource reads a working copy.
type copySource struct {
	*Publisher
	outbox *copyOutbox
	tree   treeSource
	// guessed says that a read has skipped the objects of a copied directory, on the guess that
	// the origin has them. A second read means that the guess may have been wrong, so that one
	// offers every object.
	guessed bool
}

func (s *copySource) read(ctx context.Context, in input) error {
	wc := s.outbox.Copy
	var copies *workcopy.Copies
	if s.tree.only == nil && wc.Recorded() && !s.guessed {
		copies = new(workcopy.Copies)
	}
	if err := s.readTree(ctx, s.tree, copies, in); err != nil {
		return err
	}
	if !s.Request.AllowMassDelete {
		if err := wc.GuardMassDelete(in.edits); err != nil {
			return err
		}
	}

	ticket, err := in.ticket()
	if err != nil {
		return err
	}
	if copies.Found() {
		s.guessed = true
	}
	if copies.Found() && ticket.Unfolds && !s.Request.KeepTimes {
		if err := wc.Fold(in.edits, copies); err != nil {
			return err
		}
	}

	if err := s.refuseUnknownDeletions(ctx, in, ticket); err != nil {
		return err
	}

	// A recovery may have lost what the record takes as published.
	recoveries, err := wc.Recoveries(ticket.Version)
	if err == nil && recoveries > 0 {
		err = s.refuseLost(ctx, in, ticket.Version)
	}
	if err != nil || s.Check == nil || !in.edits.Changed() {
		return err
	}
	return s.expectChecked(ctx, in)
}

// refuseLost compares the record with a version from after a recovery. While excluded paths of its own differ, the next command must compare again.
func (s *copySource) refuseLost(ctx context.Context, in input, version uint64) error {
	drift, err := s.drift(ctx, s.outbox.Copy, version)
	if err != nil {
		return err
	}
	defer drift.Close()
	s.outbox.comparedWith = 0
	if !drift.ExcludedOwn {
		s.outbox.comparedWith = version
	}
	return workcopy.Refuse(drift.Without(in.edits), anyChange,
		"nothing was published, because the origin has been recovered and these paths are no longer as this tree last had them; "+eitherSide, version)
}

const eitherSide = "to publish every file of this tree give --base %d, or to take the repository's run checkout"

func anyChange(manifest.Change) bool { return true }

func (s *copySource) newFilter() *pathlist.Filter { return workcopy.Filter(s.tree.dir, s.Exclude) }

// readUnrecorded is read for a tree with no record, whose request may itself overwrite.
func (s *copySource) readUnrecorded(ctx context.Context, in input) error {
	if err := s.read(ctx, in); err != nil {
		return err
	}
	if err := s.refuseLinkedFolders(ctx, in, nil); err != nil {
		return err
	}
	return s.refuseReplacingExcluded(ctx, in, s.newFilter)
}

func (s *copySource) readToOverwrite(ctx context.Context, in input) error {
	if err := s.read(ctx, in); err != nil {
		return err
	}
	ticket, err := in.ticket()
	if err != nil {
		return err
	}
	if err := s.refuseRemovingExcluded(ctx, in, s.newFilter); err != nil {
		return err
	}
	return s.refuseDrift(ctx, in, ticket.Version, takesAway,
		"nothing was published, because --overwrite would mix this tree's changes with other people's, who have also deleted or changed these paths; "+eitherSide, ticket.Version)
}

// refuseDrift names the paths at which a version would differ from the tree even after this publish.
func (s *copySource) refuseDrift(ctx context.Context, in input, version uint64, matters func(manifest.Change) bool, advice string, args ...any) error {
	drift, err := s.drift(ctx, s.outbox.Copy, version)
	if err != nil {
		return err
	}
	defer drift.Close()
	return workcopy.Refuse(drift.Without(in.edits), matters, advice, args...)
}

// drift returns the changes from a copy's record to a version.
func (p *Publisher) drift(ctx context.Context, wc *workcopy.Copy, version uint64) (*workcopy.Drift, error) {
	if version == 0 {
		return &workcopy.Drift{Edits: wc.NewEdits()}, nil
	}
	head, err := p.Reader.At(ctx, version)
	if err != nil {
		return nil, err
	}
	defer head.Close()
	return wc.Drift(ctx, head, p.Exclude)
}

// refuseUnknownDeletions is for a whole tree that no record has ever described. If the repository holds
// some of its files, it has been moved or copied, and whatever else is there may have been deleted from it.
func (s *copySource) refuseUnknownDeletions(ctx context.Context, in input, ticket control.Ticket) error {
	partial, err := s.outbox.Partial()
	if err != nil || !partial || s.tree.only != nil || !in.edits.Changed() {
		return err
	}
	if shares, err := s.sharesFiles(ctx, ticket.Version, in.edits); err != nil || !shares {
		return err
	}
	if repeated, err := s.idHasLanded(ctx); repeated || err != nil {
		return err
	}
	unrecorded := func(c manifest.Change) bool { return c.Old.Kind == manifest.Absent }
	return s.refuseDrift(ctx, in, ticket.Version, unrecorded,
		"nothing was published, because this tree has no record, though the repository has some of its files, and it lacks these paths; "+
			"give --sync --base %d to delete them, or --base %[1]d to keep them, and then run checkout to make a record", ticket.Version)
}

// sharesFiles reports whether a version already holds one of the files that some edits add.
func (p *Publisher) sharesFiles(ctx context.Context, version uint64, edits *workcopy.Edits) (bool, error) {
	if version == 0 || edits.Added() == 0 {
		return false, nil
	}
	head, err := p.Reader.At(ctx, version)
	if err != nil {
		return false, err
	}
	defer head.Close()
	found := errors.New("found")
	err = lookUpAll(ctx, head.Tree(), edits.Changes(*p.Prefix), func(c manifest.Change) error {
		if c.New.Kind == manifest.File && c.Old.Same(c.New) {
			return found
		}
		return nil
	})
	if errors.Is(err, found) {
		return true, nil
	}
	return false, err
}
