package publish

import (
	"context"
	"errors"
	"strings"

	"github.com/harborline/slipway/internal/base/fail"
	"github.com/harborline/slipway/internal/format/manifest"
	"github.com/harborline/slipway/internal/protocol/control"
	"github.com/harborline/slipway/internal/publish/workcopy"
)

// inquireStaged is a [workcopy.StageInquiry].
func (p *Publisher) inquireStaged(ctx context.Context, stage string, request workcopy.StagedRequest, remaining *workcopy.Edits) (workcopy.Fate, error) {
	switch outcome, saved, err := p.askOutcome(ctx, request.ID, request.Publisher); {
	case errors.Is(err, control.ErrForgotten):
	case err != nil:
		return 0, err
	case !saved || outcome.Staged == nil:
		return workcopy.NeverLanded, nil
	case outcome.LandedIn == 0:
		return workcopy.Waiting, nil
	}
	err := p.Origin.ReadStage(ctx, control.StageRevision{Name: stage}, func(_ control.Stage, all changes) error {
		for c, err := range all {
			if err != nil {
				return err
			}
			if !manifest.Within(c.Path, *p.Prefix) {
				continue
			}
			if err := remaining.Add(manifest.Change{Path: strings.TrimPrefix(c.Path[len(*p.Prefix):], "/")}); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, fail.ErrNotFound) {
		err = nil
	}
	return workcopy.MayHaveLanded, err
}
