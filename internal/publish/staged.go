package publish

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// A tree still has the changes that it has staged, so its next publish finds them again. To send them along
// with a fix would end their embargo, and hold the fix up behind them. That goes for a file that has been
// edited since, which may hold both, and for a stage that was dropped: a release that is called off stays secret.

// guardStaged refuses the paths that the tree has sent to another stage, and that this request doesn't land, until a version has
// what it sent. Then it notes this request's own. That precedes the request, which may be saved even if this run never hears so.
func (p *Publisher) guardStaged(ctx context.Context, staged workcopy.Staged, marks *workcopy.Marks, d *draft, version uint64) error {
	err := staged.Sift(ctx, []string{p.Request.Stage}, func(list workcopy.StagedList, waiting *workcopy.Edits) error {
		landed := workcopy.NewEdits(p.StateDir)
		defer landed.Close()
		if err := p.sortStaged(ctx, list, version, waiting, landed); err != nil {
			return err
		}
		if list.Refused && p.Request.Stage != "" {
			return nil
		}
		embargoed := workcopy.NewEdits(p.StateDir)
		defer embargoed.Close()
		if err := p.addUnlessLanding(ctx, list, waiting, embargoed); err != nil {
			return err
		}
		if err := p.refuseWaiting(ctx, disclosing(d.edits, embargoed), list, version); err != nil {
			return err
		}
		if !d.forRecord || list.Refused || list.Prefix != string(p.Request.Scope) {
			return nil
		}
		return addAll(waiting, "", landed.Changes("")) // later runs need them, until the record has moved on
	})
	if err != nil {
		return err
	}
	if p.Request.Stage == "" || p.Request.DryRun {
		return nil
	}
	return marks.Add(ctx, staged, p.Request.Stage, d.edits, d.forRecord)
}

func (p *Publisher) allowsStaged(path string) bool {
	return slices.ContainsFunc(p.AllowStaged, func(allowed string) bool { return manifest.Within(path, allowed) })
}

// sortStaged divides a list into the changes that a version lacks, and those that it has.
func (p *Publisher) sortStaged(ctx context.Context, list workcopy.StagedList, version uint64, waiting, landed *workcopy.Edits) error {
	return p.withFolder(ctx, version, list.Prefix, func(folder manifest.Tree) error {
		return lookUpAll(ctx, folder, list.Changes, func(c manifest.Change, published manifest.Entry) error {
			if published.Same(c.New) {
				return landed.Add(c)
			}
			return waiting.Add(c)
		})
	})
}

// buildOnLanded is for paths that a working copy has staged. Its record knows nothing of the stage, so where a version has just
// what was staged, the edits are made to start from that. A revert that comes meanwhile is then a conflict. A return to the record is refused.
func (s *copySource) buildOnLanded(ctx context.Context, staged workcopy.Staged, d *draft, version uint64) error {
	return staged.Each(ctx, func(list workcopy.StagedList) error {
		if list.Refused || list.Prefix != string(s.Request.Scope) {
			return nil
		}
		sent := workcopy.NewEdits(s.StateDir)
		defer sent.Close()
		if err := addAll(sent, "", list.Changes); err != nil {
			return err
		}
		if err := s.refuseUndone(ctx, sent.Without(d.edits), list.Stage, version); err != nil {
			return err
		}
		landed := workcopy.NewEdits(s.StateDir)
		defer landed.Close()
		if err := s.collectStaged(ctx, sent.Shared(d.edits), version, hasLanded, landed); err != nil {
			return err
		}
		if !landed.Changed() {
			return nil
		}
		if err := s.refuseUnknownStart(landed.Superseded(d.edits), list.Stage); err != nil {
			return err
		}
		return d.edits.Rebase(landed, s.StateDir)
	})
}

// refuseUnknownStart is for landed changes whose paths have been edited again. The edit may have begun
// from the recorded file, put back to make a fix, and would then drop what has landed.
func (s *copySource) refuseUnknownStart(superseded changes, stage string) error {
	inDoubt := func(c manifest.Change) bool {
		return c.Old.Kind == manifest.File && !s.overwrite && !s.allowsStaged(c.Path)
	}
	return workcopy.Refuse(superseded, inDoubt,
		"nothing was published, because this tree's changes to these paths have landed from stage %s, and nothing shows that its new edits began from them; "+
			"if they did give --allow-staged PATH, or else run checkout --discard PATH and redo them; next time run checkout after the landing", stage)
}

func hasLanded(staged manifest.Change, published manifest.Entry) bool {
	return published.Same(staged.New)
}

