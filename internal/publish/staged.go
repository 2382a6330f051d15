package publish

import (
	"context"
	"errors"
	"slices"

	"github.com/harborline/slipway/internal/control"
	"github.com/harborline/slipway/internal/fail"
	"github.com/harborline/slipway/internal/manifest"
	"github.com/harborline/slipway/internal/workcopy"
)

// A working copy's record doesn't take the changes that it stages, so its next publish finds them again.
// To send them along with a fix would end their embargo, and hold the fix up behind them.

// noteStage precedes the request, which may be saved even if this run never hears so.
func (p *Publisher) noteStage(wc *workcopy.Copy) error {
	if p.Request.Stage == "" || !wc.Recorded() {
		return nil
	}
	names, err := wc.StagedTo()
	if err != nil || slices.Contains(names, p.Request.Stage) {
		return err
	}
	return wc.SetStagedTo(append(names, p.Request.Stage))
}

// refuseStaged refuses the changes that wait in a stage which this request neither adds to nor lands. It forgets the stages that have ended.
func (p *Publisher) refuseStaged(ctx context.Context, wc *workcopy.Copy, d *draft) error {
	names, err := wc.StagedTo()
	if err != nil {
		return err
	}
	var open []string
	for _, name := range names {
		if name != p.Request.Stage && name != p.Request.FromStage.Name {
			err := p.refuseStagedIn(ctx, name, d)
			if errors.Is(err, fail.ErrNotFound) {
				continue
			}
			if err != nil {
				return err
			}
		}
		open = append(open, name)
	}
	if len(open) == len(names) {
		return nil
	}
	return wc.SetStagedTo(open)
}

func (p *Publisher) refuseStagedIn(ctx context.Context, name string, d *draft) error {
	return p.Origin.ReadStage(ctx, control.StageRevision{Name: name}, func(_ control.Stage, staged changes) error {
		shared := manifest.MergeChanges(d.edits.Changes(string(p.Request.Scope)), staged, func(own, staged manifest.Change) manifest.Change {
			// A new path is secret whatever it now holds. One that is public already may get a fix of its own.
			if own.Path == staged.Path && own.New.Kind != manifest.Dir && (own.New.Same(staged.New) || own.Old.Kind == manifest.Absent) {
				return own
			}
			return manifest.Change{}
		})
		return workcopy.Refuse(shared, func(c manifest.Change) bool { return c.Path != "" },
			"nothing was published, because this tree's changes to these paths wait in stage %s; leave them out with --exclude or --paths-from, "+
				"or land them with --from-stage, or drop the stage", name)
	})
}
