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

func TestAnUploadWithAnIDThatOutlastsTheOriginsMemoryLandsOnce(t *testing.T) {
	t.Parallel()
	u := newRig(t).user(t)
	for _, made := range []bool{true, false} {
		outcome, err := u.tar(makeTar(t, "f=1"), func(p *Publisher) {
			p.Request.Name = "job-1"
			p.Origin = &busyOrigin{Origin: p.Origin}
		})
		if err != nil || outcome.Version != 1 || outcome.Repeated == made {
			t.Errorf("got %+v, %v", outcome, err)
		}
	}
}
