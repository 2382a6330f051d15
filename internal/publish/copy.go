package publish

import (
	"context"
	"sync/atomic"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/workcopy"
)

// A copySource reads a working copy.
type copySource struct {
	*Publisher
	outbox *copyOutbox
	tree   string
	only   *workcopy.Edits // the listed paths, or nil
	added  uint64          // the files and symlinks that the last read found new
	// guessed says that a read has skipped the objects of a copied directory, on the guess that
	// the origin has them. A second read means that the guess may have been wrong, so that one
	// offers every object.
	guessed bool
}

func (s *copySource) read(ctx context.Context, in input) error {
	wc := s.outbox.Copy
	var example atomic.Pointer[string]
	copies := new(workcopy.Copies)
	err := s.scanAndCheck(ctx, s.tree, in, func(scan workcopy.Scan) error {
		scan.Only = s.only
		if s.only == nil && wc.Recorded() && !s.guessed && scan.Into == in.edits {
			scan.Copies = copies
		}
		scan.Unknown = func(path string) error {
			example.CompareAndSwap(nil, &path)
			return deleteUnknown(s.tree, path, scan.Into)
		}
		return wc.Scan(ctx, scan)
	})
	if err != nil {
		return err
	}
	if path := example.Load(); path != nil {
		s.Logger.Warn("listed paths are neither in the tree nor in its record", "example", *path)
	}
	s.added = in.edits.Added()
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

	// A recovery may have lost what the record takes as published.
	recoveries, err := wc.Recoveries(ticket.Version)
	if err != nil || recoveries <= 0 {
		return err
	}
	s.outbox.comparedWith = ticket.Version
	return s.refuseDrift(ctx, in, func(manifest.Change) bool { return true },
		"nothing was published, because the origin has been recovered and these paths are no longer as this tree last had them")
}

func (s *copySource) readToOverwrite(ctx context.Context, in input) error {
	if err := s.read(ctx, in); err != nil {
		return err
	}
	return s.refuseDrift(ctx, in, takesAway,
		"nothing was published, because --overwrite would mix this tree's changes with other people's, who have also deleted or changed these paths")
}

// refuseDrift names the paths at which the head would differ from the tree even after this publish.
func (s *copySource) refuseDrift(ctx context.Context, in input, matters func(manifest.Change) bool, why string) error {
	ticket, err := in.ticket()
	if err != nil {
		return err
	}
	head, err := s.Reader.At(ctx, ticket.Version)
	if err != nil {
		return err
	}
	defer head.Close()
	drift, err := s.outbox.Drift(ctx, head, s.Exclude)
	if err != nil {
		return err
	}
	defer drift.Close()
	return workcopy.Refuse(drift.Without(in.edits), matters,
		"%s; to publish every file of this tree give --base %d, or to take the repository's run checkout", why, ticket.Version)
}

// warnIfPublishedBefore is for a tree with no record. If the repository turns
// out to hold some of its files, it has probably been moved or copied, and its
// user may be counting on deletions.
func (s *copySource) warnIfPublishedBefore() {
	report := s.Report
	s.Report = func(outcome control.Outcome) error {
		if !outcome.Repeated && outcome.Added+outcome.Changed < s.added {
			s.Logger.Warn("this tree has no record of an earlier publish, so it deletes nothing; to delete what it lacks, give --sync --base N")
		}
		return report(outcome)
	}
}

// copyOutbox keeps a request with the working copy that it came from.
type copyOutbox struct {
	*workcopy.Copy
	earlier *control.Outcome // of an interrupted run that turned out to have landed
	named   bool
	saved   bool
	// comparedWith is the version, from after a recovery, that the record agrees with once the edits land.
	comparedWith uint64
}

func (box *copyOutbox) save(_ context.Context, ticket control.Ticket, edits *workcopy.Edits) (*control.Outcome, error) {
	box.saved = !edits.Empty()
	if box.saved {
		if err := box.Sending(ticket, edits); err != nil {
			return nil, err
		}
	}
	if edits.Changed() || box.named {
		return nil, nil
	}
	return box.earlier, nil
}

func (box *copyOutbox) remove(edits *workcopy.Edits, applied bool) (err error) {
	switch {
	case box.saved && applied:
		err = box.Landed(edits)
	case box.saved:
		err = box.Abandon()
	}
	box.saved = false
	if err == nil && applied && box.comparedWith != 0 {
		return box.SetEpoch(box.comparedWith)
	}
	return err
}
