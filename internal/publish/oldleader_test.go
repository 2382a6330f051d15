package publish

import (
	"context"
	"testing"

	"github.com/harborline/slipway/internal/control"
)

// An oldLeader has the ticket of release 0.6.0.
type oldLeader struct {
	Origin
	t *testing.T
}

func (o oldLeader) BeginWith(ctx context.Context, opening control.Opening) (control.Ticket, error) {
	ticket, err := o.Origin.BeginWith(ctx, opening)
	ticket.KeepsEmbargo = false
	return ticket, err
}

func (o oldLeader) Publish(ctx context.Context, r control.Request, all changes) (control.Outcome, error) {
	if r.TakesRebuilt || r.AllowUndo || r.Intent.WholeSet || r.Intent.AllowStaged != nil {
		o.t.Errorf("it was sent %+v with %+v", r, r.Intent)
	}
	return o.Origin.Publish(ctx, r, all)
}

func TestALeaderOnRelease060GetsNoNewField(t *testing.T) {
	u := newRig(t).user(t)
	for _, stage := range []string{"", "s"} {
		u.write("file", "for "+stage)
		_, err := u.publish(nil, func(p *Publisher) {
			p.Origin, p.AllowStaged = oldLeader{p.Origin, t}, []string{"file"}
			p.Request.Stage, p.Request.AllowUndo = stage, true
		})
		check(t, err)
	}
}