// mayHaveLanded allows for what the tree sent earlier, since it remembers only a path's last change.
func mayHaveLanded(staged manifest.Change, published manifest.Entry) bool {
	return !published.Same(staged.Old)
}

// collectStaged picks staged changes by what a version has at their paths.
func (p *Publisher) collectStaged(ctx context.Context, staged changes, version uint64, pick func(manifest.Change, manifest.Entry) bool, into *workcopy.Edits) error {
	wanted := workcopy.NewEdits(p.StateDir)
	defer wanted.Close()
	if err := addAll(wanted, "", staged); err != nil {
		return err
	}
	if !wanted.Changed() {
		return nil
	}
	return p.withScope(ctx, version, func(scope manifest.Tree) error {
		return lookUpAll(ctx, scope, wanted.Changes(""), func(c manifest.Change, published manifest.Entry) error {
			if !pick(c, published) {
				return nil
			}
			return into.Add(c)
		})
	})
}

// refuseUndone is for staged changes that a scan no longer finds. Once they have landed, the user may
// mean to take them back, or may only have returned to the old release to make a fix.
func (s *copySource) refuseUndone(ctx context.Context, missing changes, stage string, version uint64) error {
	if s.Request.Stage != "" && !s.outbox.Recorded() { // a builder's folder holds only its last build
		return nil
	}
	landed, undone := workcopy.NewEdits(s.StateDir), workcopy.NewEdits(s.StateDir)
	defer landed.Close()
	defer undone.Close()
	if err := s.collectStaged(ctx, missing, version, mayHaveLanded, landed); err != nil {
		return err
	}
	listed := landed.Changes("")
	if s.tree.only != nil {
		listed = landed.Within(s.tree.only)
	}
	filter := workcopy.Filter(s.tree.dir, s.Exclude)
	for c, err := range listed {
		if err != nil {
			return err
		}
		excluded, err := filter.Excludes(c.Path, c.Old.Kind == manifest.Dir)
		if err != nil {
			return err
		}
		if !excluded && !c.Old.Same(c.New) {
			if err := undone.Add(c); err != nil {
				return err
			}
		}
	}
	return workcopy.Refuse(undone.Changes(""), anyChange,
		"nothing was published, because this tree sent changes to these paths to stage %s, which may have landed, and no longer has them; "+
			"run checkout, which brings what the head has there, and then undo them again with --allow-undo; or leave them out with --exclude or --paths-from", stage)
}

// refuseWaiting names the request's changes to paths that wait in a stage, unless a version has them already.
func (p *Publisher) refuseWaiting(ctx context.Context, shared changes, list workcopy.StagedList, version uint64) error {
	unpublished := workcopy.NewEdits(p.StateDir)
	defer unpublished.Close()
	err := p.withScope(ctx, version, func(scope manifest.Tree) error {
		return lookUpAll(ctx, scope, shared, func(c manifest.Change, published manifest.Entry) error {
			if published.Same(c.New) || p.allowsStaged(c.Path) {
				return nil
			}
			return unpublished.Add(c)
		})
	})
	if err != nil {
		return err
	}
	if list.Refused {
		return workcopy.Refuse(unpublished.Changes(""), anyChange,
			"nothing was published, because this tree's changes to these paths were meant for stage %s, which didn't take them; stage them again, "+
				"or leave them out with --exclude or --paths-from, or to publish them now give --allow-staged PATH", list.Stage)
	}
	return workcopy.Refuse(unpublished.Changes(""), anyChange,
		"nothing was published, because this tree has sent changes to these paths to stage %s, and the head lacks them; leave them out with --exclude or --paths-from, "+
			"or land them with --from-stage, or to publish them as they are now give --allow-staged PATH; "+
			"if that has landed and others have changed them since, move yours aside and run checkout", list.Stage)
}

// stageOutbox keeps a tree's request to a stage. That may never land, so the tree's record stays as it is, and only its prefix is kept.
type stageOutbox struct {
	outbox
	copy  *workcopy.Copy
	marks *workcopy.Marks
}

func (box stageOutbox) save(ctx context.Context, ticket control.Ticket, d *draft) (*control.Outcome, error) {
	if err := box.copy.Staging(d.request.Stage, ticket); err != nil {
		return nil, err
	}
	return box.outbox.save(ctx, ticket, d)
}

func (box stageOutbox) remove(edits *workcopy.Edits, applied bool) error {
	if !applied { // even if the command has been interrupted
		return errors.Join(box.marks.Refused(context.Background(), edits), box.outbox.remove(edits, false))
	}
	if err := box.copy.WasStaged(); err != nil {
		return err
	}
	return box.outbox.remove(edits, applied)
}
