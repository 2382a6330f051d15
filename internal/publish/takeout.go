package publish

import (
	"context"
	"slices"

	"github.com/harborline/slipway/internal/base/durable"
	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// TakeOut removes what the request's stage brings at and beneath some paths. Where that is nothing it does nothing, so it may be run again.
func (p *Publisher) TakeOut(ctx context.Context, paths []string) error {
	held := map[string]bool{}
	for _, path := range paths {
		held[path] = false
	}
	var read control.StageRevision
	err := p.Origin.ReadStage(ctx, control.StageRevision{Name: p.Request.Stage}, func(stage control.Stage, staged changes) error {
		read = stage.StageRevision
		return markHeld(held, staged)
	})
	if err != nil {
		return err
	}
	for _, path := range slices.Sorted(slices.Values(paths)) {
		if held[path] {
			p.Delete = append(p.Delete, path)
		} else {
			p.Logger.Warn("the stage has nothing at this path", "stage", p.Request.Stage, "path", path)
		}
	}
	if len(p.Delete) == 0 {
		return p.Report(control.Outcome{Staged: &read})
	}
	p.Request.Overwrite, p.Request.AllowMassDelete = true, true
	if err := durable.MkdirAll(p.StateDir, 0o700); err != nil {
		return err
	}
	return p.run(ctx, source{read: func(_ context.Context, d *draft) error {
		d.request.Intent.TakesOut = true // the stage may land meanwhile
		return nil
	}}, noOutbox{})
}

// noOutbox is for a request that is harmless to make twice, and so needs no receipt.
type noOutbox struct{}

func (noOutbox) save(context.Context, control.Ticket, *draft) (*control.Outcome, error) {
	return nil, nil
}
func (noOutbox) remove(*workcopy.Edits, bool) error                      { return nil }
func (noOutbox) repeated(context.Context, *workcopy.Edits, uint64) error { return nil }

func markHeld(held map[string]bool, staged changes) error {
	for c, err := range staged {
		if err != nil {
			return err
		}
		for path := c.Path; path != ""; path = manifest.Parent(path) {
			if _, asked := held[path]; !asked {
				continue
			}
			if c.Old.Kind != manifest.Absent && c.New.Kind == manifest.Absent {
				return fail.As(fail.ErrConflict, "nothing was taken out, because the stage deletes %q; to keep it, stage the head's file again, or drop the stage", c.Path)
			}
			held[path] = true
		}
	}
	return nil
}
