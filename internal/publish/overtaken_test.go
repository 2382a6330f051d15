package publish

import (
	"context"
	"testing"

	"github.com/harborline/slipway/internal/control"
)

// A busyOrigin has forgotten the first request by the time that it is sent.
type busyOrigin struct {
	Origin
	forgotten string
}

func (o *busyOrigin) Publish(ctx context.Context, request control.Request, changes changes) (control.Outcome, error) {
	if o.forgotten == "" || o.forgotten == request.ID {
		o.forgotten = request.ID
		return control.Outcome{}, control.ErrForgotten
	}
	return o.Origin.Publish(ctx, request, changes)
}

func TestAnUploadThatOutlastsTheOriginsMemoryLandsUnderANewID(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	u.write("f", "one")
	outcome, err := u.publish(nil, func(p *Publisher) { p.Origin = &busyOrigin{Origin: p.Origin} })
	if err != nil || !outcome.Made {
		t.Errorf("got %+v, %v", outcome, err)
	}
}
