package publish

import (
	"context"
	"testing"

	"github.com/harborline/slipway/internal/protocol/control"
)

// afterReading runs a step once a stage has been read.
type afterReading struct {
	Origin
	step func()
}

func (o afterReading) ReadStage(ctx context.Context, at control.StageRevision, take control.StageReader) error {
	defer o.step()
	return o.Origin.ReadStage(ctx, at, take)
}

func TestATakeOutThatALandingOvertakesDeletesNothing(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.mustTar("a=")
	toStage := func(p *Publisher) { p.Request.Stage = "s" }
	stage := func(file string) {
		_, err := u.tar(makeTar(t, file), toStage)
		check(t, err)
	}
	land := func() {
		outcome, err := u.run(nil, func(p *Publisher) error {
			p.Request.FromStage.Name = "s"
			return p.DeleteOnly(t.Context())
		})
		if err != nil || outcome.Added != 1 || outcome.Deleted != 0 {
			t.Fatalf("the landing added %d paths and deleted %d: %v", outcome.Added, outcome.Deleted, err)
		}
	}
	stage("pkg=1")
	_, err := u.run([]option{toStage}, func(p *Publisher) error {
		p.Origin = afterReading{p.Origin, land}
		return p.TakeOut(t.Context(), []string{"pkg"})
	})
	check(t, err)
	stage("next=2")
	land()
}
