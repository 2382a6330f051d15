package publish

import (
	"context"
	"slices"

	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/workcopy"
)

// A tree still has the changes that it has staged, so its next publish finds them again. To send them along
// with a fix would end their embargo, and hold the fix up behind them. That goes for a file that has been
// edited since, which may hold both, and for a stage that was dropped: a release that is called off stays secret.

// guardStaged refuses the paths that the tree has sent to a stage which this request neither adds to nor lands, until a version has
// what it sent. Then it notes this request's own. That precedes the request, which may be saved even if this run never hears so.
func (p *Publisher) guardStaged(ctx context.Context, staged workcopy.Staged, d *draft, version uint64) error {
	err := staged.Sift(ctx, []string{p.Request.Stage, p.Request.FromStage.Name}, func(list workcopy.StagedList, waiting *workcopy.Edits) error {
		if err := p.findWaiting(ctx, list, version, waiting); err != nil {
			return err
		}
		return p.refuseWaiting(ctx, d.edits.Shared(waiting), list.Stage, version)
	})
	if err != nil || p.Request.Stage == "" || p.Request.DryRun {
		return err
	}
	return staged.Add(ctx, p.Request.Stage, d.edits)
}

func (p *Publisher) allowsStaged(path string) bool {
	return slices.ContainsFunc(p.AllowStaged, func(allowed string) bool { return manifest.Within(path, allowed) })
}

// findWaiting collects the changes of a list that a version lacks, but for those that the user now lets go.
func (p *Publisher) findWaiting(ctx context.Context, list workcopy.StagedList, version uint64, into *workcopy.Edits) error {
	return p.withFolder(ctx, version, list.Prefix, func(folder manifest.Tree) error {
		return lookUpAll(ctx, folder, list.Changes, func(c manifest.Change, published manifest.Entry) error {
			if published.Same(c.New) || (p.allowsStaged(c.Path) && !p.Request.DryRun) {
				return nil
			}
			return into.Add(c)
		})
	})
}

// refuseWaiting names the request's changes to paths that wait in a stage, unless a version has them already.
func (p *Publisher) refuseWaiting(ctx context.Context, shared changes, stage string, version uint64) error {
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
	return workcopy.Refuse(unpublished.Changes(""), anyChange,
		"nothing was published, because this tree has sent changes to these paths to stage %s, and the head lacks them; leave them out with --exclude or --paths-from, "+
			"or land them with --from-stage, or to publish them as they are now give --allow-staged PATH", stage)
}
