package publish

import (
	"context"
	"fmt"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// What passes a check is what is published. So the tree must not change meanwhile, a list must
// name every change that the check saw, and a working copy must not differ from the head elsewhere.

func (p *Publisher) check(ctx context.Context, dir string) error {
	if p.Check == nil {
		return nil
	}
	if err := p.Check(ctx, dir); err != nil {
		return fmt.Errorf("nothing was published, because --check failed: %w", err)
	}
	return nil
}

// checkTree runs the check in a tree that has been scanned into edits, and scans it again.
func (p *Publisher) checkTree(ctx context.Context, tree *treeSource, edits *workcopy.Edits) error {
	if err := p.check(ctx, tree.dir); err != nil {
		return err
	}
	again := workcopy.NewEdits(p.StateDir)
	defer again.Close()
	scan := p.newScan(discard, again)
	scan.Only = tree.only
	scan.Build = nil // nothing that it reads is published
	if err := tree.scan(ctx, scan); err != nil {
		return err
	}
	changed, err := workcopy.FirstDifference(edits, again)
	if changed != "" {
		return fmt.Errorf("nothing was published, because %q changed while --check ran", changed)
	}
	return err
}

// refuseUnlisted names the paths that a list leaves out, and at which the head differs from the tree.
func (p *Publisher) refuseUnlisted(ctx context.Context, tree *treeSource, d *draft, version uint64) error {
	whole := workcopy.NewEdits(p.StateDir)
	defer whole.Close()
	scan := p.newScan(discard, whole)
	scan.Build = nil // nothing that it reads is published
	if err := tree.scan(ctx, scan); err != nil {
		return err
	}
	return p.withScope(ctx, version, func(head manifest.Tree) error {
		return lookUpAll(ctx, head, whole.Without(d.edits), func(c manifest.Change, held manifest.Entry) error {
			if held.Same(c.New) {
				return nil
			}
			return fmt.Errorf("nothing was published, because --check saw a change to %q, which the list leaves out; list it, or exclude it", c.Path)
		})
	})
}

// expectChecked refuses a head that differs from the checked working copy by more than its edits,
// and has the origin refuse one that changes from now on.
func (s *copySource) expectChecked(ctx context.Context, d *draft) error {
	now, err := s.Origin.BeginNamed(ctx, "") // the ticket's head is from before the check
	if err != nil {
		return err
	}
	err = s.withScope(ctx, now.Version, func(scope manifest.Tree) error {
		d.request.Expect = &scope.Root
		return nil
	})
	if err != nil {
		return err
	}
	drift, err := s.drift(ctx, s.outbox.Copy, now.Version)
	if err != nil {
		return err
	}
	defer drift.Close()
	return workcopy.Refuse(drift.Without(d.edits), anyChange,
		"nothing was published, because --check has not seen other people's changes to these paths; run checkout, or exclude them")
}
